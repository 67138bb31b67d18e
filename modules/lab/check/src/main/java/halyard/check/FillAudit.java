package halyard.check;

import halyard.clientprotocol.sbe.FeedEventCode;
import halyard.referencebook.RestingOrder;
import halyard.referencebook.Ruling;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Compares one action's fill reports with as much as is known of its trades, and looks for reports that are missing. */
final class FillAudit {
    private final Evidence evidence;
    private final Step step;
    private final Sighting survivor;
    private final @Nullable SeenAck ack;
    private final @Nullable List<FeedEvent> trades;
    private final @Nullable List<RestingOrder> makers;
    private final @Nullable Ruling ruling;
    private final RestingOrder.@Nullable Owner replaced;

    /** Each of the last four is null if it isn't known. The last is for a replace or an uncross: whose order it changes. */
    FillAudit(
            Evidence evidence,
            Step step,
            Sighting survivor,
            @Nullable List<FeedEvent> events,
            @Nullable List<RestingOrder> makers,
            @Nullable Ruling ruling,
            RestingOrder.@Nullable Owner replaced) {
        this.replaced = replaced;
        this.evidence = evidence;
        this.step = step;
        this.survivor = survivor;
        this.makers = makers;
        this.ruling = ruling;
        ack = step.acked.isEmpty() ? null : step.acked.get(0).ack();
        trades = events == null ? null : tradesAmong(events);
    }

    /** Orders up to {@code lastUnknownTradeBusted} may have lost fills that the record can't name. */
    void run(long lastUnknownTradeBusted) {
        if (ack != null && trades != null && ack.fillCount != trades.size()) {
            evidence.findings.report(
                    Promise.RIGHT, ack, "disagrees with the feed, which has " + trades.size() + " trades");
        }
        if (ack != null && ack.repeat) {
            requireFirstAck(ack, step.acked.get(0));
        }
        int count = trades != null ? trades.size() : ack != null ? ack.fillCount : Integer.MAX_VALUE;
        if (ruling != null && !(ruling.cuts().isEmpty() && step.cuts.isEmpty())) {
            checkCuts(ruling.cuts(), lastUnknownTradeBusted);
        }
        if (count == 0 && step.fills.isEmpty()) {
            return;
        }
        var takerReports = new BitSet();
        var ownerReports = new BitSet();
        var makerReports = new BitSet();
        for (SeenFill fill : step.fills) {
            if (fill.index < 0 || fill.index >= count) {
                evidence.findings.report(
                        Promise.FENCED,
                        fill,
                        "is not in the surviving history, where that action made " + count + " fills");
                continue;
            }
            String fault = faultOf(fill);
            if (fault != null) {
                evidence.findings.report(fill.repeat ? Promise.IDEMPOTENT : Promise.RIGHT, fill, "is wrong: " + fault);
            }
            if (!fill.repeat && fill.maker) {
                makerReports.set(fill.index);
            } else if (!fill.repeat) {
                if (ack != null && fill.session == ack.session) {
                    takerReports.set(fill.index);
                }
                if (replaced != null && fill.session == replaced.session()) {
                    ownerReports.set(fill.index);
                }
            }
        }
        requireReports(takerReports, makerReports);
        requireOwnersReports(ownerReports, count);
    }

    private void checkCuts(List<Ruling.Cut> due, long lastUnknownTradeBusted) {
        var orders = new HashMap<Long, RestingOrder>();
        due.forEach(cut -> orders.put(cut.order().id(), cut.order()));
        for (SeenAck cut : step.cuts) {
            RestingOrder order = orders.get(cut.orderId);
            if (order != null && KnownBook.isAnonymous(order)) {
                continue; // Only what the feed shows of it is known.
            }
            if (order == null
                    || order.open() != cut.openQuantity
                    || order.filled() < cut.filledQuantity
                    || (order.filled() > cut.filledQuantity && order.id() > lastUnknownTradeBusted)
                    || !order.owner().equals(new RestingOrder.Owner(cut.account, cut.session, cut.refId))) {
                evidence.findings.report(Promise.RIGHT, cut, "is wrong: the rules leave " + order);
            }
        }
        step.cuts.forEach(cut -> orders.remove(cut.orderId));
        for (RestingOrder untold : orders.values()) {
            if (evidence.coverage.covers(
                    untold.owner().session(), untold.owner().account(), survivor.stamp)) {
                evidence.findings.report(
                        Promise.ORDERED, survivor, "cut order " + untold.id() + ", whose session was never told");
            }
        }
    }

    private @Nullable String faultOf(SeenFill fill) {
        if (trades != null) {
            FeedEvent trade = trades.get(fill.index);
            if (fill.price != trade.price()
                    || fill.quantity != trade.quantity()
                    || (fill.side == trade.side()) != fill.maker
                    || (fill.maker && fill.orderId != trade.orderId())) {
                return "the trade was " + trade;
            }
        }
        return fill.maker ? makerFault(fill) : takerFault(fill);
    }

    private @Nullable String makerFault(SeenFill fill) {
        if (ack != null && fill.account == ack.account) {
            return "the account traded with itself";
        }
        if (makers == null) {
            return null;
        }
        RestingOrder maker = makers.get(fill.index);
        String fault = faultOfRest(fill, maker, maker.open());
        if (fault != null) {
            return fault;
        }
        RestingOrder.Owner owner = maker.owner();
        return KnownBook.isAnonymous(maker)
                        || owner.equals(new RestingOrder.Owner(fill.account, fill.session, fill.clientId))
                ? null
                : "the order is account " + owner.account() + "'s " + owner.name() + ", of session " + owner.session();
    }

    private @Nullable String takerFault(SeenFill fill) {
        if (ack != null
                && (fill.account != ack.account
                        || fill.orderId != ack.orderId
                        || !fill.clientId.equals(ack.hasRef() ? ack.refId : ack.clientId)
                        || (!fill.repeat
                                && !ack.repeat
                                && fill.session != ack.session
                                && !mayOwnReplacedOrder(fill, ack)))) {
            return "it doesn't belong to session " + ack.session + " and " + ack;
        }
        RestingOrder buyer = ack == null && ruling != null ? ruling.order() : null;
        if (buyer != null
                && (fill.orderId != buyer.id()
                        || !(KnownBook.isAnonymous(buyer) || buyer.owner().session() == fill.session))) {
            return "the uncross filled order " + buyer.id() + " of session "
                    + buyer.owner().session();
        }
        return ruling == null
                ? null
                : faultOfRest(
                        fill,
                        Objects.requireNonNull(ruling.order()),
                        ruling.trades().get(fill.index).takerLeft());
    }

    private @Nullable String faultOfRest(SeenFill fill, RestingOrder order, long left) {
        boolean mayHideMore = evidence.hasMarket && KnownBook.isAnonymous(order);
        return fill.openQuantity == left || (mayHideMore && fill.openQuantity > left)
                ? null
                : "the order had " + left + " left";
    }

    private boolean mayOwnReplacedOrder(SeenFill fill, SeenAck replace) {
        return replace.hasRef() && (replaced == null || replaced.session() == fill.session);
    }

    private void requireOwnersReports(BitSet reports, int count) {
        int firstMissing = reports.nextClearBit(0);
        if (replaced != null
                && firstMissing < count
                && evidence.coverage.covers(replaced.session(), replaced.account(), survivor.stamp)) {
            evidence.findings.report(
                    Promise.ORDERED,
                    ack == null ? survivor : ack,
                    "made an order of session " + replaced.session() + " trade, which never got fill " + firstMissing);
        }
    }

    private void requireReports(BitSet takerReports, BitSet makerReports) {
        int firstMissing = takerReports.nextClearBit(0);
        if (ack != null
                && !ack.repeat
                && firstMissing < ack.fillCount
                && evidence.coverage.covers(ack.session, ack.account, ack.stamp)) {
            evidence.findings.report(
                    Promise.ORDERED, ack, "was not followed by the taker's report of fill " + firstMissing);
        }
        for (int i = 0; makers != null && i < makers.size(); i++) {
            RestingOrder.Owner owner = makers.get(i).owner();
            if (!makerReports.get(i) && evidence.coverage.covers(owner.session(), owner.account(), survivor.stamp)) {
                evidence.findings.report(
                        Promise.ORDERED,
                        survivor.seenAt,
                        "session " + owner.session() + " never got the maker's report of fill " + i + " at "
                                + survivor.stamp + ", for account " + owner.account() + "'s " + owner.name());
            }
        }
    }

    private void requireFirstAck(SeenAck repeat, AckedAction acked) {
        if (acked.sentHere()
                && !acked.candidates().isEmpty()
                && acked.candidates().stream()
                        .allMatch(terms -> evidence.coverage.covers(terms.session(), repeat.account, repeat.stamp))) {
            evidence.findings.report(Promise.ORDERED, repeat, "repeats an ack that its session's reports left out");
        }
    }

    private static List<FeedEvent> tradesAmong(List<FeedEvent> events) {
        var trades = new ArrayList<FeedEvent>(0);
        for (FeedEvent event : events) {
            if (event.kind() == FeedEventCode.TRADE) {
                trades.add(event);
            }
        }
        return trades;
    }
}
