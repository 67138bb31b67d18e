package halyard.history;

import static halyard.history.Replica.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class StorageFaultTest {
    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("history.seeds", 40));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void powerCutsLoseNothingThatWasSynced(long seed) {
        var replica = new Replica(seed);
        for (int round = 0; round < 8; round++) {
            replica.disk.armPowerCut(replica.world.random().nextInt(80), () -> {});
            while (replica.loop.isAlive()) {
                replica.trade(1 + replica.world.random().nextInt(150));
                if (replica.loop.isAlive() && replica.world.random().nextBoolean()) {
                    replica.sync();
                }
            }
            long synced = replica.syncedOffset;
            replica.restart();
            assertThat(replica.history.end()).isGreaterThanOrEqualTo(synced);
            replica.catchUp();
            replica.checkSome(20);
        }
        replica.checkAll();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noMixOfFaultsGivesAWrongAnswer(long seed) {
        var replica = new Replica(seed, Replica.tiny(2048, 2048, seed % 2 == 0 ? 63 : 8));
        RandomGenerator random = replica.world.random();
        for (int round = 0; round < 25; round++) {
            if (random.nextInt(40) == 0) {
                replica.market.sweep(600);
            }
            replica.trade(1 + random.nextInt(150));
            replica.loop.setWorkerLatency(1000, 1L << random.nextInt(12, 24));
            List<String> paths = replica.disk.paths();
            switch (random.nextInt(8)) {
                case 0, 1, 2 -> replica.disk.flipRandomBit(path -> true);
                case 3 -> replica.sync();
                case 4 -> replica.restart();
                case 5 -> {
                    replica.loop.killSilently();
                    replica.disk.losePower();
                    replica.restart();
                }
                case 6 -> {
                    replica.loop.kill();
                    paths.stream().filter(path -> random.nextInt(5) == 0).forEach(replica.disk::delete);
                    replica.restart();
                }
                default -> replica.world.runFor(SECOND);
            }
            replica.catchUp();
            replica.checkSome(10);
        }
        replica.checkAll();
    }

    @Test
    void whatNeedsADamagedBlockWaitsForItsRepairAndTheRestGoesOn() {
        Replica replica = settled();
        replica.repairs = false;
        ScopedId first = replica.market.keys.get(0);
        int block = replica.market.blockOffsets.get(1);
        replica.disk.flipBit(replica.files("events").get(0), FileHeader.LENGTH + block + 40L, 3);

        assertThat(replica.tryLookUp(first)).isEqualTo(IdState.PENDING);
        replica.world.runFor(SECOND);
        assertThat(replica.history.damagedOffset()).isEqualTo(block);
        assertThat(replica.page(then -> replica.history.read(block, 100, then)).length())
                .isEqualTo(-1);
        replica.check(replica.market.keys.get(500));

        byte[] alsoDamaged = Market.bytes(replica.market.log, 0, 5000);
        alsoDamaged[block + 41] ^= 1;
        replica.history.repair(0, new UnsafeBuffer(alsoDamaged), 0, 5000);
        replica.world.runFor(SECOND);
        assertThat(replica.tryLookUp(first)).isEqualTo(IdState.PENDING);

        replica.history.repair(0, replica.market.log, 0, 5000);
        replica.await(() -> replica.history.damagedOffset() == -1);
        replica.check(first);
        assertThat(replica.history.damagedOffset()).isEqualTo(-1);
    }

    @Test
    void aLookupWhoseDamageIsMendedWhileItReadsTriesAgain() {
        Replica replica = settled();
        replica.repairs = false;
        ScopedId first = replica.market.keys.get(0);
        int block = replica.market.blockOffsets.get(1);
        replica.disk.flipBit(replica.files("events").get(0), FileHeader.LENGTH + block + 40L, 3);
        replica.await(() -> replica.history.damagedOffset() == block);
        replica.loop.setWorkerLatency("probe", 10 * SECOND, 10 * SECOND);

        assertThat(replica.tryLookUp(first)).isEqualTo(IdState.PENDING);
        replica.loop.wake();
        replica.world.runFor(10 * SECOND - SECOND / 100);
        replica.history.repair(0, replica.market.log, 0, 5000);
        replica.await(() -> replica.history.damagedOffset() == -1);
        replica.world.runFor(SECOND);

        assertThat(replica.history.damagedOffset()).isEqualTo(-1);
        replica.check(first);
    }

    @Test
    void theScrubFindsDamageThatNobodyReads() {
        Replica replica = settled();
        replica.repairs = false;
        replica.disk.flipBit(replica.files("events").get(1), FileHeader.LENGTH + 2000, 0);

        replica.await(() -> replica.history.damagedOffset() >= 0);

        assertThat(replica.market.blockOffsets).contains((int) replica.history.damagedOffset());
    }

    @Test
    void damageBelowTheSyncedOffsetIsNotTakenForATornTail() {
        Replica replica = settled();
        List<String> segments = replica.files("events");
        replica.disk.flipBit(segments.get(segments.size() - 1), FileHeader.LENGTH + 10, 0);
        replica.disk.flipBit(segments.get(0), 4, 1);
        replica.restart();

        assertThat(replica.history.end()).isEqualTo(replica.market.length);
        replica.checkAll();
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "1, 1", "0, 2", "1, 2"})
    void onlyWhatIsMissingIsFetchedThoughNobodyReadsIt(int first, int count) {
        Replica replica = settled();
        List<String> segments = replica.files("events");
        replica.loop.kill();
        segments.subList(first, first + count).forEach(replica.disk::delete);
        replica.repairs = false;
        replica.restart();

        assertThat(replica.history.end()).isEqualTo(replica.market.length);
        assertThat(replica.files("events")).containsAll(segments.subList(first + count, segments.size()));
        replica.check(replica.market.keys.get(replica.market.keys.size() - 1));
        replica.await(() -> replica.history.damagedOffset() >= 0);
        assertThat(Segments.name(replica.history.damagedOffset())).isEqualTo(segments.get(first));

        replica.repairs = true;
        assertThatItIsSoonWhole(replica);
    }

    @Test
    void aFileThatWasCutWithinABlockIsFilledUp() {
        Replica replica = settled();
        replica.loop.kill();
        try (DiskFile file = replica.disk.open(replica.files("events").get(0))) {
            file.truncate(FileHeader.LENGTH + 1001);
        }
        replica.restart();

        assertThat(replica.history.end()).isEqualTo(replica.market.length);
        assertThatItIsSoonWhole(replica);
    }

    @Test
    void aRestartRemembersAGapOfWhichOnlyTheEndWasFilled() {
        Replica replica = settled();
        List<String> segments = replica.files("events");
        replica.loop.kill();
        replica.disk.delete(segments.get(segments.size() - 2));
        replica.repairs = false;
        replica.restart();
        replica.loop.kill();
        int end = replica.market.blockOffsets.stream()
                .filter(offset -> Segments.name(offset).equals(segments.get(segments.size() - 1)))
                .findFirst()
                .orElseThrow();
        int start = HexFormat.fromHexDigits(segments.get(segments.size() - 2).substring(15));
        try (DiskFile file = replica.disk.open(segments.get(segments.size() - 2))) {
            file.write(
                    FileHeader.LENGTH + end - start - 100L,
                    ByteBuffer.wrap(Market.bytes(replica.market.log, end - 100, 100)));
        }
        replica.repairs = true;
        replica.restart();

        assertThatItIsSoonWhole(replica);
    }

    @Test
    void aMissingSegmentBeyondTheSyncedOffsetEndsTheLogAndTheIndexForgetsWhatFollowed() {
        Replica replica = settled();
        ScopedId last = replica.market.keys.get(replica.market.keys.size() - 300);
        replica.loop.kill();
        replica.disk.delete(replica.files("events").get(1));
        replica.syncedOffset = 0;
        replica.restart();

        assertThat(replica.files("events")).hasSize(1);
        assertThat(replica.lookUp(last)).isEqualTo(IdState.ABSENT);
        replica.catchUp();
        replica.checkAll();
    }

    @Test
    void theWholeIndexIsRebuiltFromTheLog() {
        Replica replica = settled();
        replica.loop.kill();
        replica.files("ids").forEach(replica.disk::delete);
        replica.disk.delete("ranges");
        replica.restart();

        replica.checkAll();
    }

    @Test
    void mergesWaitForRoomOnTheDisk() {
        var replica = new Replica(1, Replica.NEVER_AGEING);
        for (int i = 0; i < 500; i++) {
            replica.disk.setFreeBytes(15_000);
            replica.trade(10);
        }
        int crowded = replica.files("ids").size();

        replica.disk.setFreeBytes(1 << 30);
        replica.trade(100);
        replica.world.runFor(20 * SECOND);

        assertThat(replica.files("ids")).hasSizeLessThan(crowded / 2);
        replica.checkSome(200);
    }

    @ParameterizedTest
    @ValueSource(strings = {"events", "ids", "ranges"})
    void aFileOfAnotherVersionIsRefused(String kind) {
        Replica replica = settled();
        replica.loop.kill();
        String name = replica.files(kind).get(0);
        var header = new IoBuffer(ByteBuffer.allocate(FileHeader.LENGTH), FileHeader.LENGTH);
        header.view.putInt(4, FileHeader.VERSION + 1);
        header.view.putInt(0, header.checksum(4, FileHeader.LENGTH - 4));
        try (DiskFile file = replica.disk.open(name)) {
            file.write(0, header.range(0, FileHeader.LENGTH));
        }

        assertThatThrownBy(replica::restart).hasMessageContaining(name).hasMessageContaining("version 2");
    }

    /** Sooner than the scrub would come to it. */
    private static void assertThatItIsSoonWhole(Replica replica) {
        replica.loop.wake();
        replica.world.runFor(SECOND / 2);
        replica.repairs = false;
        replica.restart();
        replica.checkAll();
        assertThat(replica.history.damagedOffset()).isEqualTo(-1);
    }

    private static Replica settled() {
        var replica = new Replica(1);
        replica.trade(2000);
        replica.sync();
        replica.world.runFor(5 * SECOND);
        return replica;
    }
}
