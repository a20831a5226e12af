package ember.server.store;

import ember.disk.Disk;
import ember.disk.DiskFile;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps each object in the file that its key names. The spool must be on the same file system. */
public final class DirectoryStore implements ObjectStore {
  private final Disk disk;
  private final Path root;
  private final Spool spool;
  private final Set<Path> durableDirectories = ConcurrentHashMap.newKeySet();

  public DirectoryStore(Disk disk, Path root, Spool spool) {
    this.disk = disk;
    this.root = root;
    this.spool = spool;
  }

  @Override
  public void putObject(String key, byte[] content) throws IOException {
    try (Spool.ScratchFile scratch = spool.createFile()) {
      scratch.getFile().write(0, ByteBuffer.wrap(content));
      putFile(key, scratch.getPath());
    }
  }

  @Override
  public void putFile(String key, Path spoolFile) throws IOException {
    try (DiskFile file = disk.openFile(spoolFile, Disk.Mode.WRITE)) {
      file.sync();
    }
    Path target = root.resolve(key);
    Path directory = target.resolveSibling("");
    createDirectories(directory);
    disk.rename(spoolFile, target);
    disk.syncDirectory(directory);
  }

  /** Syncs every level once, since a killed process may have created one without syncing it. */
  private void createDirectories(Path directory) throws IOException {
    if (!durableDirectories.contains(directory)) {
      if (!directory.equals(root)) {
        createDirectories(directory.resolveSibling(""));
      }
      disk.createDirectories(directory);
      durableDirectories.add(directory);
    }
  }

  @Override
  public void syncWrites() {
    // Each write has synced its own file and directory.
  }

  @Override
  public InputStream openObject(String key) throws IOException {
    DiskFile file = disk.openFile(root.resolve(key), Disk.Mode.READ);
    return new FilterInputStream(file.openStream(0)) {
      /** A file that opens and cannot be read has a bad sector, so a retry would fail for good. */
      @Override
      public int read(byte[] target, int offset, int length) throws IOException {
        try {
          return super.read(target, offset, length);
        } catch (IOException e) {
          throw new DamagedObjectException(key, String.valueOf(e.getMessage()));
        }
      }

      @Override
      public long skip(long count) throws IOException {
        return Math.max(0, read(new byte[(int) Math.min(count, 1 << 16)]));
      }

      @Override
      public void close() throws IOException {
        file.close();
      }
    };
  }

  @Override
  public byte[] readObject(String key) throws IOException {
    try (DiskFile file = disk.openFile(root.resolve(key), Disk.Mode.READ)) {
      int sizeBytes = Math.toIntExact(file.getSizeBytes());
      try {
        return file.readBytes(0, sizeBytes);
      } catch (IOException e) {
        throw new DamagedObjectException(key, String.valueOf(e.getMessage()));
      }
    }
  }

  @Override
  public List<String> listNames(String directory, String namePrefix) throws IOException {
    try {
      List<String> names = disk.listNames(root.resolve(directory));
      names.removeIf(name -> !name.startsWith(namePrefix));
      return names;
    } catch (NoSuchFileException e) {
      return List.of();
    }
  }

  @Override
  public void deleteObject(String key) throws IOException {
    disk.delete(root.resolve(key));
  }

  @Override
  public String toString() {
    return root.toString();
  }
}
