package halyard.journal;

import static halyard.journal.TestJournal.IDENTITY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.FeatureLevel;
import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class StateFileTest {
    private static final int SEGMENT = 8192;

    private final FakeDisk disk = new FakeWorld(1).newDisk();
    private final StateFile state = open();

    static Stream<ReplicaIdentity> strangers() {
        return Stream.of(
                new ReplicaIdentity(8, 2, 1, 0),
                new ReplicaIdentity(7, 3, 1, 0),
                new ReplicaIdentity(7, 2, 0, 0),
                new ReplicaIdentity(7, 2, 1, 2));
    }

    @Test
    void anEmptyFolderIsIncompleteAndHasPromisedNothing() {
        assertThat(state.isIncomplete()).isTrue();
        assertThat(state.promised()).isZero();
        assertThat(state.isDurable()).isFalse();
    }

    @Test
    void theFactsAndTheFirstSegmentSizeAreKept() {
        state.setIncarnation(4);
        state.setIncomplete(false);
        state.setSyncedAtLeast(12345, 7, false);
        promise(5);

        var again = new StateFile(disk, IDENTITY, 2 * SEGMENT);

        assertThat(again.promised()).isEqualTo(5);
        assertThat(again.incarnation()).isEqualTo(4);
        assertThat(again.isIncomplete()).isFalse();
        assertThat(again.syncedAtLeast()).isEqualTo(12345);
        assertThat(again.segmentSize()).isEqualTo(SEGMENT);
    }

    @Test
    void runNumbersAreKeptApartAndNeitherFallNorOverflow() {
        state.noteRun(0, Integer.MAX_VALUE);
        state.noteRun(1, 7);
        state.noteRun(1, 6);
        state.noteRun(2, 2_000_000);
        promise(1);

        assertThat(Stream.of(0, 1, 2).map(open()::latestRun)).containsExactly(2_097_151, 7, 2_000_000);
    }

    @Test
    void aTenancyNeverFallsAndIsStoredOnlyByAWriteThatHasIt() {
        state.noteTenancy(1, 3);
        state.noteTenancy(1, 2);
        state.stage();
        state.noteTenancy(2, 5);
        state.write();
        state.onWritten();

        assertThat(Stream.of(0, 1, 2).map(state::isTenancyStored)).containsExactly(true, true, false);
        assertThat(Stream.of(0, 1, 2).map(open()::tenancy)).containsExactly(0, 3, 0);
    }

    @Test
    void aDamagedTenancySpoilsItsSlot() {
        state.noteTenancy(0, 1);
        promise(1);

        disk.flipBit("state", Disk.BLOCK_SIZE + 128, 0);

        assertThat(open().promised()).isZero();
    }

    @Test
    void aPledgeIsStoredOnlyFromItsLevelOnAndIsChecksummed() {
        var pledge = new GivenPledge(5, 7, "g".repeat(64));
        state.setPledge(pledge);
        promise(1);
        assertThat(open().pledge().isNone()).isTrue();

        state.raiseFormat(FeatureLevel.STORED_PLEDGES);
        state.setPledge(pledge);
        promise(2);
        assertThat(open().pledge()).isEqualTo(pledge);

        disk.flipBit("state", 160, 0);
        assertThat(open().promised()).isOne();
    }

    @Test
    void aChangeDuringAWriteIsNotDurableWhenThatWriteEnds() {
        state.stage();
        state.promise(3);
        state.write();
        state.onWritten();

        assertThat(state.isDurable()).isFalse();
    }

    @Test
    void aBadSlotLeavesThePreviousFactsAndTwoLeaveNone() {
        state.setIncomplete(false);
        promise(1);
        promise(2);

        disk.flipBit("state", 44, 0);
        assertThat(open().promised()).isEqualTo(1);

        disk.flipBit("state", Disk.BLOCK_SIZE + 44, 0);
        assertThat(open().promised()).isZero();
        assertThat(open().isIncomplete()).isTrue();
    }

    @ParameterizedTest
    @MethodSource("strangers")
    void anotherReplicasFolderIsRefused(ReplicaIdentity stranger) {
        promise(1);

        assertThatThrownBy(() -> new StateFile(disk, stranger, SEGMENT))
                .hasMessage("the data folder belongs to " + IDENTITY + ", not to " + stranger);
        assertThat(open().promised()).isEqualTo(1);
    }

    @Test
    void aFolderOfALaterFormatIsRefused() {
        promise(1);
        giveFirstWriteFormat(StateFile.FORMAT_VERSION + 1);

        assertThatThrownBy(this::open).hasMessageContaining("has format " + (StateFile.FORMAT_VERSION + 1));
    }

    @Test
    void aFolderOfTooEarlyAFormatIsRefused() {
        promise(1);
        giveFirstWriteFormat(2);

        assertThatThrownBy(this::open).hasMessageContainingAll("has format 2", "release 0.1.0");
        assertThatThrownBy(() -> StateFile.ownerOf(disk)).hasMessageContaining("has format 2");
    }

    @Test
    void aConvertedFolderOpensThoughItsOtherSlotIsOfAnEarlierFormat() {
        promise(1);
        giveFirstWriteFormat(2);
        promise(2);

        assertThat(open().promised()).isEqualTo(2);
        assertThat(StateFile.ownerOf(disk)).isEqualTo(IDENTITY);
    }

    private void giveFirstWriteFormat(int format) {
        ByteBuffer slot = ByteBuffer.allocate(128).order(ByteOrder.LITTLE_ENDIAN);
        try (DiskFile file = disk.open("state")) {
            file.read(Disk.BLOCK_SIZE, slot);
            var crc = new CRC32C();
            crc.update(slot.putInt(8, format).array(), 0, 124);
            file.write(Disk.BLOCK_SIZE, slot.putInt(124, (int) crc.getValue()).clear());
        }
    }

    private StateFile open() {
        return new StateFile(disk, IDENTITY, SEGMENT);
    }

    private void promise(int epoch) {
        state.promise(epoch);
        state.stage();
        state.write();
        state.onWritten();
    }
}
