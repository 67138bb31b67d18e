package halyard.book;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Action;
import halyard.orders.Side;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class LadderTest {
    /** The ladder swells and shrinks twice, through the sizes at which forks start and stop keeping totals. */
    @Property(tries = 30)
    void bestLevelAndTotalsAreThoseOfASortedMap(@ForAll long seed, @ForAll Side side) {
        var random = new SplittableRandom(seed);
        long highest = Math.min(1L << random.nextInt(11, 51), Action.MAX_PRICE);
        var ladder = new Ladder(new Slab(), side);
        var quantities = new TreeMap<Long, Long>();
        for (int i = 0; i < 6000; i++) {
            long price = 1 + random.nextLong(highest);
            long rank = ladder.rankOf(price);
            Long near = quantities.ceilingKey(rank);
            boolean swelling = i / 1500 % 2 == 0;
            if (near != null && random.nextInt(10) < (swelling ? 1 : 10)) {
                int level = ladder.levelAt(ladder.rankOf(near));
                ladder.addQuantity(level, -Objects.requireNonNull(quantities.remove(near)));
                ladder.remove(level);
            } else {
                ladder.addQuantity(ladder.levelAt(price), 1 + i);
                quantities.merge(rank, 1L + i, Long::sum);
            }

            long limit = random.nextBoolean() ? rank : ladder.rankOf(1 + random.nextLong(highest));
            if (i % 8 == 0) { // Asking refreshes a small ladder's totals, which must also be right without that.
                long expected = quantities.headMap(limit, true).values().stream()
                        .mapToLong(Long::longValue)
                        .sum();
                assertThat(ladder.quantityThrough(limit)).isEqualTo(expected);
            }
            assertThat(ladder.hasLevelThrough(limit)).isEqualTo(quantities.floorKey(limit) != null);
        }
    }
}
