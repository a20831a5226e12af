package ember.testbed.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.function.IOSupplier;
import org.junit.jupiter.api.Test;

final class StoreRetryTest {
  private final List<String> notices = new ArrayList<>();
  private boolean hasFailed;

  private IOSupplier<String> createReadThatFailsOnce(IOException failure) {
    return () -> {
      if (!hasFailed) {
        hasFailed = true;
        throw failure;
      }
      return "content";
    };
  }

  @Test
  void waitsForARemoteStore() throws IOException {
    IOSupplier<String> read = createReadThatFailsOnce(new IOException("no quorum"));

    assertThat(new StoreRetry(true, notices::add).readStore(read)).isEqualTo("content");
    assertThat(notices).containsExactly("waiting for the store (no quorum)");
  }

  @Test
  void reportsAMissingObjectAtOnce() {
    IOSupplier<String> read = createReadThatFailsOnce(new NoSuchFileException("key"));

    assertThatThrownBy(() -> new StoreRetry(true, notices::add).readStore(read))
        .isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void reportsAFailureOfALocalStoreAtOnce() {
    IOSupplier<String> read = createReadThatFailsOnce(new IOException("disk error"));

    assertThatThrownBy(() -> new StoreRetry(false, notices::add).readStore(read))
        .hasMessage("disk error");
  }
}
