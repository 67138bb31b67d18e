package halyard.referencebook;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.CallKind;
import halyard.orders.Corridor;
import halyard.orders.KeptPrice;
import halyard.orders.Setting;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import halyard.orders.TradingPhase;
import halyard.orders.TradingState;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;

/** What must hold of one instrument after every input, worked out from the inputs and the steps. */
final class Invariants {

    private final ReferenceBooks books;
    private final int instrument;
    private final Follower follower = new Follower();
    private final Map<Corridor, Long> widths = new EnumMap<>(Corridor.class);
    private final Set<Long> reachedStops = new HashSet<>();
    private Setting.Limits limits;
    private TradingPhase phase = TradingPhase.CONTINUOUS;
    private TradingState state = TradingState.OPEN;
    private boolean isClosing;
    private boolean hasCloseLapsed;
    private long last;
    private long staticReference;

    Invariants(ReferenceBooks books, int instrument) {
        this.books = books;
        this.instrument = instrument;
        limits = Setting.Limits.widest(instrument);
    }

    void check(long nowMicros, Input input, List<Step> steps) {
        noteSetting(input);
        hasCloseLapsed |= isClosing && input instanceof Input.EndOfDay;
        var auctionTrades = new ArrayList<Execution>();
        List<RestingOrder> beforeUncross = List.copyOf(follower.open.values());
        for (Step step :
                steps.stream().filter(any -> any.instrument() == instrument).toList()) {
            List<Execution> trades = follower.follow(step);
            trades.forEach(trade -> checkAnyTrade(trade, nowMicros));
            if (step instanceof Step.OfOrder own && own.cause() == Cause.UNCROSS) {
                auctionTrades.addAll(trades);
            } else if (step instanceof Step.OfOrder own) {
                checkContinuousStep(input, own, trades);
                beforeUncross = List.copyOf(follower.open.values());
            } else if (step instanceof Step.PhaseChange change) {
                phase = change.phase();
                state = change.state();
                isClosing = phase != TradingPhase.CONTINUOUS && change.kind() == CallKind.CLOSING;
                if (hasCloseLapsed) {
                    assertThat(auctionTrades)
                            .as("the trades of a close after its day")
                            .isEmpty();
                    hasCloseLapsed = isClosing;
                } else if (phase == TradingPhase.CONTINUOUS) {
                    checkUncross(beforeUncross, auctionTrades);
                }
            }
        }
        assertThat(reachedStops).as("stops that were reached and didn't run").isEmpty();
        checkOpenOrders(steps);
        checkMarket(books.market(instrument));
    }

    private void noteSetting(Input input) {
        if (input instanceof Input.OfInstrument named && named.instrument() != instrument) {
            return;
        }
        if (input instanceof Input.SetCorridor width) {
            widths.put(width.corridor(), width.basisPoints());
        } else if (input instanceof Input.SetLastPrice reference) {
            last = reference.price();
        } else if (input instanceof Input.SetStaticReference reference) {
            staticReference = reference.price();
        } else if (input instanceof Input.CorrectPrice price) {
            last = price.kept() == KeptPrice.LAST && last == price.wrong() ? price.right() : last;
            staticReference = price.kept() == KeptPrice.STATIC && staticReference == price.wrong()
                    ? price.right()
                    : staticReference;
        } else if (input instanceof Input.EndOfDay) {
            staticReference = last == 0 ? staticReference : last;
            follower.tradesOfToday.clear();
        } else if (input instanceof Input.Configure set
                && set.setting() instanceof Setting.Limits band
                && band.instrument() == instrument) {
            limits = band;
        }
    }

    private void checkAnyTrade(Execution trade, long nowMicros) {
        assertThat(state).isEqualTo(TradingState.OPEN);
        assertThat(trade.price()).isBetween(limits.minPrice(), limits.maxPrice());
        assertThat(trade.price())
                .isBetween(
                        trade.seller().price(),
                        trade.buyer().isMarket()
                                ? Long.MAX_VALUE
                                : trade.buyer().price());
        assertThat(trade.buyer().instructions().expiresMicros()).isGreaterThan(nowMicros);
        assertThat(trade.seller().instructions().expiresMicros()).isGreaterThan(nowMicros);
    }

    private void checkContinuousStep(Input input, Step.OfOrder step, List<Execution> trades) {
        for (Execution trade : trades) {
            assertThat(phase).isEqualTo(TradingPhase.CONTINUOUS);
            assertThat(trade.buyer().owner().account())
                    .isNotEqualTo(trade.seller().owner().account());
            checkInside(Corridor.DYNAMIC, last, trade.price());
            checkInside(Corridor.STATIC, staticReference, trade.price());
        }
        if (step.cause() == Cause.ACTION
                && input instanceof Input.Order sent
                && sent.action().timeInForce == TimeInForce.FOK) {
            assertThat(volume(trades)).isIn(0L, sent.action().quantity);
            assertThat(trades.isEmpty() && !step.ruling().cuts().isEmpty()).isFalse();
            assertThat(step.ruling().interrupts()).isFalse();
        }
        RestingOrder order = step.ruling().order();
        boolean wasReached = order != null && reachedStops.remove(order.id());
        if (step.cause() != Cause.BLOCK) {
            assertThat(step.cause() == Cause.TRIGGER).as("triggered").isEqualTo(wasReached);
        }
        noteTrades(trades);
    }

    private void checkInside(Corridor corridor, long reference, long price) {
        BigInteger room = BigInteger.valueOf(reference).multiply(BigInteger.valueOf(widths.getOrDefault(corridor, 0L)));
        if (room.signum() > 0) {
            assertThat(BigInteger.valueOf(Math.abs(price - reference)).multiply(BigInteger.valueOf(10_000)))
                    .isLessThanOrEqualTo(room);
        }
    }

    private void checkUncross(List<RestingOrder> orders, List<Execution> trades) {
        long most = LongStream.concat(
                        orders.stream().filter(RestingOrder::isPublic).mapToLong(RestingOrder::price),
                        LongStream.of(last))
                .filter(price -> price > 0)
                .map(price -> Math.min(willing(orders, Side.BUY, price), willing(orders, Side.SELL, price)))
                .max()
                .orElse(0);
        assertThat(volume(trades)).isEqualTo(most);
        assertThat(trades.stream().map(Execution::price).distinct()).hasSizeLessThan(2);
        noteTrades(trades);
        staticReference = trades.isEmpty() ? staticReference : last;
    }

    private void noteTrades(List<Execution> trades) {
        for (Execution trade : trades) {
            last = trade.price();
            for (RestingOrder order : follower.open.values()) {
                long stop = order.instructions().stopPrice();
                if (stop != 0
                        && state == TradingState.OPEN
                        && (order.side() == Side.BUY ? last >= stop : last <= stop)) {
                    reachedStops.add(order.id());
                }
            }
        }
    }

    private void checkOpenOrders(List<Step> steps) {
        List<RestingOrder> quotes = follower.open.values().stream()
                .filter(order -> order.instructions().quote())
                .toList();
        assertThat(quotes)
                .map(quote -> quote.owner().account() + " " + quote.side())
                .doesNotHaveDuplicates();
        for (Step step : steps) {
            if (step instanceof Step.Freeze freeze) {
                assertThat(quotes).noneMatch(quote -> quote.owner().account() == freeze.account());
            }
        }
        if (phase == TradingPhase.CONTINUOUS) {
            assertThat(follower.open.values())
                    .allMatch(order -> order.isParked()
                            || (order.isPublic() && !order.instructions().auctionOnly()));
            long bid = follower.publicQueue(Side.BUY).stream()
                    .mapToLong(RestingOrder::price)
                    .max()
                    .orElse(0);
            assertThat(follower.publicQueue(Side.SELL)).allMatch(offer -> offer.price() > bid);
        }
    }

    private void checkMarket(Market market) {
        assertThat(market.openOrders()).isEqualTo(List.copyOf(follower.open.values()));
        assertThat(market.phase()).isEqualTo(phase);
        assertThat(market.lastPrice()).isEqualTo(last);
        for (Side side : Side.values()) {
            assertThat(books.orders(instrument, side).stream()
                            .filter(RestingOrder::isPublic)
                            .toList())
                    .isEqualTo(follower.publicQueue(side));
            assertThat(market.use(1, side)).isEqualTo(follower.use(1, side));
        }
        state = market.state();
    }

    private static long volume(List<Execution> trades) {
        return trades.stream().mapToLong(Execution::quantity).sum();
    }

    private static long willing(List<RestingOrder> orders, Side side, long price) {
        return orders.stream()
                .filter(order -> order.side() == side && !order.isParked() && order.accepts(price))
                .mapToLong(RestingOrder::open)
                .sum();
    }
}
