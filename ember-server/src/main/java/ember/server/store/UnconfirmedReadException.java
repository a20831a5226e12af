package ember.server.store;

import java.io.IOException;

/** The reachable nodes answered, but an unreachable one may hold a write that they lack. */
public final class UnconfirmedReadException extends IOException {
  private static final long serialVersionUID = 1;

  public UnconfirmedReadException(String message) {
    super(message);
  }
}
