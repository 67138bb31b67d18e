package halyard.referencebook;

import static java.math.BigInteger.ZERO;
import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import halyard.orders.Side;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A price, with all that would be bought and all that would be sold at it. */
public record AuctionPrice(long price, BigInteger demand, BigInteger supply) {
    public BigInteger volume() {
        return demand.min(supply);
    }

    public BigInteger surplus() {
        return demand.subtract(supply);
    }

    /** The price at which a book uncrosses (A3), or null if nothing would trade. */
    public static @Nullable AuctionPrice of(ReferenceBook book, long lastPrice) {
        return of(book, lastPrice, RestingOrder::open);
    }

    /** The same, if each order had only the quantity that counts. */
    static @Nullable AuctionPrice of(ReferenceBook book, long lastPrice, ToLongFunction<RestingOrder> counted) {
        List<AuctionPrice> kept = candidates(book, lastPrice, counted);
        if (kept.isEmpty()) {
            return null;
        }
        kept = firstBy(comparing(AuctionPrice::volume).reversed(), kept);
        kept = firstBy(comparing(candidate -> candidate.surplus().abs()), kept);
        kept = towardsTheSurplus(kept);
        // With no last price this measures from 0, and so takes the lowest.
        return Collections.min(kept, comparingLong(candidate -> Math.abs(candidate.price - lastPrice)));
    }

    /** Every limit in the book, and the last price, if something would trade there. */
    private static List<AuctionPrice> candidates(
            ReferenceBook book, long lastPrice, ToLongFunction<RestingOrder> counted) {
        NavigableSet<Long> prices = new TreeSet<>();
        for (Side side : Side.values()) {
            book.queue(side).stream().filter(order -> !order.isMarket()).forEach(order -> prices.add(order.price()));
        }
        if (lastPrice != ReferencePrices.NONE) {
            prices.add(lastPrice);
        }
        Map<Long, BigInteger> demand = willingAt(prices.descendingSet(), book, Side.BUY, counted);
        Map<Long, BigInteger> supply = willingAt(prices, book, Side.SELL, counted);
        return prices.stream()
                .map(price ->
                        new AuctionPrice(price, demand.getOrDefault(price, ZERO), supply.getOrDefault(price, ZERO)))
                .filter(candidate -> candidate.volume().signum() > 0)
                .toList();
    }

    /** How much of a side accepts each price. The prices come in the order of that side's queue. */
    private static Map<Long, BigInteger> willingAt(
            NavigableSet<Long> prices, ReferenceBook book, Side side, ToLongFunction<RestingOrder> counted) {
        var uncounted = new ArrayDeque<>(book.queue(side));
        var totals = new HashMap<Long, BigInteger>();
        BigInteger total = ZERO;
        for (long price : prices) {
            while (!uncounted.isEmpty() && uncounted.element().accepts(price)) {
                total = total.add(BigInteger.valueOf(counted.applyAsLong(uncounted.remove())));
            }
            totals.put(price, total);
        }
        return totals;
    }

    private static List<AuctionPrice> firstBy(Comparator<AuctionPrice> order, List<AuctionPrice> candidates) {
        AuctionPrice first = Collections.min(candidates, order);
        return candidates.stream()
                .filter(other -> order.compare(first, other) == 0)
                .toList();
    }

    /** The highest with a buy surplus, the lowest with a sell surplus, and all that have none. */
    private static List<AuctionPrice> towardsTheSurplus(List<AuctionPrice> candidates) {
        var kept = new ArrayList<>(withSurplus(0, candidates).toList());
        withSurplus(1, candidates).max(comparingLong(AuctionPrice::price)).ifPresent(kept::add);
        withSurplus(-1, candidates).min(comparingLong(AuctionPrice::price)).ifPresent(kept::add);
        return kept;
    }

    private static Stream<AuctionPrice> withSurplus(int sign, List<AuctionPrice> candidates) {
        return candidates.stream().filter(candidate -> candidate.surplus().signum() == sign);
    }
}
