package ember.simulator.runner;

import ember.core.network.ProfileBuilder;
import ember.simulator.scenario.Capture;
import ember.simulator.scenario.Scenario;
import ember.simulator.scenario.ScenarioPhone;
import java.util.stream.LongStream;

/** Chooses the network parameters that suit a scenario, for the simulator and the testbed. */
public final class TokenSizing {
  private static final int TOKENS_PER_REPORT = 10;
  private static final int MIN_TOKENS_PER_QUOTA = 64;

  private TokenSizing() {}

  /** The report limit admits the scenario's largest report. */
  public static ProfileBuilder createProfileBuilder(Scenario scenario) {
    long largestBytes = streamSizes(scenario).max().orElse(0);
    return new ProfileBuilder()
        .setTokenBytes(computeTokenBytes(scenario))
        .setReportLimitBytes(Math.max(ProfileBuilder.DEFAULT_REPORT_LIMIT_BYTES, largestBytes));
  }

  /**
   * Unless the scenario fixes it, a token is a tenth of the mean report, and at most a 64th of the
   * mean quota.
   */
  public static long computeTokenBytes(Scenario scenario) {
    double meanQuotaBytes =
        scenario.phones().stream().mapToLong(ScenarioPhone::quotaBytes).average().orElse(0);
    double meanReportBytes = streamSizes(scenario).average().orElse(meanQuotaBytes);
    double suitedBytes =
        Math.min(meanReportBytes / TOKENS_PER_REPORT, meanQuotaBytes / MIN_TOKENS_PER_QUOTA);
    return Math.max(
        ProfileBuilder.MIN_TOKEN_BYTES, scenario.tokenBytes().orElse(Math.round(suitedBytes)));
  }

  private static LongStream streamSizes(Scenario scenario) {
    return scenario.captures().stream().mapToLong(Capture::sizeBytes);
  }
}
