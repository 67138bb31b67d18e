package halyard.gateway.core.queries;

import halyard.gateway.core.Shard;
import halyard.gateway.core.session.Session;
import halyard.orders.AccessHistory;
import halyard.orders.ByteReader;
import halyard.orders.RejectCause;
import halyard.orders.SessionKey;
import halyard.orders.Site;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers a request for open orders. It asks all shards for a fresh position at once, and then reads one after another. */
final class OpenOrdersQuery {
    private final Session session;
    private final long request;
    private final View.Scope scope;
    private final Supplier<AccessHistory.Range> accounts;
    private final AccessHistory.Range asked;
    private final ArrayDeque<ShardView> unread = new ArrayDeque<>();
    private int unconfirmed;
    private boolean failed;

    /** @param accounts those that were asked for, as far as the gateway knows at each call */
    OpenOrdersQuery(
            Session session,
            long request,
            Supplier<AccessHistory.Range> accounts,
            int[] instruments,
            List<Shard> shards) {
        this.accounts = accounts;
        asked = accounts.get();
        this.session = session;
        this.request = request;
        scope = new View.Scope(asked.first(), asked.last(), instruments);
        shards.forEach(shard -> unread.add(new ShardView(shard)));
        unconfirmed = shards.size();
    }

    void start() {
        unread.forEach(view -> FreshQuery.start(session, view.shard, view));
    }

    private void readNext() {
        ShardView view = unread.remove();
        view.shard.queries.start(view);
    }

    private final class ShardView extends View implements Freshness {
        private final Shard shard;
        private long position;

        ShardView(Shard shard) {
            super(OpenOrdersQuery.this.scope);
            this.shard = shard;
        }

        @Override
        public void onConfirmed(long position) {
            freshPosition = position;
            if (--unconfirmed == 0) {
                readNext();
            }
        }

        @Override
        public void onUnconfirmed(RejectCause cause, @Nullable Site trySite) {
            if (!failed) {
                failed = true;
                session.pendingQueries--;
                session.reject(request, cause, trySite);
            }
        }

        @Override
        public boolean isPatient() {
            return false;
        }

        @Override
        public int firm() {
            return session.firmId();
        }

        @Override
        public boolean isAbandoned() {
            return failed || !session.isOpen();
        }

        @Override
        public boolean isReady() {
            return session.outflow.hasRoom();
        }

        @Override
        public void onViewStart(ViewPart part, long position, long historyOffset, ByteReader sequences) {
            this.position = position;
            // The definitions up to this position came just before, and may give the firm more accounts.
            if (!asked.spanning(accounts.get()).equals(asked)) {
                onUnconfirmed(RejectCause.UNREACHABLE, null);
            }
        }

        @Override
        public void onViewPage(ViewPart part, boolean last, ByteReader orders) {
            do {
                // Other firms' accounts may lie between two ranges that this one has had.
                part.readOrders(orders, order -> SessionKey.firm(order.session) == session.firmId());
                part.position = position;
                session.client.onOpenOrders(request, part, last && !orders.hasMore() && unread.isEmpty());
            } while (orders.hasMore());
            if (last && !unread.isEmpty()) {
                readNext();
            } else if (last) {
                session.pendingQueries--;
            }
        }

        @Override
        public void onFailed(RejectCause cause) {
            finish();
            onUnconfirmed(cause, null);
        }
    }
}
