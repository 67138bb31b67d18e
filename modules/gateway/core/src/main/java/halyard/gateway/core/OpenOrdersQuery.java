package halyard.gateway.core;

import halyard.orders.ByteReader;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Answers a request for open orders. It asks all shards for a fresh position at once, and then reads one after another. */
final class OpenOrdersQuery {
    private final Session session;
    private final long request;
    private final View.Scope scope;
    private final Predicate<Shard> isWhole;
    private final ArrayDeque<ShardView> unread = new ArrayDeque<>();
    private int unconfirmed;
    private boolean failed;

    /** @param isWhole whether the scope still has all the accounts that were asked for */
    OpenOrdersQuery(Session session, long request, View.Scope scope, Predicate<Shard> isWhole, List<Shard> shards) {
        this.isWhole = isWhole;
        this.session = session;
        this.request = request;
        this.scope = scope;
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
        boolean isPatient() {
            return false;
        }

        @Override
        int firm() {
            return session.firmId();
        }

        @Override
        boolean isAbandoned() {
            return failed || !session.isOpen();
        }

        @Override
        boolean isReady() {
            return session.outflow.hasRoom();
        }

        @Override
        void onViewStart(ViewPart part, long position, long historyOffset, ByteReader sequences) {
            this.position = position;
            // The definitions up to this position came just before, and may give the firm more accounts.
            if (!isWhole.test(shard)) {
                onUnconfirmed(RejectCause.UNREACHABLE, null);
            }
        }

        @Override
        void onViewPage(ViewPart part, boolean last, ByteReader orders) {
            do {
                part.readOrders(orders);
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
        void onFailed(RejectCause cause) {
            finish();
            onUnconfirmed(cause, null);
        }
    }
}
