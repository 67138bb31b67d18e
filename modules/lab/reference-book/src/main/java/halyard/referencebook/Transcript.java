package halyard.referencebook;

import static java.util.stream.Collectors.joining;

import halyard.orders.Side;
import halyard.orders.TradingPhase;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Steps and books in the words of the worked cases. */
final class Transcript {
    private final List<String> events = new ArrayList<>();
    private final String subject;
    private boolean interrupted;

    private Transcript(String subject) {
        this.subject = subject;
    }

    /** {@code subject} is the ID on the line, for results that name no order of their own. */
    static String of(String subject, List<Step> steps) {
        var transcript = new Transcript(subject);
        steps.forEach(transcript::add);
        return String.join("; ", transcript.events);
    }

    static String numbered(List<Step> steps) {
        return steps.stream()
                .filter(step -> !(step instanceof Step.Notice))
                .map(step -> step.sequence() + " "
                        + (step instanceof Step.OfOrder own
                                ? own.cause() + " " + own.ruling().change()
                                : "BUST"))
                .collect(joining("; "));
    }

    static String ofQueue(List<RestingOrder> orders) {
        return orders.stream()
                .map(order -> name(order) + " " + order.shown()
                        + (order.open() > order.shown() ? "+" + (order.open() - order.shown()) : "") + "@"
                        + (order.isMarket() ? "mkt" : order.price()))
                .collect(joining(" "));
    }

    static String ofPrice(@Nullable AuctionPrice price) {
        return price == null ? "none" : price.price() + " " + price.volume() + " " + price.surplus();
    }

    static String ofOfficial(Step.@Nullable OfficialPrice official) {
        return official == null ? "none" : official.volume() + "@" + official.price();
    }

    static String name(RestingOrder order) {
        String side = order.side() == Side.BUY ? ".b" : ".s";
        return order.owner().name() + (order.instructions().quote() ? side : "");
    }

    private void add(Step step) {
        if (step instanceof Step.OfOrder own) {
            addOrder(own);
        } else if (step instanceof Step.PhaseChange change) {
            String word = change.phase() == TradingPhase.VOLATILITY
                    ? "interruption"
                    : change.phase().name().toLowerCase(Locale.ROOT);
            // The cases tell of an interruption before the outcome of the order that began it.
            events.add(events.size() - (interrupted ? 1 : 0), word);
        } else if (step instanceof Step.Indicative shown) {
            events.add(
                    "indicative " + (shown.price() == null ? shown.bid() + "/" + shown.offer() : ofPrice(shown.price()))
                            + " at " + shown.sequence());
        } else if (step instanceof Step.Freeze freeze) {
            events.add("frozen " + freeze.account());
        } else if (step instanceof Step.Bust bust) {
            Execution trade = bust.trade();
            events.add("bust " + trade(trade.buyer(), trade.seller(), trade.quantity(), trade.price()));
        } else if (step instanceof Step.RepeatedBust repeat) {
            events.add("busted at " + repeat.first().sequence());
        } else if (step instanceof Step.Declined declined) {
            events.add("declined " + declined.reason());
        } else if (step instanceof Step.Delisting) {
            events.add("delisted");
        }
        interrupted = step instanceof Step.OfOrder own && own.ruling().interrupts();
    }

    private void addOrder(Step.OfOrder step) {
        Ruling ruling = step.ruling();
        RestingOrder order = ruling.order();
        if (step.cause() == Cause.QUOTE && (order == null || order.id() != step.sequence())) {
            // The cases tell only of a quote's new sides, and once of a refusal of both.
            if (ruling.decision().isRefusal() && events.isEmpty()) {
                events.add(subject + " " + ruling.decision());
            }
            return;
        }
        if (order == null) {
            events.add(subject + " " + ruling.decision());
            return;
        }
        if (step.cause() == Cause.TRIGGER) {
            events.add("trigger " + name(order));
        }
        addTradesAndCuts(order, ruling);
        if (step.cause() != Cause.UNCROSS || ruling.trades().isEmpty()) {
            events.add(name(order) + " " + (step.cause() == Cause.EXPIRY ? "EXPIRED" : ruling.decision()));
        }
    }

    private void addTradesAndCuts(RestingOrder taker, Ruling ruling) {
        for (int i = 0; i <= ruling.trades().size(); i++) {
            for (Ruling.Cut cut : ruling.cuts()) {
                if (cut.tradesBefore() == i
                        && cut.cause() == Cause.SELF_TRADE
                        && cut.order().open() == 0) {
                    events.add(name(cut.order()) + " " + Decision.CANCELLED_SELF_TRADE);
                }
            }
            if (i < ruling.trades().size()) {
                Ruling.Trade fill = ruling.trades().get(i);
                boolean buys = taker.side() == Side.BUY;
                events.add("trade "
                        + trade(
                                buys ? taker : fill.maker(),
                                buys ? fill.maker() : taker,
                                fill.quantity(),
                                fill.price()));
            }
        }
    }

    private static String trade(RestingOrder buyer, RestingOrder seller, long quantity, long price) {
        return name(buyer) + " " + name(seller) + " " + quantity + "@" + price;
    }
}
