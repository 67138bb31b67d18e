package halyard.gateway.session;

import halyard.events.EventReader;
import halyard.gateway.queries.Sequences;
import halyard.gateway.queries.ViewPart;
import halyard.gateway.reports.FeedUpdate;
import halyard.gateway.uplink.OwnFill;
import halyard.orders.OpenOrder;
import halyard.orders.OrderStatus;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import org.jspecify.annotations.Nullable;

/** For a session that makes only some kinds of request. It ignores the other answers, and has no backlog. */
public abstract class QuietClient implements Client {
    @Override
    public int backlog() {
        return 0;
    }

    @Override
    public void onAck(EventReader event, boolean repeat) {}

    @Override
    public void onFill(EventReader event, OwnFill own, boolean repeat) {}

    @Override
    public void onReject(long request, RejectCause cause, int retryAfterMs, @Nullable Site trySite) {}

    @Override
    public void onInvalid(long request, String reason) {}

    @Override
    public void onUnknown(long request) {}

    @Override
    public void onOrderStatus(long request, long position, OrderStatus status, OpenOrder order) {}

    @Override
    public void onOpenOrders(long request, ViewPart part, boolean last) {}

    @Override
    public void onSubscribed(long request) {}

    @Override
    public void onSnapshot(ViewPart part) {}

    @Override
    public void onFeedUpdate(FeedUpdate update) {}

    @Override
    public void onFeedHeartbeat(Sequences idle) {}
}
