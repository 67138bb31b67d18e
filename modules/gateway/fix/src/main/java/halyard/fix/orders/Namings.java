package halyard.fix.orders;

import halyard.fix.reports.Order;
import halyard.fix.reports.Orders;
import halyard.fix.session.SessionContext;
import halyard.fix.wire.Message;
import halyard.fix.wire.MsgType;
import halyard.gateway.session.ChainRoots;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.shardprotocol.Naming;
import org.jspecify.annotations.Nullable;

/** Tells the {@link ChainRoots} of each message as it is read: whatever becomes of one, a later one may name its ClOrdID. */
final class Namings {
    private final SessionContext context;
    private final ChainRoots chains;
    private final Orders orders;
    private final RequestReader reader;

    Namings(SessionContext context, ChainRoots chains, Orders orders, RequestReader reader) {
        this.context = context;
        this.chains = chains;
        this.orders = orders;
        this.reader = reader;
    }

    /** Null unless it names an order. */
    @Nullable
    Naming note(Request request) {
        Action action = request.action;
        if (request.type == MsgType.STATUS_REQUEST) {
            return ask(action, action.clientId);
        }
        return request.isAction() ? note(action, request.number, request.type) : null;
    }

    /** For a flawed message that is not made a request. Returns its IDs and their scope, if they were noted. */
    @Nullable
    Action noteUnread(Message message, long number) {
        return noteUnread(message, number, false);
    }

    /** Unlike a flawed order, one that is shed may be sent again as it is. */
    void noteShed(Message message, long number) {
        noteUnread(message, number, true);
    }

    private @Nullable Action noteUnread(Message message, long number, boolean isShed) {
        char type = MsgType.of(message);
        if (!Echo.amends(type) && type != MsgType.NEW_ORDER) {
            return null;
        }
        var action = new Action();
        action.kind = Echo.amends(type) ? ActionKind.CANCEL : ActionKind.NEW;
        reader.readNames(message, action);
        if (isShed && type == MsgType.NEW_ORDER && action.instrument > ChainRoots.ANY_SCOPE) {
            reader.readTermsIfSound(message, action);
        }
        note(action, number, type);
        return action;
    }

    void onDenied(@Nullable Action names, Invalid problem) {
        if (names != null) {
            chains.onDenied(names, problem.reason == Invalid.UNKNOWN_SYMBOL ? names.account : ChainRoots.ANY_SCOPE);
        }
    }

    void onNotDenied(@Nullable Action names) {
        if (names != null) {
            chains.onNotDenied(names);
        }
    }

    private @Nullable Naming note(Action action, long number, char type) {
        boolean namesAnId = action.hasRef() && !action.refId.isEmpty();
        if (action.clientId.isEmpty() || (action.hasRef() && !namesAnId)) {
            chains.onOtherUse(action);
            return namesAnId ? ask(action, action.refId) : null;
        }
        if (context.logon().follows(number, type)) {
            return chains.noteResent(action);
        }
        return chains.note(action, namesAnId ? reportedFirstId(action, action.refId) : null);
    }

    private Naming ask(Action scope, ClientId id) {
        return chains.ask(scope, id, reportedFirstId(scope, id));
    }

    private @Nullable ClientId reportedFirstId(Action scope, ClientId id) {
        if (scope.instrument <= ChainRoots.ANY_SCOPE) {
            return null;
        }
        Order order = orders.anyNamed(orders.sharedCaches.name(scope.account, scope.instrument, id));
        return order == null ? null : order.name.id;
    }
}
