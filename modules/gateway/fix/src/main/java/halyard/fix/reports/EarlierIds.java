package halyard.fix.reports;

import halyard.events.EventReader;
import halyard.fix.session.SessionContext;
import halyard.gateway.core.orders.Lookup;
import halyard.gateway.core.orders.Name;
import halyard.gateway.core.session.Session;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.OrderStatus;
import halyard.orders.RejectCause;
import java.util.ArrayDeque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * A logon learns only the first and latest ID of each open order, and a full gateway forgets IDs and orders. So an ID that
 * names nothing in its own account and symbol is looked up wherever the session may have such an order.
 */
public final class EarlierIds {
    private static final int MAX_LOOKUPS = 64;

    /** The shard's later reports wait for a search, and most find nothing. */
    private static final long LIMIT_NS = 400_000_000;

    private final SessionContext context;
    private final Session session;
    private final Orders orders;
    private final OrderQueries queries;
    private final ArrayDeque<Search> searches = new ArrayDeque<>();
    private int lookups;

    public EarlierIds(SessionContext context, Session session, Orders orders, OrderQueries queries) {
        this.queries = queries;
        this.context = context;
        this.session = session;
        this.orders = orders;
    }

    /** Whether an open order under another account or symbol may have had this ID, though none is known to. */
    public boolean mayInclude(Name name) {
        return orders.scopesWithUnknownIds().stream().anyMatch(scope -> !scope.equals(Orders.Scope.of(name)))
                && orders.elsewhere(name) == null;
    }

    /** Teaches {@link Orders} what it finds, and then goes on. It may be called from inside the core. */
    public void seek(Name name, Runnable then) {
        searches.add(new Search(name, then));
        context.stir().run();
    }

    /** Returns whether any search goes on. */
    public boolean advance() {
        while (!searches.isEmpty() && !searches.element().advance()) {
            searches.remove().then.run();
        }
        return !searches.isEmpty();
    }

    private final class Search implements Lookup {
        private final Name name;
        private final Runnable then;
        private final long endNs = context.core().awakeNs() + LIMIT_NS;
        private @Nullable Iterator<Orders.Scope> scopes;
        private int unanswered;

        Search(Name name, Runnable then) {
            this.name = name;
            this.then = then;
        }

        boolean advance() {
            if (context.core().awakeNs() > endNs || !mayInclude(name)) {
                return false;
            }
            scopes = scopes == null
                    ? orders.scopesWithUnknownIds().stream().toList().iterator()
                    : scopes;
            while (lookups < MAX_LOOKUPS && scopes.hasNext()) {
                lookUpIn(scopes.next());
            }
            return unanswered > 0 || scopes.hasNext();
        }

        @Override
        public void onFound(EventReader event) {
            if (!event.result.outcome.isRefusal()) {
                Action action = event.action;
                ClientId firstId = action.hasRef() ? action.refId : action.clientId;
                learn(
                        context.server().sharedCaches.name(action.account, action.instrument, firstId.copy()),
                        event.position);
            }
            onAnswer();
        }

        @Override
        public void onMissing() {
            onAnswer();
        }

        @Override
        public void onFailed(RejectCause cause) {
            onAnswer();
        }

        private void learn(Name order, long position) {
            if (orders.open(order) != null) {
                orders.addEarlierId(order, name.id);
                return;
            }
            unanswered++;
            queries.ask(order, null, Session.NO_POSITION, () -> context.core().awakeNs() <= endNs, (status, state) -> {
                if (status == OrderStatus.OPEN && state.session == session.key) {
                    orders.inherit(state, position);
                    orders.addEarlierId(order, name.id);
                }
                unanswered--;
            });
        }

        private void lookUpIn(Orders.Scope scope) {
            var action = new Action();
            action.account = scope.account();
            action.instrument = scope.instrument();
            lookups++;
            unanswered++;
            session.lookUp(Lookup.probe(action, name.id), this);
        }

        private void onAnswer() {
            lookups--;
            unanswered--;
            context.stir().run();
        }
    }
}
