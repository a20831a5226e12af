package ember.archive.source;

import com.google.protobuf.ByteString;
import ember.core.chunk.MerkleTreeBuilder;
import ember.core.chunk.NodeWriter;
import ember.core.crypto.LabelledHasher;
import ember.core.report.Manifest;
import ember.disk.BulkInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/**
 * Hashes a stored ciphertext as it is read. A storage failure is unchecked, so that it passes
 * through the decoders above and is never mistaken for a malformed report.
 */
final class StoredCiphertext extends BulkInputStream {
  private final InputStream input;
  private final Manifest manifest;
  private final MerkleTreeBuilder tree;
  private long sizeBytes;

  /** Does not own {@code input}. */
  StoredCiphertext(InputStream input, Manifest manifest, LabelledHasher hasher) {
    this.input = input;
    this.manifest = manifest;
    this.tree = new MerkleTreeBuilder(hasher, NodeWriter.DISCARD);
  }

  /** Fills the range unless the stream ends, so that short reads cannot change a verdict. */
  @Override
  public int read(byte[] target, int offset, int length) {
    try {
      int count = input.readNBytes(target, offset, length);
      tree.addBytes(target, offset, count);
      sizeBytes += count;
      return count == 0 && length > 0 ? -1 : count;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads the remainder and compares the whole with the manifest. */
  void verifyRemainder() throws IOException, DamageException {
    transferTo(OutputStream.nullOutputStream());
    if (sizeBytes == 0 || sizeBytes != manifest.sizeBytes()) {
      throw new DamageException(
          "the ciphertext has " + sizeBytes + " bytes, expected " + manifest.sizeBytes());
    }
    ByteString root = tree.finishTree();
    if (!root.equals(manifest.merkleRoot())) {
      throw new DamageException("the ciphertext does not match its Merkle root");
    }
  }
}
