package halyard.journal;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeWorld;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class WitnessTest {
    private static final long LIFE = 77;

    private final FakeWorld world = new FakeWorld(3);
    private final FakeDisk disk = world.newDisk();
    private final TestJournal own = new TestJournal(world, disk);

    @BeforeEach
    void recover() {
        own.journal.state().setIncomplete(false);
        own.append(1, 100);
        own.sync();
        own.journal.witness().vouchFor(LIFE);
    }

    @Test
    void itOutlivesAKillAtAnyMoment() {
        for (int kill = 0; kill < 100; kill++) {
            own.append(1, 100);
            world.runFor(world.random().nextInt(1_000_000));
            own.restart();

            assertThat(own.journal.witness().life()).isEqualTo(LIFE);
        }
    }

    /** A rolling upgrade relies on these very offsets, in both directions. */
    @Test
    void itsLayoutIsFixedAndALaterReleasesBytesAreClearedAtEachStart() {
        var memory = new UnsafeBuffer(disk.machineMemory());
        own.journal.witness().setPeerLife(2, 77);
        memory.putLong(80, -1);

        own.restart();

        assertThat(memory.getInt(0)).isEqualTo(0x57495401);
        assertThat(memory.getLong(8)).isEqualTo(LIFE);
        assertThat(memory.getLong(24 + 16 * memory.getInt(4))).isEqualTo(own.journal.end());
        assertThat(memory.getLong(72)).isEqualTo(77);
        assertThat(memory.getLong(80)).isZero();
    }

    @Test
    void itFollowsACutBeforeTheDiskDoes() {
        var peer = new TestJournal(world, disk.copy());
        long fork = peer.append(2, 60);
        own.append(1, 100);
        own.sync();
        assertThat(own.merge(peer, fork)).isTrue();
        assertThat(own.journal.witness().synced()).isEqualTo(fork);

        own.restart();

        assertThat(own.journal.witness().life()).isEqualTo(LIFE);
    }

    @Test
    void anotherTailOfTheSameLengthDoesNotPass() {
        FakeDisk other = disk.copy();
        var twin = new TestJournal(world, other);
        twin.append(1, 100);
        twin.sync();
        own.append(1, 100);
        own.sync();
        own.loop.kill();
        disk.restore(other);

        var restarted = new TestJournal(world, disk);

        assertThat(restarted.journal.end()).isEqualTo(own.journal.end());
        assertThat(restarted.journal.witness().life()).isEqualTo(Witness.NO_LIFE);
    }

    @Test
    void aDiskFromBeforeAnOperatorsOverrideDoesNotPass() {
        FakeDisk old = disk.copy();
        own.journal.state().setIncarnation(5);
        own.sync();
        own.loop.kill();
        disk.restore(old);

        assertThat(new TestJournal(world, disk).journal.witness().life()).isEqualTo(Witness.NO_LIFE);
    }
}
