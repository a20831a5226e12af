package ember.server.store;

import com.google.protobuf.ByteString;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Durable, named byte strings that several processes share. Thread-safe.
 *
 * <p>A key is a path such as {@code reports/3f/3f07.age}. The name of an object contains a dot and
 * the name of a directory does not. A write is atomic, and once it returns every process can read
 * and list it. There is no conditional write.
 */
public interface ObjectStore {
  /** An object to be written. */
  record Entry(String key, ByteString content) {}

  void putObject(String key, byte[] content) throws IOException;

  /** Stores each entry only after the one before it, and then acts as {@link #syncWrites}. */
  default void putInOrderAndSync(List<Entry> entries) throws IOException {
    for (Entry entry : entries) {
      putObject(entry.key(), entry.content().toByteArray());
    }
    syncWrites();
  }

  /** Stores the content of a file from the {@link Spool}. The file may be gone afterwards. */
  void putFile(String key, Path spoolFile) throws IOException;

  /** Returns once every write that has returned would survive a power loss on all machines. */
  void syncWrites() throws IOException;

  /** Throws {@link NoSuchFileException} if there is no such object. */
  InputStream openObject(String key) throws IOException;

  /** Returns the names of the objects and directories directly in {@code directory}, if any. */
  default List<String> listNames(String directory) throws IOException {
    return listNames(directory, "");
  }

  /** Returns those names in {@code directory} that start with {@code namePrefix}. */
  List<String> listNames(String directory, String namePrefix) throws IOException;

  /** Deletes an object, if it exists. A power loss may undo the deletion. */
  void deleteObject(String key) throws IOException;

  /**
   * Returns a view whose listings and lookups may miss a write. It never throws {@link
   * UnconfirmedReadException}, as this store does when it cannot rule that out.
   */
  default ObjectStore allowStaleReads() {
    return this;
  }

  /** Returns how many reads must overlap to hide the store's latency. */
  default int getMinConcurrentReads() {
    return 1;
  }

  /** Starts the background work that lets every process confirm reads while a node is down. */
  default Closeable startMonitor() {
    return () -> {};
  }

  /** Throws {@link NoSuchFileException} if there is no such object. */
  default byte[] readObject(String key) throws IOException {
    try (InputStream input = openObject(key)) {
      return input.readAllBytes();
    }
  }

  /** Returns null if there is no such object. */
  default byte @Nullable [] findObject(String key) throws IOException {
    try {
      return readObject(key);
    } catch (NoSuchFileException e) {
      return null;
    }
  }
}
