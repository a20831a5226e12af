package ember.simulator.runner;

import ember.core.network.ReportKind;
import ember.core.routing.RoutingPolicy;
import ember.core.token.Token;
import ember.simulator.attack.JunkPool;
import ember.simulator.attack.LinkSurvey;
import ember.simulator.baseline.Policies;
import ember.simulator.checker.SignedReceipts;
import ember.simulator.checker.ViolationLog;
import ember.simulator.model.BatchCatalog;
import ember.simulator.model.CaptureRegistry;
import ember.simulator.model.ModelJunkContent;
import ember.simulator.model.ModelNetwork;
import ember.simulator.model.ModelSignatures;
import ember.simulator.model.ModelWallet;
import ember.simulator.model.SeededRandom;
import ember.simulator.scenario.Role;
import ember.simulator.scenario.Scenario;
import java.util.List;
import java.util.stream.IntStream;

/** What all nodes of one run share. Each part is immutable or thread-safe. */
final class World {
  private static final long NETWORK_STREAM_INDEX = -2;

  final Scenario scenario;
  final SimulationOptions options;
  final long seed;
  final Policies.SimulatedPolicy policy;
  final ModelNetwork network;
  final BatchCatalog batches = new BatchCatalog();
  final CaptureRegistry captures;
  final ViolationLog violations = new ViolationLog();
  final JunkPool junkPool;
  final boolean hasSlowLinks;
  final ReceiptSpread receiptSpread = new ReceiptSpread(this);

  World(Scenario scenario, SimulationOptions options) {
    this.scenario = scenario;
    this.options = options;
    seed = options.seed.orElse(scenario.seed());
    RoutingPolicy.Factory factory = options.policyFactory;
    policy = factory != null ? evictor -> factory : Policies.getSimulatedPolicy(options.policyName);
    network =
        new ModelNetwork(
            TokenSizing.createProfileBuilder(scenario),
            scenario.phones().size(),
            new SeededRandom(seed, NETWORK_STREAM_INDEX));
    hasSlowLinks =
        LinkSurvey.hasSlowLinks(scenario.meetings(), network.getProfile().getTokenBytes());
    captures = new CaptureRegistry(scenario.captures().size());
    int[] hostileIndexes =
        IntStream.range(0, scenario.phones().size())
            .filter(index -> scenario.phones().get(index).role() == Role.HOSTILE)
            .toArray();
    junkPool =
        new JunkPool(
            network.getProfile(),
            ModelSignatures.INSTANCE,
            new ModelJunkContent(),
            hostileIndexes.length,
            memberIndex -> listHostileTokens(hostileIndexes[memberIndex]));
  }

  /** A run without previews has no hostile previews either. */
  private List<Token> listHostileTokens(int phoneIndex) {
    return issueWallet(phoneIndex).removeAllTokens().stream()
        .filter(
            token ->
                options.hasPreviews
                    || network.getProfile().getDenominations().get(token.denominationIndex()).kind()
                        != ReportKind.PREVIEW)
        .toList();
  }

  ModelWallet issueWallet(int phoneIndex) {
    return new ModelWallet(network, phoneIndex, scenario.phones().get(phoneIndex).quotaBytes());
  }

  SignedReceipts getSignedReceipts() {
    return batches.getSignedReceipts();
  }
}
