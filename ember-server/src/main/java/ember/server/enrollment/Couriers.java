package ember.server.enrollment;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import ember.core.ingest.CourierRegistry;
import ember.server.store.DamagedObjectException;
import ember.server.store.StoreProto;
import ember.server.store.UnconfirmedReadException;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A server's cache of the couriers that are neither revoked nor suspended. Thread-safe. */
public final class Couriers implements CourierRegistry {
  private static final Logger LOGGER = LoggerFactory.getLogger(Couriers.class);

  private record Courier(String invitationId, long bufferBytes) {}

  private final Membership membership;
  private final Map<String, StoreProto.Enrollment> enrollments = new HashMap<>();
  private final Set<ByteString> unrecordedKeys = ConcurrentHashMap.newKeySet();
  private volatile Map<ByteString, Courier> byLinkKey = Map.of();
  private boolean isUnconfirmed;

  public Couriers(Membership membership) {
    this.membership = membership;
  }

  /**
   * Reads the enrollments and revocations that any process has stored. While a revocation could be
   * missed, every courier uploads as an ordinary phone.
   */
  public synchronized void updateCache() throws IOException {
    try {
      byLinkKey = readCouriers();
      isUnconfirmed = false;
    } catch (UnconfirmedReadException e) {
      byLinkKey = Map.of();
      if (!isUnconfirmed) {
        LOGGER.error("couriers upload as ordinary phones because {}", e.getMessage());
      }
      isUnconfirmed = true;
    }
  }

  private Map<ByteString, Courier> readCouriers() throws IOException {
    Set<String> courierIds = membership.getEnrollments().listCourierIds();
    Set<String> blockedIds = membership.listBlockedStates().keySet();
    Map<ByteString, Courier> couriers = new HashMap<>();
    for (String id : courierIds) {
      if (!enrollments.containsKey(id)) {
        enrollments.put(id, readEnrollment(id));
      }
      StoreProto.Enrollment enrollment = requireNonNull(enrollments.get(id));
      if (!enrollment.getLinkKey().isEmpty()) {
        long bufferBytes = blockedIds.contains(id) ? 0 : enrollment.getBufferBytes();
        couriers.put(enrollment.getLinkKey(), new Courier(id, bufferBytes));
      }
    }
    return couriers;
  }

  /** A damaged record costs its courier the larger allowance, and must not stop every upload. */
  private StoreProto.Enrollment readEnrollment(String invitationId) throws IOException {
    try {
      return membership.getEnrollments().readCourier(invitationId);
    } catch (DamagedObjectException e) {
      LOGGER.error(e.getMessage());
      return StoreProto.Enrollment.getDefaultInstance();
    }
  }

  @Override
  public long getCourierBufferBytes(ByteString linkKey) {
    Courier courier = byLinkKey.get(linkKey);
    return courier == null ? 0 : courier.bufferBytes();
  }

  /**
   * Returns whether {@link #recordVisit} must be called: the phone is a courier, revoked or not,
   * and has no call outstanding. Other phones leave no record.
   */
  public boolean queueVisit(ByteString linkKey) {
    return byLinkKey.containsKey(linkKey) && unrecordedKeys.add(linkKey);
  }

  public void recordVisit(ByteString linkKey) throws IOException {
    unrecordedKeys.remove(linkKey);
    Courier courier = byLinkKey.get(linkKey);
    if (courier != null) {
      membership.recordVisit(courier.invitationId());
    }
  }
}
