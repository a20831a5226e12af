package ember.server.store;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps objects in an S3 bucket, which must offer read-after-write consistency. */
public final class S3Store implements ObjectStore {
  private final S3Replicas replicas;
  private final S3Reader reader;
  private final S3Writer writer;

  public S3Store(S3Settings settings) {
    this(new S3Replicas(settings));
  }

  private S3Store(S3Replicas replicas) {
    this(replicas, new ReadLeases(new S3Store(replicas, null), ReadLeases.DEFAULT_TIMEOUT));
  }

  /** Reads may be stale if {@code leases} is null. */
  S3Store(S3Replicas replicas, @Nullable ReadLeases leases) {
    this.replicas = replicas;
    reader = new S3Reader(replicas, leases);
    writer = new S3Writer(replicas);
  }

  @Override
  public ObjectStore allowStaleReads() {
    return new S3Store(replicas, null);
  }

  /** Garage does not set TCP_NODELAY, so many reads wait 40 ms for a delayed acknowledgement. */
  @Override
  public int getMinConcurrentReads() {
    return 48;
  }

  @Override
  public Closeable startMonitor() {
    return reader.startMonitor();
  }

  @Override
  public InputStream openObject(String key) throws IOException {
    return reader.openObject(key);
  }

  @Override
  public List<String> listNames(String directory, String namePrefix) throws IOException {
    return reader.listNames(directory, namePrefix);
  }

  @Override
  public void putObject(String key, byte[] content) throws IOException {
    writer.putObject(key, content);
  }

  @Override
  public void putFile(String key, Path spoolFile) throws IOException {
    writer.putUpload(key, new FileUpload(spoolFile, FileUpload.DEFAULT_STALL_TIMEOUT));
  }

  @Override
  public void putInOrderAndSync(List<Entry> entries) throws IOException {
    writer.putInOrderAndSync(entries);
  }

  @Override
  public void syncWrites() throws IOException {
    writer.syncWrites();
  }

  @Override
  public void deleteObject(String key) throws IOException {
    writer.deleteObject(key);
  }

  @Override
  public String toString() {
    return replicas.toString();
  }
}
