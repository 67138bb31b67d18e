package halyard.gateway.core;

import halyard.orders.ByteReader;
import halyard.orders.RejectCause;
import java.util.Iterator;
import java.util.List;

/** Answers a request for open orders, one shard after another. */
final class OpenOrdersQuery {
    private final Session session;
    private final long request;
    private final View.Scope scope;
    private final Iterator<Shard> shards;

    OpenOrdersQuery(Session session, long request, View.Scope scope, List<Shard> shards) {
        this.session = session;
        this.request = request;
        this.scope = scope;
        this.shards = shards.iterator();
    }

    void start() {
        shards.next().queries.start(new ShardView());
    }

    private final class ShardView extends View {
        private long position;

        ShardView() {
            super(OpenOrdersQuery.this.scope);
        }

        @Override
        boolean isPatient() {
            return false;
        }

        @Override
        boolean isAbandoned() {
            return !session.isOpen();
        }

        @Override
        boolean isReady() {
            return session.hasRoom();
        }

        @Override
        void onViewStart(ViewPart part, long position, long historyOffset, ByteReader sequences) {
            this.position = position;
        }

        @Override
        void onViewPage(ViewPart part, boolean last, ByteReader orders) {
            do {
                part.readOrders(orders);
                part.position = position;
                session.client.onOpenOrders(request, part, last && !orders.hasMore() && !shards.hasNext());
            } while (orders.hasMore());
            if (last && shards.hasNext()) {
                start();
            } else if (last) {
                session.pendingQueries--;
            }
        }

        @Override
        void onFailed(RejectCause cause) {
            finish();
            session.pendingQueries--;
            session.reject(request, cause, null);
        }
    }
}
