package ember.core.reconciliation;

import ember.core.report.ReportId;
import java.util.List;

/** The reports that a node holds completely. */
public interface ReportIdSet {
  /** The set of a node that takes no part in reconciliation. */
  ReportIdSet EMPTY =
      new ReportIdSet() {
        @Override
        public int estimateSize() {
          return 0;
        }

        @Override
        public boolean contains(ReportId reportId) {
          return false;
        }

        @Override
        public List<ReportId> listIds() {
          return List.of();
        }

        @Override
        public long generateKey() {
          throw new IllegalStateException("an empty set starts no reconciliation");
        }
      };

  /** Returns about the number of members, in constant time. */
  int estimateSize();

  boolean contains(ReportId reportId);

  /** Returns a snapshot of the members, in any order. */
  List<ReportId> listIds();

  /** Returns a fresh hash key that no author of a report could have predicted. */
  long generateKey();
}
