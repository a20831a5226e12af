package ember.simulator.baseline;

import ember.core.report.ReportId;
import ember.core.routing.EpidemicPolicy;
import ember.core.routing.PriorityPolicy;
import ember.core.routing.RoutingPolicy;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The routing policies that a run can select by name. */
public final class Policies {
  public static final String DEFAULT_NAME = "ember";

  /** The ember policy with a server that tags a token only at its second spend. */
  public static final String NO_SPENT_TAGS_NAME = "ember-no-spent-tags";

  private static final String EVICTING_NAME = "epidemic-evict";
  private static final Map<String, RoutingPolicy.Factory> FACTORIES = createFactories();

  /** A policy of simulated phones, which alone can delete a report without a receipt. */
  public interface SimulatedPolicy {
    RoutingPolicy.Factory createFactory(Consumer<ReportId> evictor);
  }

  private Policies() {}

  private static Map<String, RoutingPolicy.Factory> createFactories() {
    Map<String, RoutingPolicy.Factory> factories = EmberVariants.createFactories();
    factories.put(DEFAULT_NAME, PriorityPolicy.FACTORY);
    factories.put("epidemic", EpidemicPolicy.FACTORY);
    factories.put(
        "spray-and-wait", (buffer, random, state) -> new SprayAndWaitPolicy(buffer, random));
    factories.put("direct", (buffer, random, state) -> new DirectPolicy(buffer, random));
    factories.put("fewest-hops", (buffer, random, state) -> new FewestHopsPolicy(buffer, random));
    factories.put("fixed-pace", (buffer, random, state) -> new FixedPacePolicy(buffer, random));
    return Map.copyOf(factories);
  }

  /**
   * Returns a policy that a real phone can run.
   *
   * @throws IllegalArgumentException if there is none with {@code name}
   */
  public static RoutingPolicy.Factory getFactory(String name) {
    RoutingPolicy.Factory factory = FACTORIES.get(name);
    if (factory != null) {
      return factory;
    }
    throw new IllegalArgumentException(
        name.equals(EVICTING_NAME)
            ? "policy '" + name + "' breaks promise 2, so it exists only in the simulator"
            : "unknown policy '" + name + "'; expected one of " + String.join(", ", listNames()));
  }

  /** Throws {@link IllegalArgumentException} if there is no policy with {@code name}. */
  public static SimulatedPolicy getSimulatedPolicy(String name) {
    if (name.equals(EVICTING_NAME)) {
      return evictor -> (buffer, random, savedState) -> new EvictingPolicy(buffer, random, evictor);
    }
    RoutingPolicy.Factory factory = getFactory(name);
    return evictor -> factory;
  }

  public static List<String> listNames() {
    return Stream.concat(FACTORIES.keySet().stream(), Stream.of(EVICTING_NAME)).sorted().toList();
  }
}
