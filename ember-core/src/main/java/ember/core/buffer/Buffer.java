package ember.core.buffer;

import ember.core.meeting.RefusalReason;
import ember.core.network.ReportKind;
import ember.core.range.RangeSet;
import ember.core.report.ReportId;
import ember.core.report.ReportSummary;
import ember.core.request.HeldRequests;
import ember.core.request.RequestList;
import ember.core.routing.BufferView;
import ember.core.routing.HeldReport;
import ember.core.routing.PhoneRole;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The index of a phone's reports, and the account of the space and tokens that they use. */
final class Buffer implements BufferView {
  /** Kept free so that receipts, which are what frees a full phone, can be stored. */
  private static final double RECEIPT_HEADROOM_SHARE = 0.005;

  /** Caps the receipts, which can be fetched again, so that they never crowd out evidence. */
  private static final double RECEIPT_RESERVE_SHARE = 0.1;

  /** Kept free on a relay for its owner's next capture. A courier's space is too scarce. */
  private static final double CAPTURE_RESERVE_SHARE = 0.03;

  /** Caps what transfers that never end can occupy. */
  private static final double RELAY_PARTIAL_SHARE = 0.25;

  /** Larger, because the server assembles a courier's partials and each upload clears them. */
  private static final double COURIER_PARTIAL_SHARE = 0.75;

  /** Caps what one set of tokens, spent on fresh junk for each peer, can occupy. */
  private static final double CONFLICT_SHARE = 0.05;

  /** The same for previews, of which {@link #CONFLICT_SHARE} would hold more than a thousand. */
  private static final double PREVIEW_CONFLICT_SHARE = 0.0002;

  private final PhoneRole role;
  private final long capacityBytes;
  private final ReceiptStore receiptStore;
  private final HeldRequests requests;
  private final LongSupplier elapsedMillis;
  private final EntryIndex entries = new EntryIndex();
  private final List<BufferEntry> partials = new ArrayList<>(0);

  /** The relayed report that each token pays for. Own reports are never refused, so never here. */
  private final Long2ObjectMap<BufferEntry> entriesByToken = new Long2ObjectOpenHashMap<>();

  /** The reports that some meeting is fetching. */
  private final Set<ReportId> fetchedIds = new ObjectOpenHashSet<>(0);

  private long usedBytes;
  private long reservedBytes;
  private long partialBytes;
  private long conflictedBytes;

  Buffer(
      PhoneRole role,
      long capacityBytes,
      ReceiptStore receiptStore,
      HeldRequests requests,
      LongSupplier elapsedMillis) {
    this.requests = requests;
    this.role = role;
    this.capacityBytes = capacityBytes;
    this.receiptStore = receiptStore;
    this.elapsedMillis = elapsedMillis;
  }

  @Nullable BufferEntry findEntry(ReportId reportId) {
    return entries.findEntry(reportId);
  }

  Collection<BufferEntry> getEntries() {
    return entries.getEntries();
  }

  List<ReportId> listCompleteIds() {
    return entries.listCompleteIds();
  }

  /** Returns the entries that were never accepted. */
  List<BufferEntry> getPartials() {
    return partials;
  }

  BufferEntry addEntry(StoredReport report) {
    BufferEntry entry = new BufferEntry(report);
    entries.addEntry(entry);
    if (!entry.isOwn) {
      entry.isConflicted = isConflicted(entry.summary);
      LongList tokens = entry.summary.tokenFingerprints();
      for (int i = 0; i < tokens.size(); i++) {
        entriesByToken.put(tokens.getLong(i), entry);
      }
    }
    if (!entry.isAccepted) {
      partials.add(entry);
    }
    addCharge(entry, 1);
    return entry;
  }

  void removeEntry(BufferEntry entry) {
    addCharge(entry, -1);
    entries.removeEntry(entry);
    partials.remove(entry);
    LongList tokens = entry.summary.tokenFingerprints();
    for (int i = 0; i < tokens.size(); i++) {
      entriesByToken.remove(tokens.getLong(i), entry);
    }
  }

  void setChunks(BufferEntry entry, RangeSet chunks) {
    addCharge(entry, -1);
    boolean wasComplete = entry.isComplete();
    entry.setChunks(chunks);
    if (entry.isComplete() != wasComplete) {
      entries.updateCompleteness(entry);
    }
    addCharge(entry, 1);
  }

  void acceptEntry(BufferEntry entry) {
    addCharge(entry, -1);
    entry.isAccepted = true;
    partials.remove(entry);
    addCharge(entry, 1);
  }

  void markConflicted(long tokenFingerprint) {
    BufferEntry entry = entriesByToken.get(tokenFingerprint);
    if (entry != null) {
      addCharge(entry, -1);
      entry.isConflicted = true;
      addCharge(entry, 1);
    }
  }

  private void addCharge(BufferEntry entry, int sign) {
    long chargeBytes = sign * entry.getChargeBytes();
    usedBytes += chargeBytes;
    partialBytes += entry.isAccepted ? 0 : chargeBytes;
    conflictedBytes += entry.isConflicted ? chargeBytes : 0;
  }

  /** Returns why a new relayed report must be refused whatever the policy, or null. */
  @Nullable RefusalReason checkAdmission(ReportSummary summary) {
    LongList tokens = summary.tokenFingerprints();
    for (int i = 0; i < tokens.size(); i++) {
      if (entriesByToken.containsKey(tokens.getLong(i))) {
        return RefusalReason.TOKEN_IN_USE;
      }
    }
    // One report may exceed the share: a restored phone's honest report must be able to travel.
    double conflictShare =
        summary.kind() == ReportKind.PREVIEW ? PREVIEW_CONFLICT_SHARE : CONFLICT_SHARE;
    if (conflictedBytes >= conflictShare * capacityBytes && isConflicted(summary)) {
      return RefusalReason.CONFLICT_LIMIT;
    }
    return null;
  }

  boolean isConflicted(ReportSummary summary) {
    LongList tokens = summary.tokenFingerprints();
    for (int i = 0; i < tokens.size(); i++) {
      if (receiptStore.isTokenConflicted(tokens.getLong(i))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether partials exceed their share when {@code excludedBytes} are not counted. */
  boolean isPartialShareExceeded(long excludedBytes) {
    double share = role == PhoneRole.COURIER ? COURIER_PARTIAL_SHARE : RELAY_PARTIAL_SHARE;
    return partialBytes - excludedBytes > share * capacityBytes;
  }

  Set<ReportId> getFetchedIds() {
    return fetchedIds;
  }

  /** Holds space for an open transfer, or releases it if {@code deltaBytes} is negative. */
  void changeReservation(long deltaBytes) {
    reservedBytes += deltaBytes;
  }

  /** Returns the space that reports and receipts take. */
  long getUsedBytes() {
    return usedBytes + receiptStore.getSizeBytes();
  }

  long getReceiptReserveBytes() {
    return (long) (RECEIPT_RESERVE_SHARE * capacityBytes);
  }

  /** Returns by how much {@code sizeBytes} more of receipts would overfill the buffer, or 0. */
  long computeReceiptExcessBytes(long sizeBytes) {
    long excessBytes = getUsedBytes() + reservedBytes + sizeBytes - capacityBytes;
    if (excessBytes > 0) {
      // Own reports may exceed the limit, and must not keep out the receipts that delete them.
      for (BufferEntry entry : entries.getEntries()) {
        excessBytes -= entry.isOwn ? entry.getChargeBytes() : 0;
      }
    }
    return Math.max(0, excessBytes);
  }

  @Override
  public PhoneRole getRole() {
    return role;
  }

  @Override
  public long getCapacityBytes() {
    return capacityBytes;
  }

  @Override
  public long getIntakeRoomBytes() {
    double reserveShare =
        RECEIPT_HEADROOM_SHARE + (role == PhoneRole.RELAY ? CAPTURE_RESERVE_SHARE : 0);
    long limitBytes = (long) (capacityBytes * (1 - reserveShare));
    return Math.max(0, limitBytes - getUsedBytes() - reservedBytes);
  }

  @Override
  public Collection<HeldReport> getReports() {
    return Collections.unmodifiableCollection(entries.getEntries());
  }

  @Override
  public long getElapsedMillis() {
    return elapsedMillis.getAsLong();
  }

  @Override
  public Collection<HeldReport> getFullReports() {
    return Collections.unmodifiableCollection(entries.getFullReports());
  }

  @Override
  public boolean isRequested(ReportId reportId) {
    return requests.isRequested(reportId);
  }

  @Override
  public boolean hasOpenRequests() {
    RequestList list = requests.getList();
    return list != null
        && list.getLifetimesMillis().keySet().stream()
            .anyMatch(id -> requests.isRequested(id) && receiptStore.findBatch(id) == null);
  }
}
