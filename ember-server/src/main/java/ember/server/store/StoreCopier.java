package ember.server.store;

import ember.server.task.ParallelIo;
import ember.server.task.Progress;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Copies the objects that one store has and another lacks. Receipts are listed first and copied
 * last, so the target never has a receipt without its report, even if the copy is interrupted or
 * servers write to the source meanwhile. Running it again continues it.
 */
public final class StoreCopier {
  private static final int BLOCK_BYTES = 1 << 18;

  private final ObjectStore source;
  private final ObjectStore target;
  private final Spool targetSpool;
  private final ParallelIo parallelIo = ParallelIo.createDefault();

  public StoreCopier(ObjectStore source, ObjectStore target, Spool targetSpool) {
    this.source = source;
    this.target = target;
    this.targetSpool = targetSpool;
  }

  /**
   * Returns the number of objects copied.
   *
   * @param replacesMutableObjects whether the source's version of a changing object is the newer
   */
  public int copyObjects(boolean replacesMutableObjects, Progress progress) throws IOException {
    List<String> receiptKeys = listMissingKeys(StoreDirectories.RECEIPTS, false);
    List<String> otherKeys = listMissingKeys("", replacesMutableObjects);
    int totalCount = otherKeys.size() + receiptKeys.size();
    AtomicLong copiedCount = new AtomicLong();
    for (List<String> keys : List.of(otherKeys, receiptKeys)) {
      parallelIo.forEachItem(
          keys,
          key -> {
            copyObject(key);
            progress.updateCounts(copiedCount.incrementAndGet(), totalCount);
          });
      target.syncWrites();
    }
    return totalCount;
  }

  /** Does not descend into the receipts from the root. */
  private List<String> listMissingKeys(String directory, boolean replacesMutableObjects)
      throws IOException {
    boolean isReplaced = replacesMutableObjects && StoreDirectories.isMutable(directory);
    Set<String> heldNames = isReplaced ? Set.of() : new HashSet<>(target.listNames(directory));
    List<String> keys = new ArrayList<>();
    for (String name : source.listNames(directory)) {
      String key = directory.isEmpty() ? name : directory + "/" + name;
      if (name.contains(".")) {
        if (!heldNames.contains(name)) {
          keys.add(key);
        }
      } else if (!key.equals(StoreDirectories.RECEIPTS)) {
        keys.addAll(listMissingKeys(key, replacesMutableObjects));
      }
    }
    return keys;
  }

  private void copyObject(String key) throws IOException {
    try (Spool.ScratchFile scratch = targetSpool.createFile();
        InputStream input = openUnlessDeleted(key)) {
      if (input == null) {
        return;
      }
      long position = 0;
      byte[] block = input.readNBytes(BLOCK_BYTES);
      while (block.length > 0) {
        scratch.getFile().write(position, ByteBuffer.wrap(block));
        position += block.length;
        block = input.readNBytes(BLOCK_BYTES);
      }
      target.putFile(key, scratch.getPath());
    }
  }

  private @Nullable InputStream openUnlessDeleted(String key) throws IOException {
    try {
      return source.openObject(key);
    } catch (NoSuchFileException e) {
      if (StoreDirectories.isPartialKey(key)) {
        return null;
      }
      throw e;
    }
  }
}
