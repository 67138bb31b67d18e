package halyard.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HashChainsTest {
    private record Entry(int hash, int slot) {}

    @Test
    void findsEachHashsSlotsNewestFirstWhileItGrowsAndShrinks() {
        var random = new SplittableRandom(1);
        var chains = new HashChains();
        var slots = new Slots();
        Map<Integer, List<Integer>> expected = new HashMap<>();
        List<Entry> entries = new ArrayList<>();
        for (int wanted : new int[] {3, 20_000, 10, 5000, 0}) {
            for (int step = 0; step < 60_000; step++) {
                int hash = random.nextInt(3000) * 0x9E3779B0;
                if (entries.size() <= wanted) {
                    int slot = slots.take();
                    chains.add(hash, slot);
                    entries.add(new Entry(hash, slot));
                    expected.computeIfAbsent(hash, absent -> new ArrayList<>()).add(0, slot);
                } else {
                    Entry gone = entries.remove(random.nextInt(entries.size()));
                    chains.remove(gone.slot);
                    slots.free(gone.slot);
                    expected.getOrDefault(gone.hash, new ArrayList<>()).remove((Integer) gone.slot);
                }
                List<Integer> found = new ArrayList<>();
                for (int slot = chains.first(hash); slot != HashChains.NONE; slot = chains.after(slot)) {
                    found.add(slot);
                }
                assertThat(found).isEqualTo(expected.getOrDefault(hash, List.of()));
            }
        }
    }
}
