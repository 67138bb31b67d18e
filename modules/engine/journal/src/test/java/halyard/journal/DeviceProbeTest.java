package halyard.journal;

import static halyard.journal.TestJournal.MS;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeWorld;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeviceProbeTest {
    private final FakeWorld world = new FakeWorld(1);
    private final FakeDisk dataDisk = world.newDisk();
    private final FakeDisk logDevice = world.newDisk();
    private final TestJournal own =
            new TestJournal(world, dataDisk, () -> new CommitLog(logDevice, TestJournal.SETTINGS, 1));

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDeadDeviceThatNoBatchGoesToEndsTheProcessWithinSeconds(boolean isLogDevice) {
        var failures = new ArrayList<Throwable>();
        own.loop.onFailure(failures::add);
        own.atLeisure = true;
        own.journal.state().promise(1);
        own.grow(1000);
        own.settle();

        (isLogDevice ? logDevice : dataDisk).failNextWrite();
        world.runFor(3000 * MS);

        assertThat(failures).singleElement().isInstanceOf(UncheckedIOException.class);
    }

    @Test
    void aNodeThatOnlyWaitsForItsPeersStaysUnused() {
        own.settle();
        world.runFor(10_000 * MS);

        assertThat(CommitLog.wasWrittenOn(logDevice)).isFalse();
    }

    @Test
    void probesThatGoRoundTheLogLoseNothing() {
        own.journal.state().setIncomplete(false);
        own.journal.state().promise(1);
        own.settle();
        own.grow(1000);
        Anchor end = own.anchorAtEnd();

        world.runFor(120_000 * MS);
        own.loop.kill();
        dataDisk.losePower();
        logDevice.losePower();
        own.restart();

        assertThat(own.anchorAtEnd()).isEqualTo(end);
        assertThat(own.journal.state().isIncomplete()).isFalse();
    }
}
