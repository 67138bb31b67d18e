package halyard.book;

import static halyard.book.memory.Slab.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.book.memory.BookMemory;
import halyard.book.memory.Pages;
import halyard.book.memory.RowIndex;
import halyard.book.memory.Slab;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowIndexTest {
    private static final int WORDS = 2;

    private final Pages pages = new Pages(BookMemory.UNBOUNDED);
    private final Slab rows = new Slab(pages);
    private final RowIndex index = new RowIndex(rows, 7, pages);

    /** With few keys, each has more rows than a bucket holds. */
    @ParameterizedTest
    @ValueSource(ints = {300, 5000, 1_000_000})
    void itFindsEveryRowOfAKeyAsRowsComeAndGo(int keys) {
        var random = new SplittableRandom(keys);
        Map<Long, Set<Integer>> expected = new HashMap<>();
        List<Integer> present = new ArrayList<>();
        for (int step = 0; step < 60_000; step++) {
            long key = random.nextInt(keys);
            if (present.isEmpty() || random.nextInt(10) < (step / 20_000 == 1 ? 3 : 8)) {
                present.add(add(key));
                expected.computeIfAbsent(key, unused -> new HashSet<>()).add(present.get(present.size() - 1));
            } else {
                int row = present.remove(random.nextInt(present.size()));
                key = rows.get(row, RowIndex.KEY);
                index.remove(row);
                rows.free(row, WORDS);
                Objects.requireNonNull(expected.get(key)).remove(row);
            }
            index.warm(new long[] {key}, 1);
            assertThat(rowsOf(key).equals(expected.get(key))).isTrue();
        }
        expected.forEach((key, its) -> assertThat(rowsOf(key)).isEqualTo(its));
    }

    /** So many have some hundred pairs with one hash. */
    @Test
    void keysWithOneHashAreToldApart() {
        int[] added = new int[500_000];
        for (int key = 0; key < added.length; key++) {
            added[key] = add(key);
        }

        int[] found = new int[added.length];
        for (int key = 0; key < found.length; key++) {
            found[key] = index.first(key);
        }
        assertThat(found).isEqualTo(added);
    }

    private int add(long key) {
        int row = rows.allocate(WORDS);
        rows.set(row, RowIndex.KEY, key);
        index.add(row);
        return row;
    }

    private Set<Integer> rowsOf(long key) {
        var found = new HashSet<Integer>();
        for (int row = index.first(key); row != NONE; row = index.next(key)) {
            found.add(row);
        }
        return found;
    }
}
