package ember.core.buffer;

import ember.core.network.ReportKind;
import ember.core.report.ReportId;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A buffer's entries by ID. A meeting makes several passes over up to 100,000 of them, so each view
 * is laid out for few cache misses, and for misses that do not depend on each other.
 */
final class EntryIndex {
  private final Map<ReportId, BufferEntry> entries = new Object2ObjectOpenHashMap<>();
  private final Set<ReportId> incompleteIds = new ObjectOpenHashSet<>(0);

  /** In order of arrival. Removed entries stay until {@link #compactFullReports}. */
  private final List<BufferEntry> fullReports = new ArrayList<>();

  private int removedFullReportCount;

  /** Most lookups are of receipted or offered reports that are not held. It keeps removed IDs. */
  private IdFilter filter = new IdFilter(0);

  @Nullable BufferEntry findEntry(ReportId reportId) {
    return filter.mayContain(reportId) ? entries.get(reportId) : null;
  }

  Collection<BufferEntry> getEntries() {
    return entries.values();
  }

  void addEntry(BufferEntry entry) {
    if (entries.put(entry.getId(), entry) != null) {
      throw new IllegalStateException("report " + entry.getId() + " is already in the buffer");
    }
    if (filter.isFull()) {
      filter = new IdFilter(2 * entries.size());
      entries.keySet().forEach(filter::addId);
    } else {
      filter.addId(entry.getId());
    }
    if (isFullReport(entry)) {
      fullReports.add(entry);
    }
    if (!entry.isComplete()) {
      incompleteIds.add(entry.getId());
    }
  }

  void removeEntry(BufferEntry entry) {
    entries.remove(entry.getId());
    incompleteIds.remove(entry.getId());
    entry.isRemoved = true;
    if (isFullReport(entry) && ++removedFullReportCount > fullReports.size() / 2) {
      compactFullReports();
    }
  }

  /** Must follow each change of {@link BufferEntry#isComplete}. */
  void updateCompleteness(BufferEntry entry) {
    if (entry.isComplete()) {
      incompleteIds.remove(entry.getId());
    } else {
      incompleteIds.add(entry.getId());
    }
  }

  /** Returns the entries that are not previews. The list is valid until the next change. */
  List<BufferEntry> getFullReports() {
    if (removedFullReportCount > 0) {
      compactFullReports();
    }
    return fullReports;
  }

  /** Returns a new list, and reads no entry. */
  List<ReportId> listCompleteIds() {
    List<ReportId> ids = new ArrayList<>(entries.keySet());
    if (!incompleteIds.isEmpty()) {
      ids.removeAll(incompleteIds);
    }
    return ids;
  }

  private void compactFullReports() {
    fullReports.removeIf(BufferEntry::isDeleted);
    removedFullReportCount = 0;
  }

  private static boolean isFullReport(BufferEntry entry) {
    return entry.summary.kind() != ReportKind.PREVIEW;
  }
}
