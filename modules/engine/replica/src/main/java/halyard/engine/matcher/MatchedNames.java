package halyard.engine.matcher;

import halyard.events.EventReader;
import halyard.history.History;
import halyard.history.IdState;
import halyard.history.StoredAction;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.OpenOrder;
import halyard.orders.SessionRecord;
import halyard.orders.SessionValue;
import halyard.orders.StepKind;
import halyard.shardprotocol.Meaning;
import halyard.shardprotocol.NamingRule;

/** Says what IDs mean, from the books and the history. That is pending while it needs the disk. */
final class MatchedNames implements NamingRule.Journal {
    private final ShardMatcher matcher;
    private final History history;
    private final EventReader event = new EventReader();
    private final StoredAction stored = new StoredAction();
    private int account;
    private int instrument;

    MatchedNames(ShardMatcher matcher, History history) {
        this.matcher = matcher;
        this.history = history;
    }

    NamingRule.Journal in(int account, int instrument) {
        this.account = account;
        this.instrument = instrument;
        return this;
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
    public void findMeaning(ClientId id, boolean withSender, Meaning out) {
        if (!withSender && matcher.state().books.isOpen(account, instrument, id)) {
            out.setOrder(id);
            return;
        }
        IdState state = read(id);
        if (state != IdState.SEQUENCED) {
            out.kind = state == IdState.PENDING ? Meaning.Kind.PENDING : Meaning.Kind.UNUSED;
            return;
        }
        Action action = event.action;
        out.setOrder(action.hasRef() ? action.refId : id);
        out.setSender(Meaning.orderedSessionOf(action), action.attemptTag, stored.position);
        if (action.hasRef() && event.result.orderId == 0) {
            out.kind = kindBehind(out.firstId, out.position);
        }
    }

    @Override
    public long generationOf(int session) {
        return matcher.state().sessions.generationOf(session);
    }

    @Override
    public long generationPositionOf(int session) {
        SessionRecord.Stored generation = recordOf(session).in(SessionValue.Slot.GENERATION);
        return generation == null ? 0 : generation.position();
    }

    private SessionRecord recordOf(int session) {
        return matcher.state().sessions.of(session, matcher.state().position);
    }

    /** Of an amendment that met no open order. Its order may have ended, or not have come yet. */
    private Meaning.Kind kindBehind(ClientId reference, long position) {
        IdState state = reference.isEmpty() ? IdState.ABSENT : read(reference);
        if (state == IdState.PENDING) {
            return Meaning.Kind.PENDING;
        }
        boolean isBehindNew = state == IdState.SEQUENCED && !event.action.hasRef() && stored.position < position;
        return isBehindNew ? Meaning.Kind.ORDER : Meaning.Kind.NO_ORDER;
    }

    /** If the ID is sequenced, its first event is then at hand. */
    private IdState read(ClientId id) {
        IdState state = history.lookUp(account, instrument, id);
        if (state != IdState.SEQUENCED) {
            return state;
        }
        if (!history.readAction(account, instrument, id, stored)) {
            return IdState.PENDING;
        }
        event.wrapEvents(stored.events, 0, stored.length, stored.position).next();
        return state;
    }
}
