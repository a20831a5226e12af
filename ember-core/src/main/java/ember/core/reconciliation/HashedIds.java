package ember.core.reconciliation;

import ember.core.report.ReportId;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Report IDs with their elements under one key, so that no ID is hashed twice. */
public final class HashedIds {
  private final List<ReportId> reportIds;
  private final long[] elements;

  public HashedIds(List<ReportId> reportIds, long key) {
    this.reportIds = reportIds;
    this.elements = new ElementHasher(key).computeElements(reportIds);
  }

  public long[] getElements() {
    return elements;
  }

  /** Returns the IDs whose {@link ElementHasher#getShortHash} is among {@code shortHashes}. */
  public Set<ReportId> selectIds(IntSet shortHashes) {
    Set<ReportId> selected = new HashSet<>();
    for (int i = 0; i < elements.length; i++) {
      if (shortHashes.contains(ElementHasher.getShortHash(elements[i]))) {
        selected.add(reportIds.get(i));
      }
    }
    return selected;
  }
}
