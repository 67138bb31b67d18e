package halyard.gateway.queries;

import halyard.gateway.session.Session;
import halyard.gateway.session.Shard;
import halyard.orders.AccountRanges;
import halyard.orders.ByteReader;
import halyard.orders.RejectCause;
import halyard.orders.SessionKey;
import halyard.orders.Site;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers a request for open orders. It asks all shards for a fresh position at once, and then reads one after another. */
final class OpenOrdersQuery {
    private final Session session;
    private final long request;
    private final View.Scope scope;
    private final AccountRanges accounts;
    private final ArrayDeque<ShardView> unread = new ArrayDeque<>();
    private int unconfirmed;
    private boolean failed;

    /** On the busy clock. It stands still while a view is open, since a long list or a slow reader takes as long as it takes. */
    private long beginByNs;

    OpenOrdersQuery(Session session, long request, AccountRanges accounts, View.Scope scope, List<Shard> shards) {
        this.accounts = accounts;
        this.session = session;
        this.request = request;
        this.scope = scope;
        shards.forEach(shard -> unread.add(new ShardView(shard)));
        unconfirmed = shards.size();
    }

    void start(long answerByNs) {
        beginByNs = answerByNs;
        unread.forEach(view -> FreshQuery.start(session, view.shard, answerByNs, view));
    }

    private void readNext() {
        ShardView view = unread.remove();
        view.shard.queries.start(view, beginByNs);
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
            beginByNs -= shard.queries.busyNs();
        }

        @Override
        public void onViewPage(ViewPart part, boolean last, ByteReader orders) {
            do {
                // Other firms' accounts may lie between two of its ranges.
                part.readOrders(
                        orders,
                        order ->
                                accounts.contains(order.account) && SessionKey.firm(order.session) == session.firmId());
                part.position = position;
                session.client.onOpenOrders(request, part, last && !orders.hasMore() && unread.isEmpty());
            } while (orders.hasMore());
            if (last && !unread.isEmpty()) {
                beginByNs += shard.queries.busyNs();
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
