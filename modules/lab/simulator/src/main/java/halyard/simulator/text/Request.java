package halyard.simulator.text;

import halyard.orders.Action;
import halyard.orders.OrderTerms;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** One attempt of a text client, and its answer. No two accounts or instruments share an ID, so an ID needs no scope. */
final class Request {
    /** What is wrong with it on purpose. */
    enum Flaw {
        NONE,
        OFF_THE_LOT,
        UNKNOWN_FIELD
    }

    enum Answer {
        NONE,
        /** An ack which says that this attempt was the first use of its ID. */
        ORIGINAL,
        REPEAT,
        /** An ack that says neither. */
        ACKED,
        REJECTED,
        INVALID,
        IN_DOUBT
    }

    /** Its {@code refId} is any ID of the order's chain. */
    final Action action;

    final String id;
    final String namedId;
    final Flaw flaw;
    final boolean isResubmission;
    final Connection connection;
    final long sentNs;
    /** How far any client had heard its shard get. */
    final long heardThrough;

    /** Its place among all that the run has sent. */
    int number;
    /** A FIX message that was sent again under its old number. It must never be sequenced. */
    boolean isCopy;
    /** A FIX OrderStatusRequest. Its action has only an ID of its own, and that which it names. */
    boolean isQuestion;
    /** Whether its gateway has run, and its connection has been clear, ever since it was sent. */
    boolean isTimed;
    /** Its gateway remembers what it named, and can tell what came before. */
    boolean isOrdered;

    @Nullable
    FixMessage statusReport;

    Answer answer = Answer.NONE;
    /** Its answer said that its chain is ambiguous. */
    boolean isCalledAmbiguous;

    /** How far its shard's history had got when its gateway read its last byte, or 0 if that never happened. */
    long historyWhenRead;

    long answeredNs = Long.MAX_VALUE;

    Request(Action action, Flaw flaw, boolean isResubmission, Connection connection, long sentNs) {
        this.action = action;
        this.flaw = flaw;
        this.isResubmission = isResubmission;
        this.connection = connection;
        this.sentNs = sentNs;
        heardThrough = connection.venue.heardThrough(connection.venue.shardOf(action.instrument));
        id = action.clientId.toString();
        namedId = action.refId.toString();
    }

    String quantityText() {
        return action.quantity + (flaw == Flaw.OFF_THE_LOT ? ".5" : "");
    }

    /** Whether its sender was told that it was not sequenced and never will be. */
    boolean hasFailed() {
        return answer == Answer.REJECTED || answer == Answer.INVALID;
    }

    /** Whether one is a resend of the other, if they have one ID. */
    boolean isSameAs(Request other) {
        return action.hasRef()
                ? namedId.equals(other.namedId)
                : !other.action.hasRef()
                        && flaw == Flaw.NONE
                        && other.flaw == Flaw.NONE
                        && action.side == other.action.side
                        && action.timeInForce == other.action.timeInForce
                        && action.price == other.action.price
                        && action.quantity == other.action.quantity
                        && termsOf(action).equals(termsOf(other.action));
    }

    private static List<Object> termsOf(Action order) {
        OrderTerms terms = order.terms();
        return List.of(terms.stopPrice, terms.peak, terms.expiresMicros, terms.selfTrade);
    }

    /** Whether, going by its session and terms, it could be what the journal has under its ID. */
    boolean couldBe(Sequenced entry) {
        Action other = entry.action();
        return flaw == Flaw.NONE
                && !isCopy
                && connection.session == entry.session()
                && action.kind == other.kind
                && (action.hasRef() || action.side == other.side)
                && (!action.hasPrice() || action.price == other.price)
                && (!action.hasQuantity() || action.quantity == other.quantity);
    }

    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                "[%s %s%s, sent at %.6f s by %s: %s]",
                isQuestion ? "STATUS" : action.kind,
                id,
                action.hasRef() ? " of " + namedId : "",
                sentNs / 1e9,
                connection,
                answer);
    }
}
