package halyard.engine.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.engine.TestShard;
import halyard.history.IdState;
import halyard.orders.Action;
import halyard.orders.Side;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SequencedIdsTest {
    private static final int CAPACITY = 64;

    private record Added(String id, int account, int instrument, boolean reservation, long number) {}

    /** Few hash bits crowd the lines, so that they spill, and give many IDs one tag. */
    @ParameterizedTest
    @ValueSource(longs = {-1, 0x0300_0000_0000_0001L, 0})
    void findsExactlyTheIdsThatAreStillInTheRing(long hashMask) {
        var random = new SplittableRandom(hashMask);
        var ids = new SequencedIds(CAPACITY, random.nextLong());
        List<Added> model = new ArrayList<>();
        int found = 0;
        for (int step = 0; step < 50_000; step++) {
            String stem = random.nextInt(4) == 0 ? "a-long-id-that-differs-at-its-end-" : "";
            String id = stem + (char) ('a' + random.nextInt(26));
            Action action = TestShard.order(1 + random.nextInt(3), id, Side.BUY, 1, 1);
            action.account = random.nextInt(8) == 0 ? Integer.MAX_VALUE : action.account;
            action.instrument = 1 + random.nextInt(2);
            long hash = ids.hash(action, action.clientId) & hashMask;
            model.removeIf(added -> added.number < ids.oldest());
            List<Added> hits = model.stream()
                    .filter(added -> added.id.equals(id)
                            && added.account == action.account
                            && added.instrument == action.instrument)
                    .toList();
            Added sequenced =
                    hits.stream().filter(added -> !added.reservation).findAny().orElse(null);

            assertThat(ids.find(hash, action, action.clientId))
                    .isEqualTo(
                            sequenced != null ? IdState.SEQUENCED : hits.isEmpty() ? IdState.ABSENT : IdState.RESERVED);
            if (sequenced != null) {
                assertThat(ids.found()).isEqualTo(sequenced.number);
                found++;
            } else {
                boolean reservation = hits.isEmpty() && random.nextBoolean();
                model.add(new Added(id, action.account, action.instrument, reservation, ids.next()));
                ids.add(hash, action, action.clientId, reservation);
            }
            if (random.nextInt(1000) == 0) {
                ids.clear();
                model.clear();
            }
            assertThat(ids.next() - ids.oldest()).isLessThanOrEqualTo(CAPACITY);
        }
        assertThat(found).isGreaterThan(100);
    }

    /** The hashes visit the lines in turn, so none ever spills. A miss that read them all would take minutes here. */
    @Test
    @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aMissStaysShortWhileTheNumbersWrapRound() {
        int capacity = 1 << 20;
        var ids = new SequencedIds(capacity, 1, (1L << 32) - 3L * capacity);
        Action action = TestShard.order(1, "id", Side.BUY, 1, 1);
        int wrong = 0;
        for (int hash = 0; hash < 4 * capacity && !Thread.interrupted(); hash++) {
            action.account = 1 + hash;
            wrong += ids.find(hash, action, action.clientId) == IdState.ABSENT ? 0 : 1;
            ids.add(hash, action, action.clientId, false);
            wrong += ids.find(hash, action, action.clientId) == IdState.SEQUENCED ? 0 : 1;
        }

        assertThat(wrong).isZero();
    }
}
