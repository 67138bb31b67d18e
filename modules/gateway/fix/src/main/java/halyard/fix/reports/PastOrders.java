package halyard.fix.reports;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.fix.reports.PastOrder.Lack;
import halyard.fix.session.SessionContext;
import halyard.gateway.base.EndCause;
import halyard.gateway.orders.Lookup;
import halyard.gateway.orders.Name;
import halyard.gateway.reports.Cursor;
import halyard.gateway.session.QuietClient;
import halyard.gateway.session.Session;
import halyard.gateway.uplink.OwnFill;
import halyard.orders.Action;
import halyard.orders.Outcome;
import halyard.orders.RejectCause;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds what an order was at an old event, which no index says. It looks up the order's new, and reads the firm's reports
 * from there, in a drop copy of its own. One pass serves all the questions that have waited for it.
 */
public final class PastOrders extends QuietClient {
    private static final int MAX_LOOKUPS = 64;
    private static final long RETRY_NS = 20_000_000;

    private record Key(int instrument, long orderId) {}

    /** The questions are in the order of their events. */
    private record Followed(PastOrder order, PriorityQueue<Question> questions) {
        void answerUpTo(long sequence) {
            while (!questions.isEmpty() && questions.element().sequence <= sequence) {
                questions.remove().listener.accept(order.copy());
            }
        }
    }

    private final SessionContext context;
    private final Session session;
    private final BiConsumer<EndCause, String> onUnreadable;
    private final ArrayDeque<Question> unplaced = new ArrayDeque<>();
    private final List<Question> waiting = new ArrayList<>();
    private final Map<Key, Followed> followed = new HashMap<>();
    /** The shards on which this pass has met a trail. */
    private final BitSet haveTrails = new BitSet();

    private int lookups;
    private long retryNs = Long.MIN_VALUE;
    private @Nullable Session pass;

    public PastOrders(SessionContext context, Session session, BiConsumer<EndCause, String> onUnreadable) {
        this.context = context;
        this.session = session;
        this.onUnreadable = onUnreadable;
    }

    /** It may be called from inside the core. The listener gets the order just before the event's step, or just after its bust. */
    void ask(Name name, long orderId, EventReader event, Lack lack, Consumer<PastOrder> listener) {
        unplaced.add(new Question(name, orderId, event, lack, listener));
        context.stir().run();
    }

    long trailsWholeFrom(int instrument) {
        return context.core().shardOf(instrument).trailsWholeFrom();
    }

    /** Returns whether a lookup is still to be made. */
    public boolean advance() {
        while (!unplaced.isEmpty() && lookups < MAX_LOOKUPS && context.core().awakeNs() >= retryNs) {
            unplaced.remove().lookUpNew();
        }
        waiting.removeIf(Question::answerIfTooNew);
        Session copy = pass;
        if (copy != null) {
            answerIf(question -> copy.reports.position(question.shard) >= question.position);
        }
        if (followed.isEmpty()) {
            endPass();
            if (!waiting.isEmpty() && unplaced.isEmpty() && lookups == 0) {
                beginPass();
            }
        }
        return !unplaced.isEmpty();
    }

    public void close() {
        unplaced.clear();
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

    @Override
    public void onFill(EventReader event, OwnFill own, boolean repeat) {
        change(
                event,
                own.orderId,
                own.maker ? order -> order.onMakerFill(event) : order -> order.onTakerFill(event, own.index));
    }

    @Override
    public void onCut(EventReader event) {
        change(event, event.cut.order.orderId, order -> order.onCut(event.cut));
    }

    @Override
    public void onBust(EventReader event, OwnFill own) {
        Followed one = followed.get(new Key(event.action.instrument, own.orderId));
        if (one != null) {
            one.answerUpTo(event.result.sequence - 1);
            one.order.onBust(event.bust());
            one.answerUpTo(event.result.sequence);
        }
    }

    @Override
    public void onTick() {
        context.stir().run();
    }

    @Override
    public void onEnded(EndCause cause, String reason) {
        onUnreadable.accept(cause, reason);
    }

    private void change(EventReader event, long orderId, Consumer<PastOrder> step) {
        int shard = context.shardOf(event.action.instrument);
        if (event.result.trail.exists && !haveTrails.get(shard)) {
            // From here on, an amendment's ID is in its order's later events.
            haveTrails.set(shard);
            answerIf(question -> question.shard == shard && question.lack == Lack.PERHAPS_AN_ID);
        }
        Followed one = followed.get(new Key(event.action.instrument, orderId));
        if (one != null) {
            one.answerUpTo(event.result.sequence);
            step.accept(one.order);
            if (one.order.hasEndedUntraded()) {
                one.answerUpTo(
                        Long.MAX_VALUE); // Not even a bust can follow, and the questions' events may be years on.
            }
        }
    }

    private void answerIf(Predicate<Question> isDue) {
        for (Followed one : followed.values()) {
            List<Question> due = one.questions.stream().filter(isDue).toList();
            one.questions.removeIf(isDue);
            due.forEach(question -> question.listener.accept(one.order.copy()));
        }
        followed.values().removeIf(one -> one.questions.isEmpty());
    }

    private void beginPass() {
        var startByShard = new TreeMap<Integer, Long>();
        for (Question question : waiting) {
            startByShard.merge(question.shard, question.firstPosition - 1, Math::min);
            followed.computeIfAbsent(
                            new Key(question.name.instrument, question.orderId),
                            key -> new Followed(
                                    new PastOrder(key.orderId),
                                    new PriorityQueue<>(1, Comparator.comparingLong(each -> each.sequence))))
                    .questions
                    .add(question);
        }
        waiting.clear();
        haveTrails.clear();
        Session copy = context.core().openClaimed(context.login(), 0, this);
        pass = copy;
        startByShard.forEach((shard, start) ->
                copy.reports.restart(new Cursor(shard, start, 0, context.core().era(shard), start)));
    }

    private void endPass() {
        if (pass != null) {
            pass.close();
            pass = null;
        }
    }

    private final class Question implements Lookup {
        private final Name name;
        private final long orderId;
        private final int shard;
        /** Where reading may end. */
        private final long position;

        private final long sequence;
        private final Lack lack;
        private final Consumer<PastOrder> listener;
        /** Where reading must begin. A quote's side may have traded before the quote whose ID it has. */
        private long firstPosition;

        Question(Name name, long orderId, EventReader event, Lack lack, Consumer<PastOrder> listener) {
            this.name = name;
            this.orderId = orderId;
            this.lack = lack;
            this.listener = listener;
            shard = context.shardOf(name.instrument);
            position = lack == Lack.PERHAPS_AN_ID
                    ? Math.min(event.position, trailsWholeFrom(name.instrument))
                    : event.position;
            sequence = event.result.sequence;
            firstPosition = event.kind == EventKind.BUST ? event.bust().position() : event.position;
        }

        /** An order that came once all trails were whole lacks nothing. */
        boolean answerIfTooNew() {
            boolean isTooNew = firstPosition > position;
            if (isTooNew) {
                listener.accept(new PastOrder(orderId));
            }
            return isTooNew;
        }

        void lookUpNew() {
            var scope = new Action();
            scope.account = name.account;
            scope.instrument = name.instrument;
            lookups++;
            session.lookUp(Lookup.probe(scope, name.id), this);
        }

        @Override
        public void onFound(EventReader event) {
            firstPosition = Math.min(firstPosition, event.position);
            onLookedUp(waiting);
        }

        @Override
        public void onMissing() {
            onLookedUp(waiting);
        }

        @Override
        public void onFailed(RejectCause cause) {
            retryNs = context.core().awakeNs() + RETRY_NS;
            onLookedUp(unplaced);
        }

        private void onLookedUp(Collection<Question> next) {
            lookups--;
            next.add(this);
            context.stir().run();
        }
    }
}
