package ember.simulator.attack;

import ember.core.buffer.ReceiptStore;
import ember.core.buffer.ReportStore;
import ember.core.crypto.Signer;
import ember.core.network.NetworkProfile;
import ember.core.receipt.ReceiptVerifier;
import ember.core.report.ManifestVerifier;

/**
 * What a runner supplies to one hostile phone.
 *
 * @param reportStore the phone's own store, for the honest reports that it replays
 * @param receiptStore the phone's own store, which tells it what junk is still worth offering
 * @param policyName the routing policy of the honest phones, whose source code the attacker knows
 * @param hasSlowLinks the result of {@link LinkSurvey#hasSlowLinks}
 */
public record HostileEnvironment(
    NetworkProfile profile,
    Signer signer,
    ManifestVerifier manifestVerifier,
    ReceiptVerifier receiptVerifier,
    JunkPool pool,
    ReportStore reportStore,
    ReceiptStore receiptStore,
    String policyName,
    boolean hasSlowLinks) {}
