package halyard.history;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.ClientId;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.agrona.BufferUtil;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class RangePoolTest {
    private record Added(int slot, String id, int tick) {}

    private static final int PERIOD = RangePool.TICKS_A_PERIOD;

    private final UnsafeBuffer memory = new UnsafeBuffer(BufferUtil.allocateDirectAligned(RangePool.BYTES, 64));
    private final RangePool pool = new RangePool().wrap(memory, 0);
    private final RandomGenerator random = new SplittableRandom(1);

    @Test
    void everyIdStaysCoveredFromItsOwnTickOnHoweverRangesAreJoined() {
        for (int round = 0; round < 400; round++) {
            memory.setMemory(0, RangePool.BYTES, (byte) 0);
            int slots = 1 + round % RangePool.SLOTS;
            List<Added> all = new ArrayList<>();
            for (int i = 0, tick = 0; i < 300; i++, tick += random.nextInt(2 + round % 7)) {
                var added = new Added(random.nextInt(slots), anyId(round, i), tick);
                pool.add(added.slot, key(added.id), tick);
                all.add(added);
                if (i % 20 == 19) {
                    assertThat(all)
                            .allMatch(each -> pool.covers(each.slot, key(each.id), each.tick))
                            .allMatch(each -> pool.covers(each.slot, key(each.id), each.tick + random.nextInt(50)));
                }
            }
        }
    }

    @Test
    void aReaderOnAnotherThreadNeverMissesAnIdWhileRangesMove() {
        SortKey known = key("known-1");
        int last = RangePool.SLOTS - 1;
        pool.add(last, known, 0);
        CompletableFuture<?> adding = CompletableFuture.runAsync(() -> {
            for (int i = 1; i < 200_000; i++) {
                pool.add(i % last, key(IdStyle.ULID.make(i, random)), i / 100);
            }
        });

        RangePool reader = new RangePool().wrap(memory, 0);
        while (!adding.isDone()) {
            assertThat(reader.covers(last, known, 0)).isTrue();
        }
        adding.join();
    }

    @Test
    void wildIdsDoNotSwallowTheCounterBelowThem() {
        pool.add(0, key("99999999"), 0);
        pool.add(0, key("zzzzzzzz"), 0);
        for (int number = 10_000_000; number < 10_020_000; number++) {
            addNew(0, Integer.toString(number), (number - 10_000_000) / 10);
        }
    }

    @Test
    void neighboursWithRandomIdsLeaveAnAccountItsTwoCounters() {
        for (int number = 1000; number < 3000; number++) {
            addNew(0, IdStyle.TWO_COUNTERS.make(number, random), number);
            for (int i = 0; number > 1004 && i < 20; i++) {
                pool.add(random.nextInt(1, RangePool.SLOTS), key(IdStyle.RANDOM_TEXT.make(i, random)), number);
            }
        }
    }

    @Test
    void aLateIdIsToldFromThoseOfTwoPeriodsBefore() {
        for (int period = 0; period < 10; period++) {
            pool.add(0, key("order-" + (1000 + 100 * period)), period * PERIOD);
        }

        assertThat(pool.covers(0, key("order-1750"), 8 * PERIOD)).isTrue();
        assertThat(pool.covers(0, key("order-1750"), 7 * PERIOD)).isFalse();
        assertThat(pool.covers(0, key("order-1850"), 8 * PERIOD)).isFalse();
    }

    private void addNew(int slot, String id, int tick) {
        assertThat(pool.covers(slot, key(id), tick)).as(id).isFalse();
        pool.add(slot, key(id), tick);
    }

    /** Every other round has texts that share long stretches, which is where bounds are cut. */
    private String anyId(int round, int number) {
        if (round % 2 == 0) {
            IdStyle style = IdStyle.values()[(round / 2 + random.nextInt(2)) % IdStyle.values().length];
            return style.make(1L + number + random.nextInt(30), random);
        }
        char[] text = "1"
                .repeat(1 + (round / 2 + random.nextInt(2)) % ClientId.MAX_TEXT_LENGTH)
                .toCharArray();
        for (int changes = random.nextInt(4); changes > 0; changes--) {
            text[random.nextInt(text.length)] = "!029~".charAt(random.nextInt(5));
        }
        return new String(text);
    }

    private static SortKey key(String id) {
        var key = new SortKey();
        key.set(ClientId.of(id));
        return key;
    }
}
