package halyard.fix.orders;

import halyard.events.EventReader;
import halyard.fix.reports.Outcomes;
import halyard.fix.wire.Draft;
import halyard.fix.wire.Tag;
import halyard.gateway.directory.UnknownName;
import halyard.orders.Action;
import halyard.orders.Outcome;
import halyard.orders.Result;
import org.jspecify.annotations.Nullable;

/** One instrument's part of a MassQuote or QuoteCancel, and what has become of it. */
final class QuoteEntry {
    // Values of QuoteEntryRejectReason. Its 1 to 3 are as in OrdRejReason, and stock dictionaries have none for
    // "other".

    static final int WRONG_SPREAD = 7;
    static final int WRONG_PRICE = 8;

    final String setId;
    final String id;
    final String symbol;
    final Action action = new Action();

    /** If it has one, it is not sent on. */
    @Nullable
    UnknownName unknownSymbol;

    private boolean isAnswered;
    private boolean hasQuoted;
    private boolean isRefused;
    private int reason;
    private String text = "";
    private @Nullable String retryCause;
    private int retryAfterMs;
    private @Nullable Outcome bid;
    private @Nullable Outcome offer;
    private int epoch;
    private long sequence;

    QuoteEntry(String setId, String id, String symbol) {
        this.setId = setId;
        this.id = id;
        this.symbol = symbol;
    }

    boolean isAnswered() {
        return isAnswered;
    }

    boolean isAccepted() {
        return offer != null && !isRefused;
    }

    boolean asksToQuote() {
        return hasASide(action);
    }

    /** Whether what was sequenced under its ID had a side. */
    boolean hasQuoted() {
        return hasQuoted;
    }

    void onBid(EventReader event) {
        hasQuoted = hasASide(event.action);
        isRefused = isRefusal(event.result);
        bid = event.result.outcome;
        epoch = event.epoch;
        sequence = event.result.sequence;
    }

    void onOffer(Result result) {
        offer = result.outcome;
        isAnswered = true;
        isRefused |= isRefusal(result);
        if (isRefused) {
            reason = Outcomes.rejectReason(result.outcome);
        }
    }

    void onInvalid(int why, String problem) {
        isAnswered = true;
        reason = why;
        text = problem;
    }

    void onSetback(String cause, int afterMs) {
        isAnswered = true;
        reason = Invalid.OTHER;
        retryCause = cause;
        retryAfterMs = afterMs;
    }

    void write(Draft out) {
        out.put(Tag.QUOTE_ENTRY_ID, id).put(Tag.SYMBOL, symbol);
        if (reason != 0 && reason != Invalid.OTHER) {
            out.put(Tag.QUOTE_ENTRY_REJECT_REASON, reason);
        }
        if (bid != null && offer != null) {
            out.put(Tag.EPOCH, epoch)
                    .put(Tag.SEQUENCE, sequence)
                    .put(Tag.BID_OUTCOME, bid.name())
                    .put(Tag.OFFER_OUTCOME, offer.name());
        } else if (retryCause != null) {
            out.put(Tag.RETRY_CAUSE, retryCause).put(Tag.RETRY_AFTER_MS, retryAfterMs);
        } else {
            out.put(Tag.ENTRY_TEXT, text);
        }
    }

    private static boolean hasASide(Action quote) {
        return quote.quantity > 0 || quote.terms().offerQuantity > 0;
    }

    /** Before level 7, a quote with a reserved ID left the standing sides open. */
    private static boolean isRefusal(Result side) {
        return side.outcome.isRefusal() || (side.outcome == Outcome.CANCELLED_ON_ARRIVAL && side.openQuantity > 0);
    }
}
