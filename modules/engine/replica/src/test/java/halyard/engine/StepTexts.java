package halyard.engine;

import halyard.events.EventReader;
import halyard.orders.Fill;
import halyard.orders.Notice;
import halyard.orders.OpenOrder;
import halyard.orders.OrderDetails;
import halyard.orders.OrderTerms;
import halyard.orders.Result;
import halyard.orders.Side;
import halyard.referencebook.AuctionPrice;
import halyard.referencebook.Cause;
import halyard.referencebook.Instructions;
import halyard.referencebook.RestingOrder;
import halyard.referencebook.Ruling;
import halyard.referencebook.Step;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts the reference book's steps and the engine's events in the same words. */
final class StepTexts {
    private StepTexts() {}

    static List<String> of(Step step) {
        if (!(step instanceof Step.OfOrder own)) {
            return List.of(
                    step instanceof Step.Bust bust
                            ? text(
                                    step.instrument(),
                                    step.sequence(),
                                    "busts",
                                    bust.trade().sequence(),
                                    bust.trade().index())
                            : noticeOf(step).toString());
        }
        Ruling ruling = own.ruling();
        // The comparison has an operator do the sweeps' cancels.
        Cause cause = Set.of(Cause.BLOCK, Cause.END_OF_DAY, Cause.DELISTING).contains(own.cause())
                ? Cause.OPERATOR
                : own.cause();
        var texts = new ArrayList<>(List.of(text(
                step.instrument(),
                step.sequence(),
                cause,
                ruling.outcome(),
                ruling.change(),
                ruling.order() == null ? "" : brief(ruling.order()))));
        for (int i = 0; i <= ruling.trades().size(); i++) {
            for (Ruling.Cut cut : ruling.cuts()) {
                if (cut.tradesBefore() == i) {
                    texts.add(text("cut", cut.quantity(), of(cut.order())));
                }
            }
            if (i < ruling.trades().size()) {
                Ruling.Trade trade = ruling.trades().get(i);
                texts.add(text(
                        "fill", trade.quantity(), trade.price(), trade.maker().owner(), brief(trade.maker())));
            }
        }
        return texts;
    }

    static @Nullable String of(EventReader event) {
        Result result = event.result;
        Fill fill = event.fill;
        return switch (event.kind) {
            case EPOCH_START -> null;
            case CONTROL ->
                event.control instanceof Notice notice && !(notice instanceof Notice.StateChange)
                        ? notice.toString()
                        : null;
            case BUST ->
                text(
                        event.action.instrument,
                        result.sequence,
                        "busts",
                        event.bust().sequence(),
                        event.bust().index());
            case CUT -> text("cut", event.cut.quantity, of(event.cut.order));
            case FILL ->
                text(
                        "fill",
                        fill.quantity,
                        fill.price,
                        new RestingOrder.Owner(fill.makerAccount, fill.makerSession, fill.makerId),
                        brief(
                                fill.makerOrderId,
                                result.side.opposite(),
                                fill.makerOpenQuantity,
                                fill.makerFilledQuantity,
                                fill.makerDetails));
            case ACTION ->
                text(
                        event.action.instrument,
                        result.sequence,
                        causeOf(event),
                        result.outcome,
                        result.change,
                        result.orderId == 0
                                ? ""
                                : brief(
                                        result.orderId,
                                        result.side,
                                        result.openQuantity,
                                        result.filledQuantity,
                                        result.details));
        };
    }

    static String of(RestingOrder order) {
        return text(
                brief(order),
                order.owner(),
                order.price(),
                order.open() == 0 ? 0 : order.priority(),
                order.postOnly(),
                order.instructions());
    }

    static String of(OpenOrder order) {
        OrderTerms terms = order.details.terms;
        return text(
                brief(order.orderId, order.side, order.openQuantity, order.filledQuantity, order.details),
                new RestingOrder.Owner(order.account, order.session, order.clientId),
                order.price,
                order.openQuantity == 0 ? 0 : order.priority,
                order.postOnly,
                new Instructions(
                        terms.stopPrice,
                        terms.peak,
                        terms.expiresMicros,
                        terms.selfTrade,
                        terms.auctionOnly,
                        order.forTheDay,
                        terms.quote));
    }

    private static Cause causeOf(EventReader event) {
        return switch (event.stepKind) {
            case ACTION -> Cause.ACTION;
            case BID, OFFER -> Cause.QUOTE;
            case TRIGGER -> Cause.TRIGGER;
            case UNCROSS -> Cause.UNCROSS;
            case CANCEL ->
                switch (event.cancelCause) {
                    case END_OF_AUCTION -> Cause.UNCROSS;
                    case BLOCK, DELISTING -> Cause.OPERATOR;
                    default -> Cause.valueOf(event.cancelCause.name());
                };
        };
    }

    private static Notice noticeOf(Step step) {
        int instrument = step.instrument();
        long sequence = step.sequence();
        if (step instanceof Step.PhaseChange change) {
            return new Notice.PhaseChange(instrument, sequence, change.phase(), change.kind(), change.state());
        } else if (step instanceof Step.Indicative indicative) {
            AuctionPrice price = Objects.requireNonNullElse(
                    indicative.price(), new AuctionPrice(0, BigInteger.ZERO, BigInteger.ZERO));
            return new Notice.Indicative(
                    instrument,
                    sequence,
                    price.price(),
                    price.demand().longValue(),
                    price.supply().longValue(),
                    indicative.bid(),
                    indicative.offer());
        } else if (step instanceof Step.OfficialPrice price) {
            return new Notice.OfficialPrice(
                    instrument,
                    sequence,
                    price.kind(),
                    price.price(),
                    price.volume().longValue(),
                    price.timeMicros());
        } else if (step instanceof Step.Freeze freeze) {
            return new Notice.Freeze(instrument, sequence, freeze.account(), freeze.trip());
        } else if (step instanceof Step.RepeatedBust bust) {
            return new Notice.RepeatedBust(instrument, sequence, bust.first().sequence());
        } else if (step instanceof Step.Declined declined) {
            return new Notice.Declined(
                    instrument,
                    sequence,
                    Notice.Reason.valueOf(declined.reason().name()));
        }
        return new Notice.Delisting(instrument, sequence);
    }

    private static String brief(RestingOrder order) {
        return text(
                "order",
                order.id(),
                order.side(),
                "open",
                order.open(),
                "filled",
                order.filled(),
                "shown",
                order.isPublic() ? order.shown() : 0);
    }

    private static String brief(long orderId, Side side, long open, long filled, OrderDetails details) {
        return text("order", orderId, side, "open", open, "filled", filled, "shown", details.shownOf(open));
    }

    private static String text(Object... words) {
        return String.join(" ", Stream.of(words).map(Object::toString).toList());
    }
}
