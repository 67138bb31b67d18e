package halyard.fix.reports;

import halyard.adapter.QuietClient;
import halyard.events.EventReader;
import halyard.fix.session.SessionContext;
import halyard.gateway.core.OwnFill;
import halyard.gateway.core.session.EndCause;
import halyard.gateway.core.session.Session;
import halyard.gateway.core.streams.Cursor;
import halyard.orders.MarketControl;
import halyard.orders.OpenOrder;
import halyard.orders.Outcome;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A bust from before level 7 doesn't say how it left its orders, and no index does. So this reads the firm's reports from the
 * busted trade on, in a drop copy of its own. One pass serves all the busts that have waited for it.
 */
public final class OrdersAtBusts extends QuietClient {
    private record Key(int instrument, long orderId) {}

    private record Question(
            MarketControl.Bust trade, long orderId, long position, Consumer<@Nullable OpenOrder> listener) {}

    /** The questions are by their busts' positions. */
    private record Followed(PastOrder order, TreeMap<Long, Question> questions) {}

    private final SessionContext context;
    private final BiConsumer<EndCause, String> onUnreadable;
    private final List<Question> waiting = new ArrayList<>();
    private final Map<Key, Followed> followed = new HashMap<>();
    private @Nullable Session pass;

    public OrdersAtBusts(SessionContext context, BiConsumer<EndCause, String> onUnreadable) {
        this.context = context;
        this.onUnreadable = onUnreadable;
    }

    /** It may be called from inside the core. The listener gets null if the order had ended before the bust at that position. */
    void ask(MarketControl.Bust trade, long orderId, long position, Consumer<@Nullable OpenOrder> listener) {
        waiting.add(new Question(trade, orderId, position, listener));
        context.stir().run();
    }

    public void advance() {
        if (followed.isEmpty()) {
            endPass();
            if (!waiting.isEmpty()) {
                beginPass();
            }
        }
    }

    public void close() {
        waiting.clear();
        followed.clear();
        endPass();
    }

    @Override
    public void onAck(EventReader event, boolean repeat) {
        Outcome outcome = event.result.outcome;
        // A quote with a reserved ID left its sides as they were.
        if (!outcome.isRefusal() && !(event.action.isQuote() && outcome == Outcome.CANCELLED_ON_ARRIVAL)) {
            change(event, event.result.orderId, order -> order.onStep(event));
        }
    }

    /** An uncross has no ack, so a taker's fill stands for its step. */
    @Override
    public void onFill(EventReader event, OwnFill own, boolean repeat) {
        change(event, own.orderId, own.maker ? order -> order.onMakerFill(event) : order -> order.onStep(event));
    }

    @Override
    public void onCut(EventReader event) {
        change(event, event.cut.order.orderId, order -> order.onCut(event.cut.order));
    }

    @Override
    public void onBust(EventReader event, OwnFill own) {
        var key = new Key(event.action.instrument, own.orderId);
        Followed open = followed.get(key);
        if (open == null) {
            return;
        }
        open.order.onBust(event.bust());
        Question question = open.questions.remove(event.position);
        if (open.questions.isEmpty()) {
            stopFollowing(key);
        }
        if (question != null) {
            question.listener.accept(open.order.state);
        }
    }

    @Override
    public void onTick() {}

    @Override
    public void onEnded(EndCause cause, String reason) {
        onUnreadable.accept(cause, reason);
    }

    private void change(EventReader event, long orderId, Consumer<PastOrder> step) {
        var key = new Key(event.action.instrument, orderId);
        Followed open = followed.get(key);
        if (open == null) {
            return;
        }
        step.accept(open.order);
        if (open.order.state.openQuantity == 0) {
            stopFollowing(key);
            open.questions.values().forEach(question -> question.listener.accept(null));
        }
    }

    private void stopFollowing(Key key) {
        followed.remove(key);
        context.stir().run();
    }

    private void beginPass() {
        var startByShard = new TreeMap<Integer, Long>();
        for (Question question : waiting) {
            int instrument = question.trade.instrument();
            startByShard.merge(context.shardOf(instrument), question.trade.position() - 1, Math::min);
            followed.computeIfAbsent(
                            new Key(instrument, question.orderId),
                            key -> new Followed(new PastOrder(key.orderId), new TreeMap<>()))
                    .questions
                    .put(question.position, question);
        }
        waiting.clear();
        Session copy = context.core().openClaimed(context.login(), 0, this);
        pass = copy;
        startByShard.forEach((shard, start) ->
                copy.restartReports(new Cursor(shard, start, 0, context.core().era(shard), start)));
    }

    private void endPass() {
        if (pass != null) {
            pass.close();
            pass = null;
        }
    }
}
