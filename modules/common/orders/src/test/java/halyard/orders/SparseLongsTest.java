package halyard.orders;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SparseLongsTest {
    @Test
    void itHoldsWhatAMapWouldAsItGrows() {
        var random = new SplittableRandom(1);
        var longs = new SparseLongs();
        var expected = new HashMap<Integer, Long>();
        for (int i = 0; i < 20_000; i++) {
            int key = random.nextInt(4) == 0 ? random.nextInt() : random.nextInt(-500, 500);
            assertThat(longs.get(key)).isEqualTo(expected.getOrDefault(key, 0L));
            long value = random.nextLong();
            longs.set(key, value);
            expected.put(key, value);
        }

        expected.forEach((key, value) -> assertThat(longs.get(key)).isEqualTo(value));
    }
}
