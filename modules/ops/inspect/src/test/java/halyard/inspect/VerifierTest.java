package halyard.inspect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.history.StoredHistory;
import halyard.orders.Site;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VerifierTest {
    private static final int ACTIONS = 1500;

    @TempDir
    static Path made = Path.of("");

    @TempDir
    Path root = Path.of("");

    private Path folder = Path.of("");

    @BeforeAll
    static void trade() {
        new TradingShard(made.resolve("ours")).trade(Flow.random(1, ACTIONS)).rest();
        new TradingShard(made.resolve("other")).trade(Flow.random(2, ACTIONS)).rest();
    }

    @BeforeEach
    void copyTheFolders() throws IOException {
        FileTree.copy(made.resolve("ours"), root);
        folder = TradingShard.folder(root, Site.NORTH);
    }

    @Test
    void aSoundFolderPassesAndIsLeftAsItWas() throws IOException {
        List<String> before = FileTree.fingerprint(root);

        Verifier.Report report = Verifier.verify(Replica.at(folder));

        assertThat(report.findings()).isEmpty();
        assertThat(report.actions()).isEqualTo(ACTIONS);
        assertThat(report.end().position()).isEqualTo(ACTIONS + 1);
        assertThat(report.checkpointPosition()).isPositive();
        assertThat(FileTree.fingerprint(root)).isEqualTo(before);
    }

    @Test
    void aFlippedBitInAnyFileOfTheHistoryIsFoundAndNamed() throws IOException {
        assertThat(FileTree.files(folder, "history/ids-")).isNotEmpty();
        for (Path file : FileTree.files(folder, "history/")) {
            for (long at : new long[] {9, Files.size(file) - 1}) {
                if (!file.toString().endsWith(".part")) {
                    FileTree.flip(file, at);
                    assertThat(findings())
                            .singleElement()
                            .asString()
                            .contains(file.getFileName().toString());
                    FileTree.flip(file, at);
                }
            }
        }
    }

    @Test
    void aDamagedCheckpointIsFound() throws IOException {
        FileTree.flip(folder.resolve("checkpoint"), 100);

        assertThat(findings()).containsExactly("the checkpoint is damaged or cut short");
    }

    @Test
    void aMissingCheckpointIsFoundOnceTheJournalHasLostItsStart() throws IOException {
        Files.delete(folder.resolve("checkpoint"));

        assertThat(findings()).singleElement().asString().contains("there is no checkpoint");
    }

    @Test
    void aFlippedBitInTheSyncedJournalIsFound() throws IOException {
        try (var replay = new Replay(Replica.at(folder))) {
            long offset = replay.end() - 1;
            assertThat(offset).isGreaterThan(replay.state.anchor().offset());
            FileTree.flip(
                    folder.resolve("journal").resolve(replay.journal.fileNameOf(offset)),
                    offset % replay.journal.size());
        }

        assertThat(findings()).singleElement().asString().contains("journal/segment-", "was synced up to");
    }

    @Test
    void anEndThatIsMissingForOneReadingIsNoDamage() {
        Replica replica = Replica.at(folder);
        Path segment;
        long end;
        try (var replay = new Replay(replica)) {
            end = replay.end();
            segment = folder.resolve("journal").resolve(replay.journal.fileNameOf(end - 1));
        }
        File away = root.resolve("away").toFile();
        assertThat(segment.toFile().renameTo(away)).isTrue();

        long endAsRead = Replay.retrying(() -> {
            try (var replay = new Replay(replica)) {
                return replay.end();
            } finally {
                away.renameTo(segment.toFile());
            }
        });

        assertThat(endAsRead).isEqualTo(end);
    }

    @Test
    void eachMissingFileOfTheLogIsNamedAndNothingIsReadPastIt() throws IOException {
        long remadeFrom;
        try (var replay = new Replay(Replica.at(folder))) {
            remadeFrom = replay.state.historyOffset();
        }
        long[] starts = Replica.at(folder).ask(StoredHistory::fileStarts);
        List<Path> files = FileTree.files(folder, "history/events-");
        assertThat(files).hasSizeGreaterThan(2);
        for (Path file : files) {
            Files.move(file, root.resolve("away"));
            if (file.equals(files.get(files.size() - 1)) && starts[starts.length - 1] >= remadeFrom) {
                assertThat(findings()).as("a start makes these events again").isEmpty();
            } else {
                assertThat(findings())
                        .singleElement()
                        .asString()
                        .contains(file.getFileName() + " is damaged or missing");
                assertThatThrownBy(this::compare).isInstanceOf(DamageException.class);
            }
            Files.move(root.resolve("away"), file);
        }
    }

    @Test
    void aBlockThatIsHalfWrittenIsNoDamage() throws IOException {
        List<Path> files = FileTree.files(folder, "history/events-");
        FileTree.cut(files.get(files.size() - 1), 3);

        assertThat(findings()).isEmpty();
        assertThat(compare().ends()).containsOnly(ACTIONS + 1L);
    }

    @Test
    void anotherHistoryWithGoodChecksumsIsFound() throws IOException {
        IoUtil.delete(folder.resolve("history").toFile(), false);
        FileTree.copy(
                TradingShard.folder(made.resolve("other"), Site.NORTH).resolve("history"), folder.resolve("history"));

        assertThat(findings()).contains("the history is not the one that the checkpoint was made from");
    }

    @Test
    void replicasWithTheSameEventsAgree() {
        Comparison comparison = compare();

        assertThat(comparison.difference()).isNull();
        assertThat(comparison.ends()).containsOnly(ACTIONS + 1L);
        assertThat(digest(Site.NORTH)).isEqualTo(digest(Site.WEST));
    }

    @Test
    void aReplicaThatIsSoundByItselfButHoldsOtherEventsDiffers() throws IOException {
        IoUtil.delete(folder.toFile(), false);
        FileTree.copy(TradingShard.folder(made.resolve("other"), Site.NORTH), folder);

        assertThat(findings()).isEmpty();
        assertThat(compare().difference()).startsWith("from position 2: north has block");
        assertThat(digest(Site.NORTH)).isNotEqualTo(digest(Site.WEST));
    }

    @Test
    void foldersThatAreNotTheVenuesReplicasAreRefused() throws IOException {
        var ours = new Replicas(TradingShard.VENUE, Set.of(), null);
        assertThatThrownBy(() -> ours.add(root)).hasMessageContaining("holds no replica");
        assertThatThrownBy(() -> ours.add(root.resolve("absent"))).hasMessageContaining("no such folder");
        assertThatThrownBy(() -> new Replicas(TradingShard.venue(8), Set.of(), null).add(folder))
                .hasMessageContaining("belongs to venue 0000000000000007");
        assertThatThrownBy(() -> ours.add(
                        root.resolve("south"), TradingShard.VENUE.engines().get(0)))
                .hasMessageContaining("wrong place: it holds shard 0 in south");

        Files.delete(folder.resolve("journal/state"));
        ours.add(folder);
        assertThatThrownBy(() -> ours.best(0))
                .isInstanceOf(DamageException.class)
                .hasMessageContaining("journal/state");
        assertThat(root.resolve("absent")).doesNotExist();
    }

    private List<String> findings() {
        return Verifier.verify(Replica.at(folder)).findings();
    }

    private long digest(Site site) {
        Replica replica = Replica.at(TradingShard.folder(root, site));
        return Comparison.digest(replica, Verifier.verify(replica).end());
    }

    private Comparison compare() {
        return Comparison.of(Stream.of(Site.values())
                .map(site -> Replica.at(TradingShard.folder(root, site)))
                .toList());
    }
}
