package halyard.history;

import static halyard.history.Replica.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.events.EventBlock;
import halyard.runtime.DiskFile;
import org.junit.jupiter.api.Test;

/** A history that begins at a checkpoint, and gets what came before it later. */
final class BackfillTest {
    private static final int CAP = 16 << 10;

    @Test
    void noOldIdIsNewWhileItIsMissingAndTheLogGoesOn() {
        Replica replica = begunLater(1, 3000, 0);
        int oldKeys = replica.market.keys.size();
        replica.trade(3000);
        for (int round = 0; round < 2; round++) {
            replica.world.runFor(5 * SECOND);
            assertThat(replica.market.keys.subList(0, oldKeys))
                    .allMatch(key -> replica.tryLookUp(key) != IdState.ABSENT);
            assertThat(replica.tryLookUp(replica.market.keys.get(0))).isEqualTo(IdState.PENDING);
            assertThat(replica.page(then -> replica.history.read(0, 100, then)).length())
                    .isNegative();
            assertThat(replica.history.damagedOffset()).isNegative();
            replica.sync();
            replica.restart();
        }
        fill(replica);
        replica.checkAll();
    }

    @Test
    void tenTimesTheCapIsArchivedAsItComes() {
        Replica replica = begunLater(2, 6000, 0);
        assertThat(replica.history.missingBytes()).isGreaterThan(10L * CAP);
        feed(replica);
        replica.await(() -> {
            assertThat(bytesOnFastDisk(replica)).isLessThan(CAP);
            return replica.history.missingBytes() == 0;
        });
        replica.checkAll();
    }

    @Test
    void aHungArchiveDoesNotHoldItUp() {
        Replica replica = begunLater(2, 6000, 0);
        replica.loop.setWorkerLatency("archive", 3600 * SECOND, 3600 * SECOND);
        feed(replica);

        replica.world.runFor(15 * SECOND);

        assertThat(replica.history.missingBytes()).isZero();
    }

    @Test
    void aPowerCutAtAnyStepLosesNothingAndHidesNothing() {
        for (int changes = 0; changes < 80; changes++) {
            Replica replica = begunLater(changes, 500, 0);
            replica.trade(changes % 2 * 300);
            replica.sync();
            replica.disk.armPowerCut(changes, () -> {});
            feed(replica);
            replica.world.runFor(5 * SECOND);
            replica.loop.kill();
            replica.disk.disarmPowerCut();
            replica.disk.losePower();
            replica.restart();
            fill(replica);
            replica.trade(100);
            replica.checkAll();
        }
    }

    @Test
    void blocksThatDoNotLeadToTheCheckpointAreNeverAnsweredFrom() {
        Replica replica = begunLater(3, 500, 1);
        feed(replica);
        replica.await(replica.history::isBackfillForeign);
        replica.restart();
        replica.world.runFor(5 * SECOND);
        assertThat(replica.history.missingBytes()).isPositive();
        assertThat(replica.tryLookUp(replica.market.keys.get(0))).isEqualTo(IdState.PENDING);
    }

    @Test
    void oneThatHasEventsSkipsWhateverItsIndexIsDoing() {
        for (int seed = 0; seed < 30; seed++) {
            Replica replica = archiving(seed);
            replica.trade(1 + 97 * seed);
            replica.checkSome(5);
            int ownKeys = replica.market.keys.size();
            skip(replica, 500, 0);

            assertThat(replica.market.keys.subList(ownKeys, replica.market.keys.size()))
                    .allMatch(key -> replica.tryLookUp(key) == IdState.PENDING);
            replica.trade(300);
            if (seed % 2 == 0) {
                replica.restart();
                replica.catchUp();
            }
            fill(replica);
            replica.checkAll();
        }
    }

    private static Replica archiving(long seed) {
        var replica = new Replica(seed, HistorySettings.tiny().keepingRecent(CAP));
        replica.repairs = false;
        return replica;
    }

    private static Replica begunLater(long seed, int actions, long digestError) {
        Replica replica = archiving(seed);
        replica.world.runFor(SECOND);
        skip(replica, actions, digestError);
        return replica;
    }

    private static void skip(Replica replica, int actions, long digestError) {
        Market market = replica.market;
        market.trade(actions);
        replica.await(replica.history::flush);
        replica.history.skipTo(
                market.digestBefore(replica.history.end()),
                market.length,
                market.digestBefore(market.length) + digestError);
        replica.sync();
    }

    private static void feed(Replica replica) {
        History history = replica.history;
        while (history.backfillOffset() < history.backfillEnd()) {
            int block = (int) history.backfillOffset();
            history.backfill(replica.market.log, block, EventBlock.length(replica.market.log, block));
        }
        replica.loop.wake();
    }

    private static void fill(Replica replica) {
        feed(replica);
        replica.await(() -> replica.history.missingBytes() == 0);
    }

    private static long bytesOnFastDisk(Replica replica) {
        long bytes = 0;
        for (String name : replica.files("events-")) {
            try (DiskFile file = replica.disk.open(name)) {
                bytes += file.size() - FileHeader.LENGTH;
            }
        }
        return bytes;
    }
}
