package halyard.book;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.book.memory.BookMemory;
import halyard.book.records.Book;
import halyard.book.records.Ladder;
import halyard.book.records.Ladders;
import halyard.book.resting.RestingOrders;
import halyard.orders.Action;
import halyard.orders.Side;
import java.lang.ref.Reference;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

@SuppressWarnings("ReachabilityFenceUsage")
class LadderTest {
    /** The ladder swells and shrinks twice, through the sizes at which forks start and stop keeping totals. */
    @Property(tries = 30)
    void bestLevelAndTotalsAreThoseOfASortedMap(@ForAll long seed, @ForAll Side side) {
        var random = new SplittableRandom(seed);
        long highest = Math.min(1L << random.nextInt(11, 51), Action.MAX_PRICE);
        var resting = new RestingOrders(1, BookMemory.UNBOUNDED);
        Ladders ladders = resting.ladders();
        long ladder = Book.ladder(resting.book(1), side);
        var quantities = new TreeMap<Long, Long>();
        for (int i = 0; i < 6000; i++) {
            long price = 1 + random.nextLong(highest);
            long rank = Ladder.rankOf(ladder, price);
            Long near = quantities.ceilingKey(rank);
            boolean swelling = i / 1500 % 2 == 0;
            if (near != null && random.nextInt(10) < (swelling ? 1 : 10)) {
                int level = ladders.levelAt(ladder, near);
                ladders.addQuantity(ladder, ladders.at(level), -Objects.requireNonNull(quantities.remove(near)));
                ladders.remove(ladder, level);
            } else {
                ladders.addQuantity(ladder, ladders.at(ladders.levelAt(ladder, rank)), 1 + i);
                quantities.merge(rank, 1L + i, Long::sum);
            }

            long limit = random.nextBoolean() ? rank : Ladder.rankOf(ladder, 1 + random.nextLong(highest));
            if (i % 8 == 0) { // Asking refreshes a small ladder's totals, which must also be right without that.
                long expected = quantities.headMap(limit, true).values().stream()
                        .mapToLong(Long::longValue)
                        .sum();
                assertThat(ladders.quantityThrough(ladder, limit)).isEqualTo(expected);
            }
            assertThat(Ladder.hasLevelThrough(ladder, limit)).isEqualTo(quantities.floorKey(limit) != null);
        }
        Reference.reachabilityFence(resting);
    }
}
