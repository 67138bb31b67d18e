package halyard.engine;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeWorld;
import halyard.journal.Anchor;
import halyard.journal.CommitLog;
import halyard.journal.Journal;
import halyard.journal.JournalDevice;
import halyard.journal.ReplicaIdentity;
import halyard.orders.Site;
import halyard.orders.VenueIds;
import halyard.runtime.Disk;
import halyard.runtime.FileDisk;
import halyard.runtime.MachineMemory;
import halyard.venue.EngineNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An engine with an empty data folder knows from its other storage that its shard is not new. */
final class EmptiedDataFolderTest {
    private static final ReplicaSettings SETTINGS = ReplicaSettings.tiny();

    private final Path root;
    private final Path device;

    EmptiedDataFolderTest(@TempDir Path root) throws IOException {
        this.root = root;
        device = Files.createDirectory(root.resolve("device"));
    }

    @AfterEach
    void forgetWitnesses() {
        MachineMemory.OF_THIS_MACHINE.forget(root);
    }

    @Test
    void itsWrittenLogOnADeviceCountsAndIsLeftAlone() throws IOException {
        assertThat(startsAsReplacement(Site.NORTH, "first")).isFalse();
        assertThat(startsAsReplacement(Site.NORTH, "before any write")).isFalse();
        Path log = Files.writeString(root.resolve("first/commit-log"), "acked actions");

        assertThat(startsAsReplacement(Site.NORTH, "emptied")).isTrue();
        assertThat(startsAsReplacement(Site.SOUTH, "a neighbour's first")).isFalse();
        assertThat(log).hasContent("acked actions");
    }

    @Test
    void soDoesOneThatNamesNoOwner() throws IOException {
        Files.writeString(Files.createDirectory(device.resolve("halyard-1-2")).resolve("commit-log"), "acked actions");

        assertThat(startsAsReplacement(Site.NORTH, "emptied")).isTrue();
    }

    @Test
    void butNotForAVenueThatIsTooNewToHaveWrittenIt() throws IOException {
        Files.writeString(Files.createDirectory(device.resolve("halyard-1-2")).resolve("commit-log"), "acked actions");

        assertThat(JournalDevice.findWrittenLog(device, List.of(new ReplicaIdentity(VenueIds.next(), 1, 0, 0))))
                .isNull();
    }

    @Test
    void soDoItsArchivedEvents() throws IOException {
        assertThat(startsAsReplacement(Site.NORTH, "first")).isFalse();
        Files.createFile(root.resolve("first/shard-0/history/archive/files/events-0-0"));

        assertThat(startsAsReplacement(Site.NORTH, "emptied")).isTrue();
        assertThat(startsAsReplacement(Site.SOUTH, "a neighbour's first")).isFalse();
    }

    private boolean startsAsReplacement(Site site, String dataFolder) throws IOException {
        EngineNode plain = TestShard.VENUE.engines().get(site.ordinal());
        var node = plain.withStorage(root.resolve("archive"), device);
        Path data = Files.createDirectory(root.resolve(dataFolder));
        Disk logFolder = EngineProcess.prepareFolders(TestShard.VENUE, node, data, SETTINGS);
        var journal = new Journal(
                new FakeWorld(1).newLoop("start", 0),
                new FileDisk(data.resolve("shard-0/journal")),
                new CommitLog(logFolder, SETTINGS.journal(), 1),
                SETTINGS.journal(),
                new ReplicaIdentity(TestShard.VENUE.id(), 1, 0, site.ordinal()),
                Anchor.ORIGIN);
        return journal.state().replacesLostFolder();
    }
}
