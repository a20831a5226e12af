package ember.server.ledger;

import ember.core.chunk.ChunkLayout;
import ember.core.chunk.MerkleTreeBuilder;
import ember.core.chunk.NodeWriter;
import ember.core.crypto.BouncyCastleSignatures;
import ember.core.crypto.LabelledHasher;
import ember.core.crypto.VerificationException;
import ember.core.ingest.IngestStore.AssemblyOutcome;
import ember.core.network.NetworkProfile;
import ember.core.range.RangeSet;
import ember.core.report.ManifestVerifier;
import ember.core.report.ProfileManifestVerifier;
import ember.core.report.ReportId;
import ember.core.report.ReportSummary;
import ember.core.report.VerifiedManifest;
import ember.disk.DiskFile;
import ember.server.store.DamagedObjectException;
import ember.server.store.ObjectStore;
import ember.server.store.Spool;
import ember.server.store.StoreDirectories;
import ember.server.store.StoreProto;
import ember.server.store.StoredMessages;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The chunks of incomplete reports. Each run of chunks is one object whose name gives its range, so
 * any server can continue a transfer that another began. Thread-safe.
 */
final class Partials {
  private static final Logger LOGGER = LoggerFactory.getLogger(Partials.class);
  private static final String DIRECTORY = StoreDirectories.PARTIALS;
  private static final int COPY_BUFFER_BYTES = 1 << 16;
  private static final Pattern FRAGMENT_NAME =
      Pattern.compile("([0-9a-f]{64})\\.([0-9]{1,9})-([0-9]{1,9})");

  /** Chunks {@code startIndex}, inclusive, to {@code endIndex}, exclusive. */
  private record Fragment(ReportId reportId, int startIndex, int endIndex) {
    String getKey() {
      return DIRECTORY + "/" + reportId + "." + startIndex + "-" + endIndex;
    }

    long getOffsetBytes() {
      return (long) startIndex * ChunkLayout.CHUNK_BYTES;
    }

    long countBytes(long reportSizeBytes) {
      return ChunkLayout.countBytes(reportSizeBytes, startIndex, endIndex - startIndex);
    }
  }

  private final ObjectStore store;
  private final Spool spool;
  private final LabelledHasher hasher;
  private final ManifestVerifier verifier;

  Partials(ObjectStore store, Spool spool, NetworkProfile profile) {
    this.store = store;
    this.spool = spool;
    this.hasher = profile.getHasher();
    this.verifier = new ProfileManifestVerifier(profile, BouncyCastleSignatures.INSTANCE);
  }

  private static String getManifestKey(ReportId reportId) {
    return DIRECTORY + "/" + reportId + ".manifest";
  }

  /** Stores {@code chunks} of {@code source}, which holds each at its offset in the report. */
  void saveChunks(VerifiedManifest manifest, DiskFile source, RangeSet chunks) throws IOException {
    ReportSummary report = manifest.getSummary();
    StoredMessages.putMessage(
        store, getManifestKey(report.id()), BatchCodec.encodeManifest(manifest.getPaidManifest()));
    for (int range = 0; range < chunks.getRangeCount(); range++) {
      Fragment fragment = new Fragment(report.id(), chunks.getStart(range), chunks.getEnd(range));
      try (Spool.ScratchFile scratch = spool.createFile()) {
        InputStream input = source.openStream(fragment.getOffsetBytes());
        copyBytes(input, fragment.countBytes(report.sizeBytes()), scratch.getFile(), 0, null);
        store.putFile(fragment.getKey(), scratch.getPath());
      }
    }
    store.syncWrites();
  }

  /** The stored chunks of each partial, and the number of objects that hold them. */
  record Listing(SortedMap<ReportId, RangeSet> chunks, int objectCount) {}

  Listing listPartials() throws IOException {
    SortedMap<ReportId, RangeSet> chunks = new TreeMap<>();
    List<Fragment> fragments = listFragments("");
    for (Fragment fragment : fragments) {
      chunks.merge(
          fragment.reportId(),
          RangeSet.of(fragment.startIndex(), fragment.endIndex()),
          RangeSet::union);
    }
    return new Listing(chunks, fragments.size() + chunks.size());
  }

  private List<Fragment> listFragments(String namePrefix) throws IOException {
    List<Fragment> fragments = new ArrayList<>();
    for (String name : store.listNames(DIRECTORY, namePrefix)) {
      Matcher matcher = FRAGMENT_NAME.matcher(name);
      if (matcher.matches()) {
        fragments.add(
            new Fragment(
                ReportId.fromHex(matcher.group(1)),
                Integer.parseInt(matcher.group(2)),
                Integer.parseInt(matcher.group(3))));
      }
    }
    fragments.removeIf(fragment -> fragment.startIndex() >= fragment.endIndex());
    fragments.sort(Comparator.comparingInt(Fragment::startIndex));
    return fragments;
  }

  /** Returns null if the manifest is absent or damaged. The next saved chunks write it again. */
  @Nullable VerifiedManifest findManifest(ReportId reportId) throws IOException {
    try {
      VerifiedManifest manifest =
          verifier.verifyManifest(
              BatchCodec.decodeManifest(
                  StoredMessages.readMessage(
                      store, getManifestKey(reportId), StoreProto.PaidManifest.parser())));
      return manifest.getSummary().id().equals(reportId) ? manifest : null;
    } catch (NoSuchFileException | DamagedObjectException | VerificationException e) {
      return null;
    }
  }

  /** Stores the report if the fragments cover it and match its root, and deletes damaged ones. */
  AssemblyOutcome assembleReport(VerifiedManifest manifest) throws IOException {
    ReportSummary report = manifest.getSummary();
    MerkleTreeBuilder tree = new MerkleTreeBuilder(hasher, NodeWriter.DISCARD);
    try (Spool.ScratchFile scratch = spool.createFile()) {
      long position = 0;
      for (Fragment fragment : listFragments(report.id().toString())) {
        long end = fragment.getOffsetBytes() + fragment.countBytes(report.sizeBytes());
        if (fragment.getOffsetBytes() <= position && position < end) {
          try (InputStream input = store.openObject(fragment.getKey())) {
            input.skipNBytes(position - fragment.getOffsetBytes());
            copyBytes(input, end - position, scratch.getFile(), position, tree);
          }
          position = end;
        }
      }
      if (position < report.sizeBytes()) {
        return AssemblyOutcome.CHUNKS_MISSING;
      }
      if (tree.finishTree().equals(manifest.getMerkleRoot())) {
        store.putFile(Ledger.getReportKey(report.id()), scratch.getPath());
        return AssemblyOutcome.STORED;
      }
    } catch (NoSuchFileException e) {
      // Another server has receipted the report and deleted its partial.
      return AssemblyOutcome.CHUNKS_MISSING;
    } catch (EOFException | DamagedObjectException e) {
      LOGGER.error(
          "a fragment of report {} is truncated or unreadable: {}", report.id(), e.getMessage());
    }
    LOGGER.error("the partial of report {} is damaged; it will be fetched again", report.id());
    deletePartial(report.id());
    return AssemblyOutcome.DAMAGED;
  }

  private static void copyBytes(
      InputStream input,
      long sizeBytes,
      DiskFile target,
      long targetOffset,
      @Nullable MerkleTreeBuilder tree)
      throws IOException {
    byte[] buffer = new byte[COPY_BUFFER_BYTES];
    for (long copied = 0; copied < sizeBytes; copied += buffer.length) {
      int count = (int) Math.min(buffer.length, sizeBytes - copied);
      if (input.readNBytes(buffer, 0, count) < count) {
        throw new EOFException("a run of chunks ends before byte " + (copied + count));
      }
      target.write(targetOffset + copied, ByteBuffer.wrap(buffer, 0, count));
      if (tree != null) {
        tree.addBytes(buffer, 0, count);
      }
    }
  }

  void deletePartial(ReportId reportId) throws IOException {
    store.deleteObject(getManifestKey(reportId));
    for (Fragment fragment : listFragments(reportId.toString())) {
      store.deleteObject(fragment.getKey());
    }
  }
}
