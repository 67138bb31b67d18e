package halyard.gateway.queries;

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
    private final Asker asker;
    private final long request;
    private final View.Scope scope;
    private final AccountRanges accounts;
    private final ArrayDeque<ShardView> unread = new ArrayDeque<>();
    private int unconfirmed;
    private boolean failed;

    /** On the busy clock. It stands still while a view is open, since a long list or a slow reader takes as long as it takes. */
    private long beginByNs;

    OpenOrdersQuery(Asker asker, long request, AccountRanges accounts, View.Scope scope, List<Queries> shards) {
        this.accounts = accounts;
        this.asker = asker;
        this.request = request;
        this.scope = scope;
        shards.forEach(shard -> unread.add(new ShardView(shard)));
        unconfirmed = shards.size();
    }

    void start(long answerByNs) {
        beginByNs = answerByNs;
        unread.forEach(view -> FreshQuery.start(asker.caller, view.shard, answerByNs, view));
    }

    private void readNext() {
        ShardView view = unread.remove();
        view.shard.start(view, beginByNs);
    }

    private final class ShardView extends View implements Freshness {
        private final Queries shard;
        private long position;

        ShardView(Queries shard) {
            super(OpenOrdersQuery.this.scope, asker.caller);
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
                asker.reject(request, cause, trySite);
            }
        }

        @Override
        public boolean isAbandoned() {
            return failed || super.isAbandoned();
        }

        @Override
        public boolean isReady() {
            return asker.caller.outflow.hasRoom();
        }

        @Override
        public void onViewStart(ViewPart part, long position, long historyOffset, ByteReader sequences) {
            this.position = position;
            beginByNs -= shard.busyNs();
        }

        @Override
        public void onViewPage(ViewPart part, boolean last, ByteReader orders) {
            do {
                // Other firms' accounts may lie between two of its ranges.
                part.readOrders(
                        orders,
                        order -> accounts.contains(order.account)
                                && SessionKey.firm(order.session) == asker.caller.firmId());
                part.position = position;
                asker.client.onOpenOrders(request, part, last && !orders.hasMore() && unread.isEmpty());
            } while (orders.hasMore());
            if (last && !unread.isEmpty()) {
                beginByNs += shard.busyNs();
                readNext();
            } else if (last) {
                asker.onAnswered();
            }
        }

        @Override
        public void onFailed(RejectCause cause) {
            finish();
            onUnconfirmed(cause, null);
        }
    }
}
