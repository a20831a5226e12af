package ember.simulator.baseline;

import ember.core.routing.EmberSettings;
import ember.core.routing.PriorityPolicy;
import ember.core.routing.PrioritySettings;
import ember.core.routing.RoutingPolicy;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The ember policy with one mechanism removed. journal/routing.md gives what each one loses. */
final class EmberVariants {
  private final Map<String, RoutingPolicy.Factory> factories = new TreeMap<>();

  private EmberVariants() {}

  static Map<String, RoutingPolicy.Factory> createFactories() {
    EmberVariants variants = new EmberVariants();
    variants.addVariant("allowance", settings -> settings.refillMinutes = 1e-6);
    variants.addVariant("tiers", settings -> settings.trialMeetingCount = Integer.MAX_VALUE);
    variants.addVariant("scarce", settings -> settings.scarceShare = 0);
    variants.addVariant("turnover", settings -> settings.minDailyTurnoverShare = 1_000);
    variants.addVariant("quiet", settings -> settings.quietReserveShare = 1);
    variants.addVariant("drain", settings -> settings.drainDays = 0);
    variants.addVariant(
        "cover",
        settings -> {
          settings.coverRatio = 0;
          settings.slowLink.coverProbability = 0;
        });
    variants.addVariant("claim-limit", settings -> settings.limitsHandoverClaims = false);
    variants.addVariant(
        "cancel",
        settings -> {
          settings.cancelsOnSlowLink = false;
          settings.courier.cancelsOnSlowLink = false;
        });
    variants.addVariant("server-chunks", settings -> settings.courier.skipsServerChunks = false);
    variants.addVariant("discard", settings -> settings.courier.discardsPartials = false);
    variants.addVariant("spare-slow-links", settings -> settings.courier.usesSlowLinks = false);
    // The server of this variant differs, and not its phones.
    variants.factories.put(Policies.NO_SPENT_TAGS_NAME, PriorityPolicy.FACTORY);
    variants.addVariant("tag-refusal", settings -> settings.courier.refusesConflicted = false);
    variants.addVariant("withholding", settings -> settings.withholdsCargo = false);
    variants.addVariant("lookahead", settings -> settings.courier.safeCapacityFraction = 0);
    variants.addVariant(
        "fit",
        settings -> {
          settings.fitFactor = 1_000;
          settings.slowLink.fitFactor = 1_000;
          settings.courier.fitFactor = 1_000;
        });
    variants.addVariant("slow-link-rules", settings -> settings.slowLink.maxLinkBytes = 0);
    variants.addVariant("serialization", settings -> settings.slowLink.serializesTransfers = false);
    variants.addVariant(
        "smallest-first", settings -> settings.slowLink.offersSmallestFirst = false);
    variants.addVariant("started-fraction", settings -> settings.slowLink.minStartedFraction = 0);
    variants.addVariant("finish-first", settings -> settings.slowLink.finishesBeforeUrgent = false);
    return variants.factories;
  }

  private void addVariant(String mechanism, Consumer<EmberSettings> removal) {
    EmberSettings settings = new EmberSettings();
    removal.accept(settings);
    factories.put(
        "ember-no-" + mechanism, PriorityPolicy.createFactory(settings, new PrioritySettings()));
  }
}
