package halyard.simulator.text;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.CancelCause;
import halyard.orders.MarketControl;
import halyard.orders.Outcome;
import halyard.orders.SelfTradeMode;
import halyard.orders.Side;
import halyard.orders.StepKind;
import halyard.simulator.SimulationFailure;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What was sequenced, and the reports that the manual promises each session for it. It takes only actions, outcomes and
 * trades from the events, and works out for itself whose reports they are and what they must say of their orders.
 */
public final class TrueHistory {
    /** Stands for a drop copy, which hears every session. */
    static final int ALL_SESSIONS = -1;

    private record Stream(int session, int shard) {}

    private final Map<String, Sequenced> entriesById = new LinkedHashMap<>();
    private final Map<String, List<TrueOrder>> stepsByFirstId = new HashMap<>();
    private final Map<String, NavigableMap<Long, TrueOrder>> statesByFirstId = new HashMap<>();
    /** By an order's first ID, that of its last replace or reduce that was neither refused nor cancelled it. */
    private final Map<String, String> acceptedIds = new HashMap<>();

    /** By instrument and order ID, since a later quote keeps a side without naming it. */
    private final Map<List<Long>, String> sideKeys = new HashMap<>();

    private final Map<String, Long> triggerPositions = new HashMap<>();
    private final Map<String, TrueReport> reportsByName = new HashMap<>();
    private final Map<Stream, List<TrueReport>> streams = new HashMap<>();
    private final Map<Stream, List<TrueReport>> numberedStreams = new HashMap<>();
    /** By instrument and sequence number, the session of each step that traded. */
    private final Map<List<Long>, Integer> takingSessions = new HashMap<>();

    private @Nullable Sequenced latest;
    private int fillIndex;
    /** What the incoming order has lost to self-trade prevention since its last report. */
    private long decrement;

    /** An order is kept under its first ID, and a quote's side under its order ID too. */
    static String keyOf(String firstId, long orderId) {
        return firstId.startsWith(RandomRequests.QUOTE_PREFIX) ? firstId + "/" + orderId : firstId;
    }

    /** Give it each shard's events in their order. */
    public void add(int shard, EventReader event) {
        if (event.kind == EventKind.ACTION && event.action.account != Integer.MAX_VALUE) {
            onAction(shard, event);
        } else if (event.kind == EventKind.FILL) {
            onFill(
                    keyOf(event.fill.makerId.toString(), event.fill.makerOrderId),
                    event.fill.price,
                    event.fill.quantity);
        } else if (event.kind == EventKind.CUT) {
            onCut(keyOf(event.cut.order.clientId.toString(), event.cut.order.orderId), event.cut.quantity);
        } else {
            if (event.kind == EventKind.BUST) {
                onBust(shard, event);
            }
            return;
        }
        if (event.endsStep) {
            endStep(Objects.requireNonNull(latest));
        }
    }

    /** All that clients asked for. */
    Collection<Sequenced> entries() {
        return entriesById.values();
    }

    @Nullable
    Sequenced entry(String id) {
        return entriesById.get(id);
    }

    @Nullable
    TrueReport report(String name) {
        return reportsByName.get(name);
    }

    List<TrueReport> reportsOf(int session, int shard) {
        return streams.computeIfAbsent(new Stream(session, shard), first -> new ArrayList<>());
    }

    List<TrueReport> fixReportsOf(int session, int shard) {
        return reportsOf(session, shard).stream()
                .filter(TrueReport::isSentOverFix)
                .toList();
    }

    /** Without those that only FIX has. */
    List<TrueReport> numberedReportsOf(int session, int shard) {
        return numberedStreams.computeIfAbsent(
                new Stream(session, shard),
                first -> reportsOf(session, shard).stream()
                        .filter(report ->
                                !(report instanceof TrueReport.CancelledRest || report instanceof TrueReport.Decrement))
                        .toList());
    }

    boolean hasNumber(String name, int session, int shard, long number) {
        List<TrueReport> numbered = numberedReportsOf(session, shard);
        return number >= 1
                && number <= numbered.size()
                && numbered.get((int) number - 1).name().equals(name);
    }

    /** The ID to which the sequenced amendments lead from this one, at the end of the run. */
    String endOfChain(String id) {
        Set<String> passed = new HashSet<>();
        String last = id;
        for (Sequenced link; passed.add(last) && (link = entriesById.get(last)) != null; ) {
            last = link.firstId();
        }
        return last;
    }

    /** Every state that an order has been in. */
    List<TrueOrder> stepsOf(String firstId) {
        return stepsByFirstId.computeIfAbsent(firstId, first -> new ArrayList<>());
    }

    /** As that position left it, or null if it had not been made. */
    @Nullable
    TrueOrder orderAt(String firstId, long position) {
        Map.Entry<Long, TrueOrder> state = statesOf(firstId).floorEntry(position);
        return state == null ? null : state.getValue();
    }

    boolean wasTriggeredBy(String firstId, long position) {
        return triggerPositions.getOrDefault(firstId, Long.MAX_VALUE) <= position;
    }

    private NavigableMap<Long, TrueOrder> statesOf(String firstId) {
        return statesByFirstId.computeIfAbsent(firstId, first -> new TreeMap<>());
    }

    private TrueOrder order(String firstId) {
        List<TrueOrder> steps = stepsOf(firstId);
        return steps.get(steps.size() - 1);
    }

    private void onAction(int shard, EventReader event) {
        var action = new Action();
        action.set(event.action);
        if (event.stepKind == StepKind.OFFER) {
            action.side = Side.SELL;
            action.price = action.terms().offerPrice;
            action.quantity = action.terms().offerQuantity;
        }
        var entry = new Sequenced(
                action,
                event.stepKind,
                shard,
                event.position,
                event.epoch,
                event.result.sequence,
                event.result.outcome,
                event.cancelCause,
                event.result.orderId,
                event.result.openQuantity,
                event.result.filledQuantity,
                event.result.fillCount);
        if (event.stepKind == StepKind.ACTION && entriesById.put(entry.id(), entry) != null) {
            throw new SimulationFailure("an ID was sequenced twice: " + entry);
        }
        latest = entry;
        fillIndex = 0;
        if (event.stepKind == StepKind.UNCROSS) {
            return; // Its fills say all.
        }
        if (action.isQuote()) {
            onQuoteSide(entry);
            return;
        }
        if (entry.isTrigger()) {
            triggerPositions.put(entry.firstId(), entry.position());
        }
        TrueOrder before = orderAt(entry.orderKey(), entry.position());
        TrueOrder after = !action.hasRef() ? TrueOrder.of(entry) : before == null ? null : amend(before, entry);
        String previousId = acceptedIds.getOrDefault(entry.firstId(), entry.firstId());
        if (before != null
                && action.hasRef()
                && !action.isByVenue()
                && !entry.isRefusedAmendment()
                && entry.outcome() != Outcome.CANCELLED) {
            acceptedIds.put(entry.firstId(), entry.id());
        }
        owe(new TrueReport.Ack(entry, after, previousId), entry.session(), entry.session());
        if (after != null) {
            keep(after);
        }
    }

    private void onQuoteSide(Sequenced side) {
        TrueOrder order = null;
        if (side.orderId() == side.sequence()) {
            order = keep(TrueOrder.of(side));
            sideKeys.put(List.of((long) side.action().instrument, side.orderId()), side.orderKey());
        } else if (side.outcome() == Outcome.RESTED) {
            TrueOrder kept = order(
                    Objects.requireNonNull(sideKeys.get(List.of((long) side.action().instrument, side.orderId()))));
            order = keep(kept.amended(side.id(), kept.price(), kept.filled() + side.action().quantity));
        }
        owe(new TrueReport.Ack(side, order, side.id()), side.session(), side.session());
    }

    private void onBust(int shard, EventReader event) {
        MarketControl.Bust trade = event.bust();
        var nothing = new Action();
        nothing.instrument = trade.instrument();
        var entry = new Sequenced(
                nothing,
                StepKind.CANCEL,
                shard,
                event.position,
                event.epoch,
                event.result.sequence,
                Outcome.CANCELLED,
                CancelCause.OPERATOR,
                0,
                0,
                0,
                0);
        latest = entry;
        for (MarketControl.Party party : List.of(trade.buyer(), trade.seller())) {
            TrueOrder order =
                    keep(order(keyOf(party.id().toString(), party.orderId())).busted(trade.price(), trade.quantity()));
            boolean isMaker = order.side() != trade.takerSide();
            int owner = order.origin().session();
            int taker =
                    Objects.requireNonNull(takingSessions.get(List.of((long) trade.instrument(), trade.sequence())));
            owe(new TrueReport.Bust(entry, order, isMaker, trade), isMaker ? owner : taker, owner);
        }
    }

    private static TrueOrder amend(TrueOrder order, Sequenced entry) {
        Action action = entry.action();
        if (entry.isRefusedAmendment() || entry.isTrigger()) {
            return order;
        }
        if (entry.cancelCause() == CancelCause.EXPIRY) {
            return order.expired();
        }
        if (entry.outcome() == Outcome.CANCELLED || entry.cancelCause() != CancelCause.NONE) {
            return order.cancelled(action.isByVenue() ? order.latestId() : entry.id());
        }
        return action.kind == ActionKind.REPLACE
                ? order.amended(entry.id(), action.price, action.quantity)
                : order.amended(entry.id(), order.price(), order.quantity() - action.quantity);
    }

    private void onFill(String makerId, long price, long quantity) {
        Sequenced entry = Objects.requireNonNull(latest);
        tellDecrement(entry);
        TrueOrder taker = keep(order(entry.orderKey()).traded(price, quantity));
        TrueOrder maker = keep(order(makerId).traded(price, quantity));
        takingSessions.put(List.of((long) entry.action().instrument, entry.sequence()), entry.session());
        int makerSession = maker.origin().session();
        owe(
                new TrueReport.Fill(entry, taker, false, fillIndex, price, quantity),
                entry.session(),
                taker.origin().session());
        owe(new TrueReport.Fill(entry, maker, true, fillIndex, price, quantity), makerSession, makerSession);
        fillIndex++;
    }

    private void onCut(String firstId, long quantity) {
        Sequenced entry = Objects.requireNonNull(latest);
        // The step of a side that a quote has kept has already made it smaller.
        TrueOrder found = order(firstId);
        TrueOrder order = found.origin().orderId() == entry.orderId() ? found : keep(found.cutBy(quantity));
        owe(
                new TrueReport.Cut(entry, order),
                order.origin().session(),
                order.origin().session());
        if (!entry.action().isQuote()
                && order(entry.firstId()).origin().action().terms().selfTrade == SelfTradeMode.DECREMENT) {
            decrement += quantity;
        }
    }

    private void tellDecrement(Sequenced entry) {
        if (decrement > 0) {
            TrueOrder order = keep(order(entry.orderKey()).cutBy(decrement));
            owe(
                    new TrueReport.Decrement(entry, order, fillIndex),
                    entry.session(),
                    entry.fillCount() > 0 ? order.origin().session() : entry.session());
        }
        decrement = 0;
    }

    private void endStep(Sequenced entry) {
        TrueOrder order = orderAt(entry.orderKey(), entry.position());
        if (entry.outcome() == Outcome.RESTED || entry.outcome() == Outcome.PARKED) {
            tellDecrement(entry);
        } else if (order != null && order.open() > 0 && !entry.isRefusedAmendment()) {
            decrement = 0;
            TrueOrder ended = keep(order.cancelled(order.latestId()));
            int owner = entry.fillCount() > 0 ? order.origin().session() : entry.session();
            owe(new TrueReport.CancelledRest(entry, ended), entry.session(), owner);
        }
    }

    private TrueOrder keep(TrueOrder order) {
        stepsOf(order.origin().orderKey()).add(order);
        statesOf(order.origin().orderKey()).put(Objects.requireNonNull(latest).position(), order);
        return order;
    }

    private void owe(TrueReport report, int sender, int owner) {
        reportsByName.put(report.name(), report);
        int shard = report.cause().shard();
        reportsOf(sender, shard).add(report);
        if (owner != sender) {
            reportsOf(owner, shard).add(report);
        }
        if (!report.cause().isRefusedAmendment()) {
            reportsOf(ALL_SESSIONS, shard).add(report);
        }
    }
}
