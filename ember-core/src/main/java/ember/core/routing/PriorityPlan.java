package ember.core.routing;

import ember.core.meeting.Offer;
import ember.core.network.ReportKind;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The receiving half of {@link PriorityPolicy}. It fetches previews, then requested reports, then
 * urgent ones, and passes whatever their budgets refuse to the plan for normal reports.
 */
final class PriorityPlan implements FetchPlan {
  /** Bounds the pages that a peer can make a phone request before it fetches a full report. */
  private static final int MAX_PREVIEW_OFFERS = 2_048;

  /** After this many offers without one of a class, the sender has no more of that class. */
  private static final int MAX_OFFER_GAP =
      PriorityRanking.LEADING_NORMAL_COUNT + PriorityRanking.NORMAL_INTERVAL;

  private final BufferView buffer;
  private final PriorityBudget budget;
  private final FetchPlan normalPlan;
  private final BooleanSupplier isLinkSlow;
  private final boolean prefersUrgent;
  private final Deque<Candidate> previews = new ArrayDeque<>();
  private final Deque<Candidate> fullReports = new ArrayDeque<>();
  private boolean hasMoreOffers;
  private int offerCount;
  private int lastPreviewCount;
  private int lastFullReportCount;
  private int lastPreviewLevel = PriorityLevel.TOP;

  PriorityPlan(
      BufferView buffer,
      PriorityBudget budget,
      FetchPlan normalPlan,
      BooleanSupplier isLinkSlow,
      boolean prefersUrgent) {
    this.buffer = buffer;
    this.budget = budget;
    this.normalPlan = normalPlan;
    this.isLinkSlow = isLinkSlow;
    this.prefersUrgent = prefersUrgent;
  }

  @Override
  public void addOffer(Offer offer, @Nullable Candidate candidate) {
    offerCount++;
    boolean isPreview = offer.kind() == ReportKind.PREVIEW;
    if (isPreview) {
      lastPreviewCount = offerCount;
      lastPreviewLevel = PriorityLevel.getHintLevel(offer.hint());
    } else {
      lastFullReportCount = offerCount;
    }
    if (candidate != null) {
      (isPreview ? previews : fullReports).add(candidate);
    }
  }

  @Override
  public void endPage(boolean hasMore) {
    hasMoreOffers = hasMore;
  }

  @Override
  public @Nullable Candidate pollCandidate() {
    Candidate candidate = pollPreview();
    // A full report may outlast the link, so it waits for the pages of previews.
    if (candidate != null || (hasMoreOffers && needsPageBeforeFetch())) {
      return candidate;
    }
    candidate = pollPriorityReport();
    return candidate != null ? candidate : pollNormalReport();
  }

  private @Nullable Candidate pollPreview() {
    while (!previews.isEmpty()) {
      Candidate candidate = previews.removeFirst();
      int level = budget.findPreviewLevel(PriorityLevel.getHintLevel(candidate.offer().hint()));
      if (level >= 0) {
        budget.spendPreview(level);
        return withHint(candidate, PriorityLevel.encodeHint(level, 0));
      }
      if (budget.findPreviewLevel(lastPreviewLevel) < 0) {
        previews.clear();
      }
    }
    return null;
  }

  private @Nullable Candidate pollPriorityReport() {
    Candidate requested = pollRequestedReport();
    if (requested != null) {
      return requested;
    }
    while (!fullReports.isEmpty()) {
      Candidate candidate = fullReports.removeFirst();
      Offer offer = candidate.offer();
      int level = PriorityLevel.getHintLevel(offer.hint());
      if (offer.kind() == ReportKind.URGENT
          && prefersUrgent
          && level > 0
          && !isLinkSlow.getAsBoolean()
          && budget.trySpendUrgent(candidate)) {
        return withHint(candidate, PriorityLevel.encodeHint(level, 0));
      }
      Candidate normal = withHint(candidate, PriorityLevel.getNormalHint(offer.hint()));
      normalPlan.addOffer(normal.offer(), normal);
    }
    return null;
  }

  /** The sender may not have the request list yet, so a requested report can be at any position. */
  private @Nullable Candidate pollRequestedReport() {
    for (Iterator<Candidate> iterator = fullReports.iterator(); iterator.hasNext(); ) {
      Candidate candidate = iterator.next();
      int level = PriorityLevel.getHintLevel(candidate.offer().hint());
      if (buffer.isRequested(candidate.offer().reportId())
          && (level > 0 || isCourier())
          && !isLinkSlow.getAsBoolean()
          && budget.trySpendRequested(candidate)) {
        iterator.remove();
        return withHint(candidate, PriorityLevel.encodeHint(Math.max(1, level), 0));
      }
    }
    return null;
  }

  private @Nullable Candidate pollNormalReport() {
    Candidate candidate = normalPlan.pollCandidate();
    while (candidate != null && candidate.requiredBytes() > budget.getNormalRoomBytes()) {
      candidate = normalPlan.pollCandidate();
    }
    return candidate;
  }

  private static Candidate withHint(Candidate candidate, int hint) {
    Offer offer = candidate.offer();
    return hint == offer.hint()
        ? candidate
        : new Candidate(
            candidate.offerIndex(),
            new Offer(offer.reportId(), offer.sizeBytes(), offer.kind(), hint, offer.chunks()),
            candidate.partial(),
            candidate.missingChunks(),
            candidate.requiredBytes());
  }

  private boolean needsPageBeforeFetch() {
    return needsMorePreviews() || offerCount < normalPlan.getMinOfferCount();
  }

  private boolean needsMorePreviews() {
    return offerCount < MAX_PREVIEW_OFFERS
        && offerCount - lastPreviewCount <= MAX_OFFER_GAP
        && budget.findPreviewLevel(lastPreviewLevel) >= (isCourier() ? 0 : 1);
  }

  @Override
  public boolean needsMoreOffers() {
    return needsPageBeforeFetch()
        || (offerCount - lastFullReportCount <= PriorityRanking.NORMAL_INTERVAL
            && normalPlan.needsMoreOffers());
  }

  @Override
  public List<Candidate> getRemainingCandidates() {
    return normalPlan.getRemainingCandidates();
  }

  private boolean isCourier() {
    return buffer.getRole() == PhoneRole.COURIER;
  }
}
