package halyard.engine.matcher;

import static halyard.engine.TestShard.MS;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.engine.ReplicaSettings;
import halyard.engine.ShardLink;
import halyard.engine.TestShard;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A shard that has outgrown its filter, with a disk that takes 2 to 5 ms to answer. */
class AgedShardTest {
    private static final class Sent {
        long number;
        long sentNs;
        long tookNs = Long.MAX_VALUE;
        boolean isRejected;

        @Override
        public String toString() {
            return (isRejected ? "rejected" : "answered") + " after " + tookNs / MS + " ms";
        }
    }

    private static final int LOUD_FIRMS = 12;
    private static final int QUIET = LOUD_FIRMS + 1;
    private static final int COUNTING = LOUD_FIRMS + 2;

    private final FakeWorld world = new FakeWorld(1);
    private final TestShard shard = new TestShard(world, TestShard.emptyDisks(world), settings());
    private final List<Action> resting = new ArrayList<>();
    private final Map<String, Sent> unanswered = new HashMap<>();
    private final ShardLink link;

    AgedShardTest() {
        for (int i = 0; i < 5000; i++) {
            resting.add(order(1 + i % QUIET, randomId()));
        }
        shard.trade(resting);
        world.runFor(5000 * MS);
        link = shard.connect(shard.primary());
        link.resubmits = false;
        link.follow();
        shard.await(() -> link.matched.size() == resting.size());
        link.matched.clear();
        shard.loops.forEach(loop -> loop.setWorkerLatency("probe", 2 * MS, 5 * MS));
    }

    @Test
    void pastTheDisksRateOnlyTheFirmsThatUseItMostAreRejectedAndQuickly() {
        List<Sent> loud = new ArrayList<>();
        List<Sent> spared = new ArrayList<>();
        for (int ms = 0; ms < 500; ms++) {
            for (int firm = 1; firm <= LOUD_FIRMS; firm++) {
                loud.add(send(order(firm, randomId())));
                loud.add(send(order(firm, randomId())));
            }
            if (ms == 200) {
                loud.clear();
            } else if (ms > 200 && ms % 10 == 0) {
                spared.add(send(order(QUIET, randomId())));
                spared.add(send(order(COUNTING, "order-" + ms)));
                spared.add(send(cancelOf(resting.get(ms))));
            }
            run(1);
        }
        run(1500);

        assertThat(loud).filteredOn(sent -> sent.isRejected).hasSizeBetween(loud.size() / 4, loud.size() * 9 / 10);
        assertThat(loud).allMatch(sent -> sent.tookNs < 40 * MS);
        assertThat(spared).allMatch(sent -> !sent.isRejected && sent.tookNs < 20 * MS);
    }

    @Test
    void aFirmsCancelsOfOpenOrdersGoAheadOfEveryFirmsOrders() {
        List<Sent> cancels = List.of();
        for (int ms = 0; ms < 400; ms++) {
            for (int i = 0; i < 2 * LOUD_FIRMS; i++) {
                send(order(1 + i % LOUD_FIRMS, randomId()));
            }
            if (ms == 200) {
                cancels = resting.stream()
                        .filter(order -> order.account == QUIET)
                        .limit(100)
                        .map(order -> send(cancelOf(order)))
                        .toList();
            }
            run(1);
        }

        assertThat(cancels).hasSize(100).allMatch(sent -> !sent.isRejected && sent.tookNs < 20 * MS);
    }

    @Test
    void itsOtherCancelsGoAheadOfItsOwnOrders() {
        List<Sent> cancels = new ArrayList<>();
        for (int ms = 0; ms < 1500; ms++) {
            for (int i = 0; i < 2 * LOUD_FIRMS; i++) {
                send(order(1 + i % LOUD_FIRMS, randomId()));
            }
            if (ms > 200 && ms % 5 == 0) {
                Action neverSequenced = order(1 + ms % LOUD_FIRMS, randomId());
                link.resubmits = ms % 2 == 0;
                cancels.add(send(cancelOf(neverSequenced)));
                link.resubmits = false;
            }
            run(1);
        }
        run(100);

        assertThat(cancels).allMatch(sent -> !sent.isRejected && sent.tookNs < 40 * MS);
    }

    @Test
    void pastTheDisksRateMarkedResubmissionsEndQuicklyTooButNeverInAReject() {
        link.resubmits = true;
        List<Sent> marked = new ArrayList<>();
        for (int ms = 0; ms < 1400; ms++) {
            if (ms == 1200) {
                marked.clear();
            }
            for (int i = 0; i < 2 * LOUD_FIRMS; i++) {
                marked.add(send(order(1 + i % LOUD_FIRMS, randomId())));
            }
            run(1);
        }
        run(100);

        assertThat(marked)
                .filteredOn(sent -> sent.isRejected || sent.tookNs > 80 * MS)
                .isEmpty();
        assertThat(marked)
                .filteredOn(sent -> link.undecided.contains(sent.number))
                .hasSizeBetween(marked.size() / 10, marked.size() * 9 / 10);
    }

    @Test
    void aBurstThatTheDiskSoonWorksOffIsNotRejected() {
        List<Sent> burst =
                Stream.generate(() -> send(order(1, randomId()))).limit(200).toList();
        run(200);

        assertThat(burst).allMatch(sent -> !sent.isRejected && sent.tookNs < 200 * MS);
    }

    private Sent send(Action action) {
        var sent = new Sent();
        sent.sentNs = world.nowNs();
        sent.number = link.submit(action);
        unanswered.put(action.clientId.toString(), sent);
        return sent;
    }

    private void run(int millis) {
        for (int i = 0; i < millis; i++) {
            world.runFor(MS);
            unanswered.forEach((id, sent) -> {
                sent.isRejected = link.rejected.contains(sent.number);
                if (sent.isRejected || link.undecided.contains(sent.number) || link.matched.contains(id)) {
                    sent.tookNs = world.nowNs() - sent.sentNs;
                }
            });
            unanswered.values().removeIf(sent -> sent.tookNs < Long.MAX_VALUE);
            link.matched.clear();
        }
    }

    private String randomId() {
        return new UUID(
                        (world.random().nextLong() & ~0xF000L) | 0x4000,
                        world.random().nextLong())
                .toString();
    }

    private static Action order(int firm, String id) {
        Action action = TestShard.order(firm, id, Side.BUY, 1, 100);
        action.session = SessionKey.of(firm, 1);
        return action;
    }

    private Action cancelOf(Action order) {
        Action cancel = order(order.account, randomId());
        cancel.kind = ActionKind.CANCEL;
        cancel.refId.set(order.clientId);
        return cancel;
    }

    private static ReplicaSettings settings() {
        ReplicaSettings tiny = ReplicaSettings.tiny();
        return new ReplicaSettings(
                tiny.journal(),
                tiny.history(),
                64 << 10,
                1 << 17,
                1 << 14,
                1 << 20,
                4 << 20,
                tiny.chunkBytes(),
                tiny.markEvery(),
                tiny.reservedDiskBytes(),
                tiny.maxOpenOrders(),
                true);
    }
}
