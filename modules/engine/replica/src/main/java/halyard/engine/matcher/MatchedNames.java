package halyard.engine.matcher;

import halyard.events.EventReader;
import halyard.history.History;
import halyard.history.IdState;
import halyard.history.OrderEnding;
import halyard.history.StoredAction;
import halyard.orders.ClientId;
import halyard.orders.OpenOrder;
import halyard.orders.OrderStatus;
import halyard.orders.SessionKey;
import halyard.orders.StepKind;
import halyard.shardprotocol.IdUses;
import halyard.shardprotocol.NameList;
import halyard.shardprotocol.NameResolver;
import halyard.shardprotocol.Resolution;
import halyard.shardprotocol.Stamp;
import org.jspecify.annotations.Nullable;

/** Resolves an order's names from the books and the history. It is pending while that needs the disk. */
final class MatchedNames implements IdUses {
    private final ShardMatcher matcher;
    private final History history;
    private final NameResolver resolver = new NameResolver();
    private final OrderEnding ending = new OrderEnding();
    private final EventReader event = new EventReader();
    private final StoredAction stored = new StoredAction();
    private int account;
    private int instrument;

    MatchedNames(ShardMatcher matcher, History history) {
        this.matcher = matcher;
        this.history = history;
    }

    Resolution resolve(int account, int instrument, NameList names, ClientId firstId) {
        this.account = account;
        this.instrument = instrument;
        return resolver.resolve(names, this, firstId);
    }

    /** Finds a side that a quote has set or kept. If none is open, the order ID is 0. Returns false while that needs the disk. */
    boolean findOpenSide(int account, int instrument, ClientId id, OpenOrder side) {
        IdState state = history.lookUp(account, instrument, id);
        if (state == IdState.PENDING
                || (state == IdState.SEQUENCED && !history.readAction(account, instrument, id, stored))) {
            return false;
        }
        if (state == IdState.SEQUENCED) {
            event.wrapEvents(stored.events, 0, stored.length, stored.position);
            while (event.next()) {
                if ((event.stepKind == StepKind.BID || event.stepKind == StepKind.OFFER)
                        && !event.result.outcome.isRefusal()
                        && matcher.state().books.findQuote(account, instrument, event.result.side, side)
                        && side.orderId == event.result.orderId) {
                    return true;
                }
            }
        }
        side.orderId = 0;
        side.clientId.set(id);
        return true;
    }

    /** The books come first, since an old open order's new may be in the archive. */
    @Override
    public Use of(ClientId id, ClientId named) {
        if (matcher.state().books.isOpen(account, instrument, id)) {
            return Use.NEW_ORDER;
        }
        IdState state = history.lookUp(account, instrument, id);
        if (state != IdState.SEQUENCED) {
            return state == IdState.PENDING ? Use.PENDING : Use.NONE;
        }
        if (!history.readEnding(account, instrument, id, ending)) {
            return Use.PENDING;
        }
        if (ending.orderId != 0 || ending.status == OrderStatus.QUOTE) {
            return Use.NEW_ORDER;
        }
        if (!read(id)) {
            return Use.PENDING;
        }
        event.wrapEvents(stored.events, 0, stored.length, stored.position).next();
        // What gateways have journaled for themselves, as cancels of no session, leads nowhere.
        named.set(SessionKey.number(event.action.session) == 0 ? id : event.action.refId);
        return event.result.orderId == 0 ? Use.STRAY_AMENDMENT : Use.AMENDMENT;
    }

    @Override
    public @Nullable Place placeOf(ClientId id) {
        return read(id) ? new Place(stored.position, new Stamp(stored.epoch, stored.timeMicros)) : null;
    }

    private boolean read(ClientId id) {
        return history.readAction(account, instrument, id, stored);
    }
}
