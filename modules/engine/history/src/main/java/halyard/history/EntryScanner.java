package halyard.history;

import halyard.events.EventBlock;
import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.Cut;
import halyard.orders.Fill;
import halyard.orders.MarketControl;
import halyard.orders.OpenOrder;
import halyard.orders.OrderDetails;
import halyard.orders.OrderTerms;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.orders.RiskReceipt;
import halyard.orders.Side;
import halyard.orders.Trail;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Turns blocks, in order, into index entries. */
final class EntryScanner {
    /** No event of under eight bytes makes an entry, and none of under sixteen makes two. */
    static final int MAX_ENTRIES = EventBlock.MAX_LENGTH / 8;

    /** Hears of each ID that an action has or reserves. */
    interface IdListener {
        void onId(int account, ClientId id);
    }

    final long[] hashes = new long[MAX_ENTRIES];
    final long[] places = new long[MAX_ENTRIES];
    int count;

    /** Of the present block. See {@link EventBlock#indexesUntradedEndings}. */
    boolean takesUntradedEndings;

    private final IdHasher hasher;
    private final @Nullable IdListener listener;
    private final EventReader events = new EventReader();

    EntryScanner(IdHasher hasher, @Nullable IdListener listener) {
        this.hasher = hasher;
        this.listener = listener;
    }

    /** The instrument of the latest action, or 0. A block that continues its group needs it. */
    int instrument() {
        return events.action.instrument;
    }

    void resume(int instrument) {
        events.action.instrument = instrument;
    }

    /** Replaces the entries with those of one block. */
    void scan(DirectBuffer buffer, int block, long blockOffset) {
        count = 0;
        takesUntradedEndings = EventBlock.indexesUntradedEndings(buffer, block);
        events.wrapBlock(buffer, block);
        while (true) {
            long place = Place.of(blockOffset, events.offset() - block, 0);
            if (events.skimForId()) {
                add(events.action.account, events.action.clientId, place, Place.ACTION);
            } else if (!events.next()) {
                return;
            } else if (events.kind == EventKind.ACTION) {
                addAction(events.action, events.result, place);
            } else if (events.kind == EventKind.FILL) {
                addFill(events.fill, place);
            } else if (events.kind == EventKind.CUT) {
                addCut(events.cut, place);
            } else if (events.kind == EventKind.BUST) {
                addBust(events.bust(), place);
            } else if (events.endedMassCancel() != null
                    || (events.kind == EventKind.CONTROL && events.control instanceof RiskReceipt)) {
                add(events.action.account, events.action.clientId, place, Place.ACTION);
            }
        }
    }

    void addFill(Fill fill, long place) {
        if (fill.makerOpenQuantity == 0) {
            add(fill.makerAccount, fill.makerId, place, Place.ENDING);
        }
    }

    void addCut(Cut cut, long place) {
        OpenOrder order = cut.order;
        if (order.openQuantity == 0 && needsEnding(order.filledQuantity, wasAmended(order.trail, order.details))) {
            add(order.account, order.clientId, place, Place.ENDING);
        }
    }

    void addBust(MarketControl.Bust trade, long place) {
        resume(trade.instrument());
        add(trade.buyer().account(), trade.buyer().id(), place, Place.BUST);
        add(trade.seller().account(), trade.seller().id(), place, Place.BUST);
    }

    void addAction(Action action, Result result, long place) {
        resume(action.instrument);
        boolean isOffer = action.isQuote() && result.side == Side.SELL;
        if (!action.isByVenue() && !isOffer) {
            add(action.account, action.clientId, place, Place.ACTION);
        }
        if (result.outcome == Outcome.RESERVED) {
            add(action.account, action.refId, place, Place.RESERVATION);
        } else if (result.openQuantity == 0
                && (action.hasRef() || action.isQuote())
                && needsEnding(result.filledQuantity, hasMoreToTell(action, result))) {
            add(action.account, action.hasRef() ? action.refId : action.clientId, place, Place.ENDING);
        }
    }

    /** The end of any other order follows from its first ack. */
    private boolean needsEnding(long filledQuantity, boolean hasMoreToTell) {
        return filledQuantity > 0 || (takesUntradedEndings && hasMoreToTell);
    }

    private static boolean hasMoreToTell(Action action, Result ended) {
        boolean mayHaveExpired = action.isByVenue() && ended.details.terms.expiresMicros != OrderTerms.NEVER;
        boolean endsAsItIsReplaced = action.hasRef()
                && (ended.outcome == Outcome.CANCELLED_SELF_TRADE
                        || (ended.outcome == Outcome.CANCELLED_UNFILLED && !action.isByVenue()));
        return mayHaveExpired || wasAmended(ended.trail, ended.details) || endsAsItIsReplaced;
    }

    private static boolean wasAmended(Trail trail, OrderDetails details) {
        return !trail.latestId.isEmpty() && !details.terms.quote;
    }

    private void add(int account, ClientId id, long place, int kind) {
        hashes[count] = hasher.hash(account, instrument(), id);
        places[count++] = place | kind;
        if (listener != null && kind < Place.ENDING) {
            listener.onId(account, id);
        }
    }
}
