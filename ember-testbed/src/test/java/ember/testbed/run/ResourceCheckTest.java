package ember.testbed.run;

import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import ember.simulator.generator.Preset;
import ember.simulator.generator.ScenarioGenerator;
import ember.simulator.scenario.Scenario;
import ember.testbed.run.ResourceCheck.Limits;
import java.io.IOException;
import org.junit.jupiter.api.Test;

final class ResourceCheckTest {
  private static final long GIGABYTE = 1_000_000_000;
  private static final Scenario DISTRICT =
      ScenarioGenerator.generateScenario(Preset.DISTRICT.createOptions());

  @Test
  void namesAByteScaleThatThenFits() {
    Limits limits = new Limits(100 * GIGABYTE, 40 * GIGABYTE, 20_000, 30_000);

    assertThatIOException()
        .isThrownBy(() -> checkDistrict(1, limits))
        .withMessageContaining("40.0 GB is free; --byte-scale 0.098 would fit");
    assertThatNoException().isThrownBy(() -> checkDistrict(0.098, limits));
    assertThatIOException().isThrownBy(() -> checkDistrict(0.11, limits));
  }

  @Test
  void namesThePhonesAndMachinesThatFitInMemory() {
    assertThatIOException()
        .isThrownBy(
            () -> checkDistrict(0.01, new Limits(24 * GIGABYTE, 40 * GIGABYTE, 20_000, 30_000)))
        .withMessageContaining("447 phones would fit, or this scenario on 3 machines");
  }

  @Test
  void namesTheOpenFileLimit() {
    assertThatIOException()
        .isThrownBy(
            () -> checkDistrict(0.01, new Limits(100 * GIGABYTE, 40 * GIGABYTE, 1024, 30_000)))
        .withMessageContaining("1024 open files");
  }

  @Test
  void namesTheProcessIdLimit() {
    assertThatIOException()
        .isThrownBy(
            () -> checkDistrict(0.01, new Limits(100 * GIGABYTE, 40 * GIGABYTE, 20_000, 15_000)))
        .withMessageContaining("15000 free process IDs");
  }

  private static void checkDistrict(double byteScale, Limits limits) throws IOException {
    TestbedOptions options = new TestbedOptions();
    options.byteScale = byteScale;
    ResourceCheck.checkResources(DISTRICT.scaleBytes(byteScale), options, limits);
  }
}
