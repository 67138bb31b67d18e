package halyard.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import halyard.fakeruntime.FakeWorld;
import halyard.runtime.FileDisk;
import halyard.runtime.MachineMemory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Each test has a batch that is only in the commit log. */
class JournalDeviceTest {
    private static final int BATCH = 100;

    private final Path root;
    private final Path data;
    private final Path mount;
    private @Nullable Path setting;

    JournalDeviceTest(@TempDir Path root) throws IOException {
        this.root = root;
        data = root.resolve("data");
        mount = Files.createDirectory(root.resolve("mount"));
        setting = mount;
    }

    @AfterEach
    void forgetWitnesses() {
        MachineMemory.OF_THIS_MACHINE.forget(root);
    }

    @Test
    void theLogFollowsTheSettingToADeviceToAnotherAndBack() throws IOException {
        Path other = Files.createDirectory(root.resolve("other"));
        setting = null;
        TestJournal own = startWithABatch(data);

        for (Path device : new Path[] {mount, mount, other, null}) {
            setting = device;
            assertRestartsWhole(own);
            assertThat(data.resolve(CommitLog.NAME)).startsWith(device == null ? data : device);
            logABatch(own);
        }

        assertThat(mount).isEmptyDirectory();
        assertThat(other).isEmptyDirectory();
    }

    @Test
    void aMoveLeavesNoClaimInTheDataFolder() {
        setting = null;
        TestJournal own = startWithABatch(data);
        assertThat(LogClaim.namesOn(new FileDisk(data))).hasSize(1);

        setting = mount;
        assertRestartsWhole(own);

        assertThat(LogClaim.namesOn(new FileDisk(data))).isEmpty();
    }

    @Test
    void norDoesOneThatWasLeftThereJoinTheLogWhenItIsBack() throws IOException {
        TestJournal own = startWithABatch(data);
        List<String> claims = LogClaim.namesOn(new FileDisk(folderOfLog(data)));
        Files.createFile(data.resolve(CommitLog.NAME + ".shard-1-abc-kept-1"));

        setting = null;
        assertRestartsWhole(own);

        assertThat(LogClaim.namesOn(new FileDisk(data))).isEqualTo(claims);
    }

    @Test
    void noSettingDeletesALog() throws IOException {
        TestJournal own = startWithABatch(data);
        setting = folderOfLog(data);
        assertRestartsWhole(own);
        logABatch(own);

        setting = Files.createDirectory(folderOfLog(data).resolve("below"));
        assertRestartsWhole(own);
        logABatch(own);

        setting = Files.createSymbolicLink(root.resolve("alias"), folderOfLog(data));
        assertRestartsWhole(own);
        logABatch(own);

        setting = folderOfLog(data).resolve("..");
        assertRestartsWhole(own);
        assertRestartsWhole(own);
    }

    @Test
    void aMoveLeavesAnotherNodesLogInTheOldFolder() throws IOException {
        TestJournal own = startWithABatch(data);
        setting = folderOfLog(data);
        Path shared = setting;
        TestJournal neighbour = startWithABatch(root.resolve("neighbour"));

        setting = null;
        assertRestartsWhole(own);

        setting = shared;
        assertRestartsWhole(neighbour);
    }

    @Test
    void aMissingOrWrongDeviceIsRefusedAndTheRightOneStillHasAll() throws IOException {
        TestJournal own = startWithABatch(data);
        Path away = Files.move(mount, root.resolve("away"));
        assertRefused(own, "the journal's device is missing, or is another one");

        Files.createDirectory(mount);
        assertRefused(own, "the journal's device is missing, or is another one");
        assertThat(mount).isEmptyDirectory();
        setting = null;
        assertRefused(own, "the journal's device is missing, or is another one");

        setting = away;
        assertRestartsWhole(own);
    }

    @Test
    void aDeviceThatIsGivenUpLeavesTheJournalIncomplete() throws IOException {
        TestJournal own = startWithABatch(data);

        Files.delete(data.resolve(CommitLog.NAME));
        own.restart();

        assertThat(own.journal.state().isIncomplete()).isTrue();
        assertThat(data.resolve(CommitLog.NAME)).startsWith(mount);
    }

    @Test
    void aLogThatIsLostOnItsDeviceStaysLostThroughAMove() throws IOException {
        TestJournal own = startWithABatch(data);

        Files.delete(data.resolve(CommitLog.NAME).toRealPath());
        setting = null;
        own.restart();

        assertThat(own.journal.state().isIncomplete()).isTrue();
    }

    @Test
    void neitherACopyNorAnEmptyFolderOverwritesTheLogOfTheOriginal() throws IOException {
        TestJournal own = startWithABatch(data);
        Path copy = root.resolve("copy");
        try (Stream<Path> files = Files.walk(data)) {
            for (Path file : files.toList()) {
                Files.copy(file, copy.resolve(data.relativize(file)), LinkOption.NOFOLLOW_LINKS);
            }
        }

        assertThat(startWithABatch(copy).journal.end()).isEqualTo(2 * BATCH);
        assertThat(startWithABatch(root.resolve("empty")).journal.end()).isEqualTo(BATCH);

        assertRestartsWhole(own);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aFolderThatIsNotThereOrNotDurableIsRefused() {
        setting = null;
        TestJournal own = startWithABatch(data);

        setting = mount.resolve("unmounted");
        assertRefused(own, "is not a folder that this user can write to");
        setting = Path.of("/dev/shm");
        assertRefused(own, "would not outlast a power cut");

        setting = null;
        assertRestartsWhole(own);
    }

    private TestJournal startWithABatch(Path folder) {
        var own = new TestJournal(new FakeWorld(1), new FileDisk(folder).folder("journal"), () -> {
            try {
                return new CommitLog(
                        JournalDevice.place(folder, setting, List.of(TestJournal.IDENTITY)), TestJournal.SETTINGS, 1);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        own.journal.state().setIncomplete(false);
        logABatch(own);
        return own;
    }

    private static Path folderOfLog(Path dataFolder) throws IOException {
        return Objects.requireNonNull(
                dataFolder.resolve(CommitLog.NAME).toRealPath().getParent());
    }

    private static void logABatch(TestJournal own) {
        own.settle();
        own.append(1, BATCH);
        own.sync();
        assertThat(own.journal.filed()).isLessThan(own.journal.synced());
    }

    private static void assertRestartsWhole(TestJournal own) {
        Anchor end = own.anchorAtEnd();
        own.restart();
        assertThat(own.anchorAtEnd()).isEqualTo(end);
        assertThat(own.journal.state().isIncomplete()).isFalse();
    }

    private static void assertRefused(TestJournal own, String why) {
        assertThatIllegalArgumentException().isThrownBy(own::restart).withMessageContaining(why);
    }
}
