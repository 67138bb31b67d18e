package halyard.history;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeWorld;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecentTableTest {
    private static final int CAPACITY = 256;

    /** With few hashes, each fills many cache lines, and some wrap around the table's end. */
    @ParameterizedTest
    @ValueSource(ints = {1, 5, 40, CAPACITY})
    void everyPlaceOfAHashIsFoundInItsOrder(int hashCount) {
        var world = new FakeWorld(1);
        var storage = new Storage(world.newLoop("replica", 0), world.newDisk(), HistorySettings.tiny(), 1);
        var table = new RecentTable(storage, CAPACITY);
        var random = new SplittableRandom(hashCount);
        for (int round = 0; round < 50; round++) {
            table.cleared();
            long[] hashes = random.longs(hashCount, 0, IdHasher.MAX_HASH).toArray();
            Map<Long, List<Long>> added = new HashMap<>();
            for (long place = 1; place <= CAPACITY; place++) {
                long hash = hashes[random.nextInt(hashCount)];
                table.add(hash, place);
                added.computeIfAbsent(hash, unused -> new ArrayList<>()).add(place);
            }

            added.forEach((hash, places) -> assertThat(placesOf(table, hash)).isEqualTo(places));
        }
    }

    private static List<Long> placesOf(RecentTable table, long hash) {
        var places = new ArrayList<Long>();
        for (int slot = table.first(hash); slot >= 0; slot = table.next(slot, hash)) {
            places.add(table.place(slot));
        }
        return places;
    }
}
