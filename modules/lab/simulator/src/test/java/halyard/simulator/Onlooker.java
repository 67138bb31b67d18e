package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.events.EventReader;
import halyard.fakeruntime.FakeWorld;
import halyard.gateway.base.EndCause;
import halyard.gateway.queries.Sequences;
import halyard.gateway.queries.ViewPart;
import halyard.gateway.reports.FeedUpdate;
import halyard.gateway.session.Client;
import halyard.gateway.uplink.OwnFill;
import halyard.orders.OpenOrder;
import halyard.orders.OrderStatus;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Notes what a gateway's core tells one session. */
final class Onlooker implements Client {
    final List<String> heard = new ArrayList<>();
    final List<String> idle = new ArrayList<>();
    /** Of its snapshots, as instrument and order ID. */
    final List<String> orders = new ArrayList<>();

    int backlog;
    LongConsumer whenSubscribed = request -> {};

    /** For a feed from now, which has started by its answer. */
    void awaitSubscribed(FakeWorld world) {
        var answered = new ArrayList<Long>();
        whenSubscribed = answered::add;
        assertThat(world.runUntil(() -> !answered.isEmpty(), 200_000_000)).isTrue();
    }

    @Override
    public int backlog() {
        return backlog;
    }

    @Override
    public void onAck(EventReader event, boolean repeat) {
        heard.add((repeat ? "repeat " : "ack ") + event.action.clientId);
    }

    @Override
    public void onFill(EventReader event, OwnFill own, boolean repeat) {
        heard.add("fill " + own.orderName + " at " + event.position);
    }

    @Override
    public void onReject(long request, RejectCause cause, int retryAfterMs, @Nullable Site trySite) {
        heard.add("reject " + cause);
    }

    @Override
    public void onInvalid(long request, String reason) {
        heard.add("invalid");
    }

    @Override
    public void onUnknown(long request) {
        heard.add("unknown");
    }

    @Override
    public void onFeedUpdate(FeedUpdate update) {
        heard.add("update " + update.instrument() + ":" + update.sequence());
    }

    @Override
    public void onFeedHeartbeat(Sequences sequences) {
        for (int i = 0; i < sequences.size(); i++) {
            idle.add(sequences.instrument(i) + ":" + sequences.sequence(i));
        }
    }

    @Override
    public void onEnded(EndCause cause, String reason) {
        heard.add("ended " + cause);
    }

    @Override
    public void onTick() {}

    @Override
    public void onOrderStatus(long request, long position, OrderStatus status, OpenOrder order) {}

    @Override
    public void onOpenOrders(long request, ViewPart part, boolean last) {}

    @Override
    public void onSubscribed(long request) {
        whenSubscribed.accept(request);
    }

    @Override
    public void onSnapshot(ViewPart part) {
        for (int i = 0; i < part.orderCount; i++) {
            orders.add(part.order(i).instrument + ":" + part.order(i).orderId);
        }
    }
}
