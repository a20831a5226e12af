package ember.archive.index;

/** The kinds of report that a search returns. */
public enum ReportSelection {
  ALL,
  ORIGINALS,
  PREVIEWS
}
