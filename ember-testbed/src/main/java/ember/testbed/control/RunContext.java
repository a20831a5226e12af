package ember.testbed.control;

import ember.core.network.NetworkProfile;
import ember.simulator.scenario.Scenario;
import ember.testbed.history.HistoryFile;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * What the controllers of one shard share.
 *
 * @param scenario with its sizes and rates already scaled
 * @param startEpochMillis the wall-clock time that nodes see at the start of the scenario
 * @param externalServerDirectory null if the testbed starts the server
 */
public record RunContext(
    Scenario scenario,
    NetworkProfile profile,
    long startEpochMillis,
    RunDirectory directory,
    NodeLauncher launcher,
    HistoryFile history,
    StoreRetry storeRetry,
    @Nullable Path externalServerDirectory) {
  public boolean hasExternalServers() {
    return externalServerDirectory != null;
  }
}
