package ember.testbed.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import ember.core.crypto.Sha256;
import ember.simulator.scenario.Scenario;
import ember.testbed.timeline.Event;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.List;
import java.util.stream.Stream;

/** Identifies a run, so that neither a shard nor a resumed run can mix two of them. */
final class RunDigest {
  private static final int PROTOCOL_VERSION = 2;

  private RunDigest() {}

  static long computeDigest(Scenario scenario, List<Event> timeline, TestbedOptions options) {
    MessageDigest digest = Sha256.createDigest();
    List<Object> settings =
        List.of(
            PROTOCOL_VERSION,
            scenario.seed(),
            scenario.roundTripMicros(),
            options.policy,
            options.hasPreviews,
            options.externalServerDirectory != null,
            options.shard.hosts().size());
    Stream.of(settings, scenario.phones(), scenario.captures(), timeline)
        .flatMap(List::stream)
        .forEach(item -> digest.update((item + "\n").getBytes(UTF_8)));
    return ByteBuffer.wrap(digest.digest()).getLong();
  }
}
