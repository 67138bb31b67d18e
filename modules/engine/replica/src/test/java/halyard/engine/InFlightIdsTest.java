package halyard.engine;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InFlightIdsTest {
    private record Key(int account, int instrument, ClientId id) {}

    @Test
    void cancelsThatNameOneIdShareItsEntry() {
        var ids = new InFlightIds(256, 7);
        var cancel = new Action();
        cancel.kind = ActionKind.CANCEL;
        cancel.refId.set(ClientId.of("unknown"));
        cancel.reservation = true;

        for (int i = 0; i < 100; i++) {
            cancel.clientId.set(ClientId.of("cancel-" + i));
            ids.add(cancel, i);
        }

        assertThat(ids.isReserved(cancel, cancel.refId)).isTrue();
        assertThat(ids.free()).isEqualTo(256 - 101);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 16, 200})
    void agreesWithMapsAsItFillsWrapsAndIsCleared(int capacity) {
        var random = new SplittableRandom(capacity);
        var ids = new InFlightIds(capacity, 7);
        Map<Key, Long> batches = new HashMap<>();
        Map<Key, Long> reservations = new HashMap<>();
        long batch = 0;
        long matched = 0;
        int hits = 0;

        for (int step = 0; step < 50_000; step++) {
            var action = new Action();
            action.kind = ActionKind.values()[random.nextInt(4)];
            action.account = random.nextBoolean() ? 1 : Integer.MAX_VALUE;
            action.instrument = 1 + random.nextInt(2);
            action.clientId.set(randomId(random, capacity));
            action.refId.set(randomId(random, capacity));
            action.reservation = random.nextBoolean();
            var own = new Key(action.account, action.instrument, action.clientId);
            var named = new Key(action.account, action.instrument, action.refId);

            assertThat(ids.batchOf(action, action.clientId)).isEqualTo(batches.getOrDefault(own, InFlightIds.ABSENT));
            assertThat(ids.isReserved(action, action.refId)).isEqualTo(reservations.containsKey(named));
            assertThat(ids.free()).isEqualTo(ids.capacity() - batches.size() - reservations.size());

            hits += batches.containsKey(own) ? 1 : 0;
            batch += random.nextInt(3) / 2;
            if (random.nextInt(5000) == 0) {
                ids.clear();
                batches.clear();
                reservations.clear();
            } else if (ids.free() < 2) {
                long upTo = random.nextLong(matched, ++batch + 1);
                matched = upTo;
                ids.forgetBefore(upTo);
                batches.values().removeIf(offset -> offset < upTo);
                reservations.values().removeIf(offset -> offset < upTo);
            } else if (!batches.containsKey(own) && !reservations.containsKey(named)) {
                ids.add(action, batch);
                batches.put(own, batch);
                if (action.kind == ActionKind.CANCEL && action.reservation) {
                    reservations.put(named, batch);
                }
            }
        }
        assertThat(hits).isGreaterThan(100);
    }

    /** The long ones differ only in their last word. */
    private static ClientId randomId(RandomGenerator random, int range) {
        int number = random.nextInt(range);
        return ClientId.of(random.nextBoolean() ? "id-" + number : "x".repeat(32) + number + "y");
    }
}
