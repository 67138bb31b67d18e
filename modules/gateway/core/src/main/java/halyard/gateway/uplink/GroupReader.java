package halyard.gateway.uplink;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.Fill;
import halyard.orders.MarketControl;
import halyard.orders.Result;
import halyard.orders.SelfTradeMode;
import halyard.orders.Side;
import halyard.orders.StatusChange;
import halyard.orders.StepKind;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Reads events, and keeps the running totals that the fills of a step need. */
public final class GroupReader {
    /** All that a reader must know to go on in the middle of a group. */
    public static final class Progress {
        private final Action action = new Action();
        private final UnsafeBuffer result = new UnsafeBuffer(new byte[Result.MAX_ENCODED_LENGTH]);
        private final StepKind stepKind;
        private final int fillsRead;
        private final long takerOpenQuantity;
        private final long takerFilledQuantity;
        private final @Nullable StatusChange statusChange;

        private Progress(GroupReader reader) {
            action.set(reader.event.action);
            reader.event.result.write(new ByteWriter().wrap(result, 0));
            stepKind = reader.event.stepKind;
            fillsRead = reader.fillsRead;
            takerOpenQuantity = reader.takerOpenQuantity;
            takerFilledQuantity = reader.takerFilledQuantity;
            statusChange = reader.statusChange;
        }
    }

    public final EventReader event = new EventReader();

    private final OwnFill own = new OwnFill();
    private int fillsRead;
    private long takerOpenQuantity;
    private long takerFilledQuantity;
    private @Nullable StatusChange statusChange;

    public boolean next() {
        if (!event.next()) {
            return false;
        }
        if (event.kind == EventKind.FILL) {
            countFills(1, event.fill.quantity);
        } else if (event.kind == EventKind.ACTION) {
            fillsRead = 0;
            takerFilledQuantity = event.result.filledBefore;
            takerOpenQuantity = event.quantity() - takerFilledQuantity;
        } else {
            noteRare();
        }
        return true;
    }

    /** Like {@link EventReader#skipOmitted}. Returns whether it has passed over some of the latest step's fills. */
    public boolean skipOmitted() {
        int fills = event.skipOmitted();
        if (fills > 0) {
            countFills(fills, event.omittedQuantity);
        }
        return fills > 0;
    }

    /** What the group that has just ended did to an instrument's status, if anything. */
    public @Nullable StatusChange statusChange() {
        return statusChange != null && event.endsGroup && statusChange.position() == event.position
                ? statusChange
                : null;
    }

    /** Of the current fill among its step's, from 0. */
    public int fillIndex() {
        return fillsRead - 1;
    }

    /** The current fill as the incoming order sees it. Valid until {@link #maker} is called. */
    public OwnFill taker() {
        Action action = event.action;
        own.maker = false;
        own.session = action.session;
        own.account = action.account;
        own.orderId = event.result.orderId;
        own.side = event.result.side;
        own.orderName = action.hasRef() ? action.refId : action.clientId;
        own.openQuantity = takerOpenQuantity;
        own.filledQuantity = takerFilledQuantity;
        own.index = fillIndex();
        own.reportNumber = event.reportNumber;
        return own;
    }

    /** The same, for the session whose order it is, if the event has an {@link EventReader#owner}. */
    public OwnFill owner() {
        taker();
        own.session = event.owner;
        own.reportNumber = event.ownerReportNumber;
        return own;
    }

    /** The current fill as the resting order sees it. Valid until {@link #taker} is called. */
    public OwnFill maker() {
        Fill fill = event.fill;
        own.maker = true;
        own.session = fill.makerSession;
        own.account = fill.makerAccount;
        own.orderId = fill.makerOrderId;
        own.side = event.result.side.opposite();
        own.orderName = fill.makerId;
        own.openQuantity = fill.makerOpenQuantity;
        own.filledQuantity = fill.makerFilledQuantity;
        own.index = fillIndex();
        own.reportNumber = event.makerReportNumber;
        return own;
    }

    /** The trade that the current bust undoes, as one of its sides saw it. Valid until the next call. */
    public OwnFill busted(Side side) {
        MarketControl.Bust trade = event.bust();
        MarketControl.Party party = side == Side.BUY ? trade.buyer() : trade.seller();
        own.maker = side != trade.takerSide();
        own.session = party.session();
        own.account = party.account();
        own.orderId = party.orderId();
        own.side = side;
        own.orderName = party.id();
        own.openQuantity = 0;
        own.filledQuantity = 0;
        own.index = trade.index();
        own.reportNumber = side == Side.BUY ? event.reportNumber : event.makerReportNumber;
        return own;
    }

    /** The taker's side of that, for the session whose replace made the trade. */
    public OwnFill bustedForReplacer() {
        busted(event.bust().takerSide());
        own.session = event.bust().replacer();
        own.reportNumber = event.replacerReportNumber;
        return own;
    }

    public Progress save() {
        return new Progress(this);
    }

    public void restore(Progress progress) {
        event.action.set(progress.action);
        event.result.read(new ByteReader().wrap(progress.result, 0, progress.result.capacity()));
        event.stepKind = progress.stepKind;
        fillsRead = progress.fillsRead;
        takerOpenQuantity = progress.takerOpenQuantity;
        takerFilledQuantity = progress.takerFilledQuantity;
        statusChange = progress.statusChange;
    }

    private void countFills(int fills, long quantity) {
        fillsRead += fills;
        takerOpenQuantity -= quantity;
        takerFilledQuantity += quantity;
    }

    private void noteRare() {
        if (event.kind == EventKind.CUT && event.result.details.terms.selfTrade == SelfTradeMode.DECREMENT) {
            takerOpenQuantity -= event.cut.quantity;
        } else if (event.kind == EventKind.CONTROL) {
            statusChange =
                    StatusChange.after(statusChange, event.control, event.position, event.epoch, event.timeMicros);
        }
    }
}
