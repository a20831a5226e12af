package ember.simulator.runner;

import ember.simulator.result.BufferComposition;
import java.util.Map;

/**
 * Splits what couriers could have carried into what was saved and four kinds of loss. Junk and
 * duplicates count only as far as a trip fell short, since a hostile meeting can add to a courier's
 * cargo without taking anything from the bound.
 */
final class LossAccount {
  private long tripBytes;
  private long evidenceBytes;
  private long duplicateBytes;
  private long junkBytes;

  /** {@code limitBytes} is the trip's term of the courier cut. */
  void addTrip(long limitBytes, BufferComposition cargo) {
    // A partial that stays on the courier is cargo on every trip, and can exceed a slow trip's
    // term.
    long tripEvidenceBytes = Math.min(limitBytes, cargo.evidenceBytes());
    long shortfallBytes = limitBytes - tripEvidenceBytes;
    long lostToDuplicatesBytes = Math.min(shortfallBytes, cargo.duplicateBytes());
    tripBytes += limitBytes;
    evidenceBytes += tripEvidenceBytes;
    duplicateBytes += lostToDuplicatesBytes;
    junkBytes += Math.min(shortfallBytes - lostToDuplicatesBytes, cargo.junkBytes());
  }

  /** The four losses and {@code savedBytes} sum to {@code courier_trip_bytes}. */
  Map<String, Long> getExtraKeys(long savedBytes) {
    return Map.of(
        "courier_trip_bytes", tripBytes,
        "loss_junk_bytes", junkBytes,
        "loss_duplicate_bytes", duplicateBytes,
        "loss_unfinished_bytes", evidenceBytes - savedBytes,
        "loss_unused_bytes", tripBytes - evidenceBytes - duplicateBytes - junkBytes);
  }
}
