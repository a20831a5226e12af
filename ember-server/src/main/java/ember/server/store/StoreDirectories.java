package ember.server.store;

/** The directories whose objects a copy or an inventory of the store must treat specially. */
public final class StoreDirectories {
  /** Each object lists reports, which must be stored before it. */
  public static final String RECEIPTS = "receipts";

  /** The only directory whose objects are deleted, each when its report is saved. */
  public static final String PARTIALS = "partials";

  public static final String SUSPENSIONS = "suspensions";
  public static final String VISITS = "visits";

  private StoreDirectories() {}

  static boolean isPartialKey(String key) {
    return key.startsWith(PARTIALS + "/");
  }

  /** Returns whether the content of an object in {@code directory} can change. */
  static boolean isMutable(String directory) {
    return directory.equals(SUSPENSIONS) || directory.equals(VISITS);
  }
}
