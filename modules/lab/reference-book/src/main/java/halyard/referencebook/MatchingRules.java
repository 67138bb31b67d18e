package halyard.referencebook;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Outcome;
import halyard.orders.TimeInForce;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a new, cancel, reduce, replace or trigger does. The rules only read the book, so a caller may just ask. */
public final class MatchingRules {
    private final ReferenceBook book;
    private final Claim claim;
    private final Conditions conditions;

    public MatchingRules(ReferenceBook book) {
        this(book, Claim.NONE, Conditions.FREE);
    }

    /**
     * For a caller that tests a claim about an action.
     *
     * @param obstacle a resting order to be taken for one of the acting account's
     * @param maxTrades a ruling that needs more is cut short at one more, and is of no other use
     */
    public MatchingRules(ReferenceBook book, @Nullable RestingOrder obstacle, long maxTrades) {
        this(book, new Claim(obstacle, maxTrades), Conditions.FREE);
    }

    MatchingRules(ReferenceBook book, Claim claim, Conditions conditions) {
        this.book = book;
        this.claim = claim;
        this.conditions = conditions;
    }

    public MatchingRules within(Band band) {
        return new MatchingRules(
                book,
                claim,
                new Conditions(band, conditions.corridors(), conditions.inCall(), conditions.meetingsLeft()));
    }

    /** An order whose next trade would be outside them begins a call. */
    public MatchingRules between(Band corridors) {
        return new MatchingRules(
                book,
                claim,
                new Conditions(conditions.band(), corridors, conditions.inCall(), conditions.meetingsLeft()));
    }

    public MatchingRules inCall(boolean inCall) {
        return new MatchingRules(
                book,
                claim,
                new Conditions(conditions.band(), conditions.corridors(), inCall, conditions.meetingsLeft()));
    }

    /** An order's remainder is cancelled after so many trades and cuts. */
    public MatchingRules withMeetingsLeft(long meetings) {
        return new MatchingRules(
                book, claim, new Conditions(conditions.band(), conditions.corridors(), conditions.inCall(), meetings));
    }

    /** Rules on an action. {@code named} is the open order that its ref ID names, if there is one. */
    public Ruling decide(Action action, long sequence, @Nullable RestingOrder named) {
        return decide(action, sequence, named, null);
    }

    /** The same, when an operator's settings may call for a refusal. A reservation or a missing order goes first. */
    public Ruling decide(Action action, long sequence, @Nullable RestingOrder named, @Nullable Outcome refusal) {
        Instructions asked =
                action.hasTerms() ? Instructions.of(action.timeInForce, action.terms()) : Instructions.PLAIN;
        boolean suits = action.kind != ActionKind.NEW || suitsPhase(action, asked, conditions.inCall());
        return decide(
                action,
                asked,
                sequence,
                named,
                Decision.firstOf(Decision.of(refusal), suits ? null : Decision.REFUSED_PHASE));
    }

    Ruling decide(
            Action action,
            Instructions asked,
            long sequence,
            @Nullable RestingOrder named,
            @Nullable Decision refusal) {
        if (action.kind == ActionKind.NEW) {
            return place(action, asked, sequence, refusal);
        }
        if (action.kind == ActionKind.CANCEL && action.reservation) {
            return Ruling.unchanged(Decision.RESERVED, null);
        }
        if (named == null) {
            return Ruling.unchanged(Decision.REFUSED_NO_OPEN_ORDER, null);
        }
        if (action.kind == ActionKind.REPLACE && !onlyShrinks(action, named)) {
            return move(named, action, asked, sequence, refusal);
        }
        return refusal != null ? Ruling.unchanged(refusal, named) : shrink(named, openAfter(action, named));
    }

    /** A triggered stop is an incoming order. Where the band would refuse one, it is cancelled (S5). */
    public Ruling trigger(RestingOrder stop, long sequence) {
        RestingOrder order = stop.under(stop.instructions().triggered()).withPriority(book.priorityAt(sequence));
        boolean limitIsOutsideBand = !order.isMarket() && !conditions.band().holds(order.price());
        return limitIsOutsideBand || refusalByBook(order) != null
                ? Ruling.withoutTrades(Decision.CANCELLED_UNFILLED, stop, order.withOpen(0))
                : enter(order, true, stop);
    }

    /** Whether what is left of a new order may stay open. A plain market order is ioc. */
    static boolean mayWait(Action action, Instructions asked) {
        boolean isPlainMarket = action.price == Action.MARKET_PRICE && !asked.hasStop() && !asked.auctionOnly();
        return !isPlainMarket && action.timeInForce != TimeInForce.IOC && action.timeInForce != TimeInForce.FOK;
    }

    static boolean suitsPhase(Action order, Instructions asked, boolean inCall) {
        return inCall ? mayWait(order, asked) && !order.timeInForce.isPostOnly() : !asked.auctionOnly();
    }

    static Ruling shrink(RestingOrder order, long open) {
        if (open <= 0) {
            return Ruling.ending(Decision.CANCELLED, order);
        }
        return Ruling.withoutTrades(order.isParked() ? Decision.PARKED : Decision.RESTED, order, order.withOpen(open));
    }

    /** A side that another session's quote makes smaller is cut, so that its own session hears of it. */
    public static List<Ruling.Cut> cutsOfKeptSide(RestingOrder kept, long open, int quotingSession) {
        return open < kept.open() && kept.owner().session() != quotingSession
                ? List.of(new Ruling.Cut(kept.withOpen(open), kept.open() - open, Cause.QUOTE, 0))
                : List.of();
    }

    /** Brings in an order that nothing refuses. {@code before} is how it was open until now, if it was. */
    Ruling enter(RestingOrder order, boolean mayRest, @Nullable RestingOrder before) {
        if (order.isParked()) {
            return Ruling.withoutTrades(Decision.PARKED, before, order);
        }
        if (conditions.inCall()) {
            return Ruling.withoutTrades(Decision.RESTED, before, order.resting());
        }
        return new Match(book, order).run(conditions, claim, mayRest, before);
    }

    /** What an incoming order is refused for by the first resting order in its way. */
    @Nullable
    Decision refusalOnMeeting(RestingOrder order, @Nullable RestingOrder first) {
        if (conditions.inCall() || order.isParked() || first == null || !order.crosses(first)) {
            return null;
        }
        if (order.postOnly()) {
            return Decision.REFUSED_WOULD_CROSS;
        }
        return conditions.band().beginsAfter(first.price(), order.side()) ? Decision.REFUSED_PRICE_BAND : null;
    }

    private Ruling place(Action action, Instructions asked, long sequence, @Nullable Decision bySettings) {
        var owner = new RestingOrder.Owner(action.account, action.session, action.clientId.copy());
        boolean postOnly = action.timeInForce == TimeInForce.POST || action.timeInForce == TimeInForce.DAY_POST;
        long priority = priority(asked, sequence);
        var order = new RestingOrder(sequence, priority, owner, action.side, postOnly, action.price, action.quantity, 0)
                .under(asked);
        if (action.reservation) {
            return Ruling.unchanged(Decision.CANCELLED_ON_ARRIVAL, order.withOpen(0));
        }
        Decision refusal = Decision.firstOf(bySettings, refusalByBook(order));
        if (refusal != null) {
            return Ruling.unchanged(refusal, order.withOpen(0));
        }
        return action.timeInForce == TimeInForce.FOK ? fillOrKill(order) : enter(order, mayWait(action, asked), null);
    }

    /** A dry run decides, so one that can't fill cancels nothing of its account's, and starts no call (I4, T, V3). */
    private Ruling fillOrKill(RestingOrder order) {
        if (book.mightFill(order, claim.obstacle())) {
            Ruling dryRun = withMeetingsLeft(Long.MAX_VALUE).enter(order, false, null);
            long ordersMet = Stream.concat(
                            dryRun.trades().stream().map(Ruling.Trade::maker),
                            dryRun.cuts().stream().map(Ruling.Cut::order))
                    .mapToLong(RestingOrder::id)
                    .distinct()
                    .count();
            long traded =
                    dryRun.trades().stream().mapToLong(Ruling.Trade::quantity).sum();
            if ((traded == order.open() && ordersMet <= conditions.meetingsLeft())
                    || claim.isExceededBy(dryRun.trades())) {
                return dryRun;
            }
        }
        return Ruling.unchanged(Decision.CANCELLED_UNFILLED, order.withOpen(0));
    }

    private Ruling move(
            RestingOrder order, Action replace, Instructions asked, long sequence, @Nullable Decision bySettings) {
        Instructions instructions = order.instructions().replacedBy(asked);
        RestingOrder moved = order.movedTo(priority(instructions, sequence), replace.price, openAfter(replace, order))
                .under(instructions);
        Decision refusal = Decision.firstOf(bySettings, refusalByBook(moved));
        return refusal != null ? Ruling.unchanged(refusal, order) : enter(moved, true, order);
    }

    /** A replace always makes a parked stop the youngest (S6). */
    private static boolean onlyShrinks(Action replace, RestingOrder order) {
        long open = openAfter(replace, order);
        return open <= 0 || (!order.isParked() && order.keepsPriority(replace.price, open));
    }

    private static long openAfter(Action amendment, RestingOrder order) {
        return switch (amendment.kind) {
            case REDUCE -> order.open() - amendment.quantity;
            case REPLACE -> amendment.quantity - order.filled();
            default -> 0;
        };
    }

    private long priority(Instructions instructions, long sequence) {
        return instructions.hasStop() ? sequence : book.priorityAt(sequence);
    }

    private @Nullable Decision refusalByBook(RestingOrder order) {
        return refusalOnMeeting(order, book.best(order.side().opposite()));
    }
}
