package ember.core.ingest;

import com.google.protobuf.ByteString;
import ember.core.meeting.MeetingLimits;
import ember.core.meeting.Offer;
import ember.core.range.RangeSet;
import ember.core.receipt.BatchId;
import ember.core.report.ReportId;
import ember.core.report.ReportSummary;
import ember.core.report.VerifiedManifest;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The reports that have no receipt yet, and the visits that wait for them. This is the one monitor
 * that all visits share, so no method hashes a chunk or touches the store.
 */
final class Assemblies {
  /** Bounds the memory that a flood of refused manifests takes. */
  private static final int MAX_DELAYED_REPORTS = 100_000;

  /**
   * The permission to transfer chunks of one report.
   *
   * @param account what was charged for them, or null if the report does not conflict
   */
  record Admission(Assembly assembly, @Nullable ByteString account) {}

  /** The content of the next batch. */
  record Draft(List<Assembly> reports, List<ByteString> tags, List<ConflictCharge> charges) {}

  private final ReceiptIndex receipts;
  private final ConflictLimiter limiter;
  private final BatchSchedule schedule;
  private final TokenLedger tokens = new TokenLedger();
  private final Map<ReportId, Assembly> assemblies = new LinkedHashMap<>();
  private final ObjectLinkedOpenHashSet<ReportId> delayedIds = new ObjectLinkedOpenHashSet<>();

  Assemblies(ReceiptIndex receipts, ConflictLimiter limiter, BatchSchedule schedule) {
    this.receipts = receipts;
    this.limiter = limiter;
    this.schedule = schedule;
  }

  synchronized @Nullable Assembly findAssembly(ReportId reportId) {
    return assemblies.get(reportId);
  }

  /** Returns the chunks held of each incomplete report, oldest report first. */
  synchronized List<Offer> listPartials() {
    List<Offer> partials = new ArrayList<>();
    for (Assembly assembly : assemblies.values()) {
      if (assembly.state == Assembly.State.INCOMPLETE && !assembly.partialChunks.isEmpty()) {
        ReportSummary report = assembly.manifest.getSummary();
        RangeSet chunks = assembly.partialChunks.limitRanges(MeetingLimits.MAX_CHUNK_RANGES);
        partials.add(new Offer(report.id(), report.sizeBytes(), report.kind(), 0, chunks));
      }
    }
    return partials;
  }

  /** If the server has all of the report, arranges for its receipt to reach {@code visit}. */
  synchronized boolean subscribeIfComplete(Visit visit, ReportId reportId) {
    BatchId batchId = receipts.findBatch(reportId);
    if (batchId != null) {
      visit.deliverBatch(batchId);
      return true;
    }
    Assembly assembly = assemblies.get(reportId);
    if (assembly == null || assembly.state == Assembly.State.INCOMPLETE) {
      return false;
    }
    if (assembly.waitingVisits.add(visit)) {
      visit.unsignedCount++;
      visit.savingCount += assembly.state == Assembly.State.SAVING ? 1 : 0;
      if (!visit.isUploading) {
        visit.isUploading = true;
        schedule.addUploadingVisits(1);
      }
    }
    return true;
  }

  /** Returns whether the limit refused this report before and would refuse it again. */
  synchronized boolean isStillDelayed(Visit visit, ReportId reportId) {
    return delayedIds.contains(reportId) && limiter.findOpenAccount(visit.linkKey) == null;
  }

  /** Returns null if the report is complete already, or conflicts and must wait. */
  synchronized @Nullable Admission admitTransfer(
      Visit visit, VerifiedManifest manifest, long transferBytes) {
    ReportSummary report = manifest.getSummary();
    if (subscribeIfComplete(visit, report.id())) {
      return null;
    }
    Assembly assembly = assemblies.get(report.id());
    boolean isConflicting =
        assembly != null ? assembly.isConflicting : tokens.detectConflict(manifest);
    ByteString account = isConflicting ? limiter.findOpenAccount(visit.linkKey) : null;
    if (isConflicting && account == null) {
      delayedIds.add(report.id());
      if (delayedIds.size() > MAX_DELAYED_REPORTS) {
        delayedIds.removeFirst();
      }
      return null;
    }
    if (account != null) {
      long overheadBytes = assembly == null ? report.priceBytes() - report.sizeBytes() : 0;
      limiter.addOwnCharge(
          new ConflictCharge(account, transferBytes + overheadBytes, assembly == null ? 1 : 0));
    }
    assembly = assembly != null ? assembly : createAssembly(manifest, isConflicting);
    assembly.transferCount++;
    return new Admission(assembly, account);
  }

  private Assembly createAssembly(VerifiedManifest manifest, boolean isConflicting) {
    Assembly assembly = new Assembly(manifest, isConflicting);
    assemblies.put(assembly.getReportId(), assembly);
    tokens.addAssembly(manifest.getSummary());
    return assembly;
  }

  synchronized void endTransfer(Admission admission, long unsentBytes) {
    if (admission.account() != null && unsentBytes > 0) {
      limiter.addOwnCharge(new ConflictCharge(admission.account(), -unsentBytes, 0));
    }
    admission.assembly().transferCount--;
    removeIfEmpty(admission.assembly());
  }

  /** A manifest with no chunks behind it leaves nothing in memory and claims no token. */
  private void removeIfEmpty(Assembly assembly) {
    if (assembly.transferCount == 0
        && assembly.state == Assembly.State.INCOMPLETE
        && assembly.partialChunks.isEmpty()
        && assemblies.remove(assembly.getReportId(), assembly)) {
      tokens.removeAssembly(assembly.manifest.getSummary());
    }
  }

  /** Records durable chunks of a partial. Returns null if the report has its receipt. */
  synchronized @Nullable Assembly addPartialChunks(VerifiedManifest manifest, RangeSet chunks) {
    ReportId reportId = manifest.getSummary().id();
    if (receipts.findBatch(reportId) != null) {
      return null;
    }
    Assembly assembly = assemblies.get(reportId);
    if (assembly == null) {
      assembly = createAssembly(manifest, tokens.detectConflict(manifest));
    }
    assembly.partialChunks = assembly.partialChunks.union(chunks);
    return assembly;
  }

  /** Returns whether the caller is the one to store the report. */
  synchronized boolean beginSave(Assembly assembly, @Nullable Visit visit) {
    boolean isFirst =
        assembly.state == Assembly.State.INCOMPLETE
            && assemblies.get(assembly.getReportId()) == assembly;
    if (isFirst) {
      assembly.state = Assembly.State.SAVING;
    }
    if (visit != null) {
      subscribeIfComplete(visit, assembly.getReportId());
    }
    return isFirst;
  }

  synchronized void finishSave(Assembly assembly) {
    if (assembly.state == Assembly.State.SAVING) {
      schedule.addReport(assembly);
      if (assembly.waitingVisits.isEmpty()) {
        schedule.requestFlush();
      }
      leaveSavingState(assembly, Assembly.State.STORED);
    }
  }

  /** Makes the report incomplete again. Returns the visits that no longer wait for it. */
  synchronized List<Visit> abortSave(Assembly assembly, boolean isPartialLost) {
    List<Visit> visits = new ArrayList<>(assembly.waitingVisits);
    if (assembly.state == Assembly.State.SAVING) {
      leaveSavingState(assembly, Assembly.State.INCOMPLETE);
      assembly.waitingVisits.clear();
      assembly.partialChunks = isPartialLost ? RangeSet.EMPTY : assembly.partialChunks;
      removeIfEmpty(assembly);
    }
    return visits;
  }

  private void leaveSavingState(Assembly assembly, Assembly.State newState) {
    assembly.state = newState;
    for (Visit visit : assembly.waitingVisits) {
      visit.savingCount--;
      flushIfDrained(visit);
    }
  }

  /** Notes that {@code visit} will complete no more reports. */
  synchronized void markIdle(Visit visit) {
    visit.isDrained = true;
    if (visit.isUploading) {
      visit.isUploading = false;
      schedule.addUploadingVisits(-1);
    }
    flushIfDrained(visit);
  }

  private void flushIfDrained(Visit visit) {
    if (visit.isDrained && visit.savingCount == 0 && visit.unsignedCount > 0) {
      if (visit.fetchScheduler.hasQueuedSlots()) {
        schedule.requestDelayedFlush();
      } else {
        schedule.requestFlush();
      }
    }
  }

  synchronized void requestFlush() {
    schedule.requestFlush();
  }

  synchronized boolean isBatchDue() {
    return schedule.isDue() || tokens.hasFullBatchOfTags();
  }

  synchronized @Nullable Draft pollDraft() {
    return isBatchDue()
        ? new Draft(
            schedule.drainReportsForBatch(), tokens.drainTagsForBatch(), limiter.drainOwnCharges())
        : null;
  }

  /** Returns the visits that wait for the receipt of a stored report. */
  synchronized Set<Visit> listVisitsAwaitingBatch() {
    Set<Visit> visits = new LinkedHashSet<>();
    for (Assembly assembly : assemblies.values()) {
      if (assembly.state == Assembly.State.STORED) {
        visits.addAll(assembly.waitingVisits);
      }
    }
    return visits;
  }

  synchronized void addStoredCharges(List<ConflictCharge> charges, long ageMillis) {
    charges.forEach(charge -> limiter.addStoredCharge(charge, ageMillis));
  }

  /** Indexes a durable batch and gives it to the waiting visits. Returns the ended assemblies. */
  synchronized List<Assembly> addRecord(BatchRecord record, boolean appliesCharges) {
    List<Assembly> ended = new ArrayList<>();
    if (!receipts.addStoredBatch(record.batch())) {
      return ended;
    }
    tokens.addRecord(record);
    if (appliesCharges) {
      record.charges().forEach(limiter::applyCharge);
    }
    for (ReportSummary report : record.reports()) {
      Assembly assembly = assemblies.remove(report.id());
      if (assembly != null) {
        tokens.removeAssembly(report);
        if (assembly.state == Assembly.State.SAVING) {
          leaveSavingState(assembly, Assembly.State.STORED);
        }
        assembly.state = Assembly.State.STORED;
        for (Visit visit : assembly.waitingVisits) {
          visit.deliverBatch(record.batch().getId());
          visit.unsignedCount--;
        }
        ended.add(assembly);
      }
    }
    return ended;
  }
}
