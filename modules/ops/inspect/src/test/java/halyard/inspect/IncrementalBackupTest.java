package halyard.inspect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.engine.ReplicaSettings;
import halyard.orders.Action;
import halyard.orders.Era;
import halyard.orders.Side;
import halyard.orders.Site;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IncrementalBackupTest {
    private final List<Action> flow = Flow.random(21, 4000);
    private final List<String> notes = new ArrayList<>();

    @TempDir
    Path root = Path.of("");

    @Test
    void aChainHoldsEachOldFileOnceAndRestoresAReplicaThatTradesOn() throws IOException {
        var shard = new TradingShard(root.resolve("live"));
        backUp(shard, 0, 2500, "first", null);
        backUp(shard, 2500, 2600, "second", "first");
        Path manifestAlone = Files.copy(root.resolve("second/manifest.json.gz"), root.resolve("kept"));
        Verifier.Report third = backUp(shard, 2600, 3500, "third", manifestAlone.toString());
        backUp(shard, 3500, 3600, "fourth", "third");

        assertThat(third.actions()).isEqualTo(3500);
        assertThat(root.resolve("second/changes-0/history/events-0000000000000000"))
                .doesNotExist();
        assertThat(root.resolve("second/changes-0/history/seed")).doesNotExist();
        assertThat(root.resolve("third/changes-0/history/seed")).exists();
        TradingShard restored = restoreAndResume("fourth", "restored")
                .trade(flow.subList(3600, 4000))
                .rest();
        Verifier.Report report = Verifier.verify(restored.replica(Site.WEST));
        assertThat(report.findings()).isEmpty();
        assertThat(report.actions()).isEqualTo(4000);
    }

    @Test
    void afterAResumeAChainGoesOnFromBeforeTheCutAndNotFromWhatWasLost() throws IOException {
        var shard = new TradingShard(root.resolve("live"));
        backUp(shard, 0, 1200, "first", null);
        backUp(shard, 1200, 2400, "lost", "first");
        TradingShard resumed = restoreAndResume("first", "resumed");

        assertThatThrownBy(() -> backUp(resumed, 2400, 3900, "wrong", "lost"))
                .hasMessageContaining("doesn't go on from the earlier backup's");
        backUp(resumed, 3900, 4000, "right", "first");

        assertThat(root.resolve("wrong")).doesNotExist();
        Verifier.Report report = restore("right", "again").get(0);
        assertThat(report.actions()).isEqualTo(1200 + 1600);
        assertThat(Era.of(report.end().epoch())).isEqualTo(1);
        assertThat(Comparison.of(List.of(resumed.replica(Site.NORTH), Replica.at(root.resolve("again/shard-0"))))
                        .difference())
                .isNull();
        assertThat(restore("lost", "old").get(0).actions()).isEqualTo(2400);
    }

    @Test
    void aMissingOrDamagedLinkIsNamedAndLeavesNoFolder() throws IOException {
        var shard = new TradingShard(root.resolve("live"));
        backUp(shard, 0, 2500, "first", null);
        backUp(shard, 2500, 2600, "second", "first");
        Path vault = Files.createDirectory(root.resolve("vault"));
        Path first = Files.move(root.resolve("first"), vault.resolve("renamed"));

        assertThatThrownBy(() -> restore("second", "new"))
                .hasMessageContaining(
                        Files.readString(first.resolve("backup-id")).strip());
        var restore = new Restore(root.resolve("second"), List.of(vault));
        assertThat(restore.verify().get(0).actions()).isEqualTo(2600);
        flipByte(first.resolve("shard-0/history/events-0000000000000000"), 500);
        assertThatThrownBy(restore::verify).isInstanceOf(DamageException.class).hasMessageContaining("renamed");
        assertThatThrownBy(() -> restore.into(root.resolve("new"), notes::add)).isInstanceOf(DamageException.class);
        assertThat(root.resolve("new")).doesNotExist();
        flipByte(root.resolve("second/manifest.json.gz"), 100);
        assertThatThrownBy(() -> Manifest.read(root.resolve("second"))).isInstanceOf(DamageException.class);
    }

    @Test
    void aDamagedIndexDoesNotStopARestore() throws IOException {
        backUp(new TradingShard(root.resolve("live")), 0, 500, "first", null);
        flipByte(root.resolve("first/shard-0/history/seed"), 10);

        assertThat(restore("first", "new").get(0).actions()).isEqualTo(500);
        assertThat(notes).singleElement().asString().contains("seed is damaged");
    }

    @Test
    void aBackupSavesNoIndexOfEventsPastItsCheckpoint() throws IOException {
        Verifier.Report report = backUp(new TradingShard(root.resolve("live")), 0, 2400, "first", null);

        assertThat(FileTree.files(root.resolve("first/shard-0/history"), "ids-"))
                .isNotEmpty()
                .allMatch(run -> endOf(run) <= report.verified().end());
    }

    @Test
    void rangesFromPastTheCheckpointAreRestoredUnlessALaterBackupHasOtherEventsThere() throws IOException {
        ReplicaSettings tiny = ReplicaSettings.tiny();
        var neverCheckpoints = new ReplicaSettings(
                tiny.journal(),
                tiny.history(),
                tiny.maxInFlightBytes(),
                tiny.maxWaiting(),
                tiny.latestIds(),
                1 << 20,
                1 << 20,
                tiny.chunkBytes(),
                tiny.markEvery(),
                tiny.reservedDiskBytes(),
                tiny.maxOpenOrders(),
                true);
        var shard = new TradingShard(root.resolve("live"), neverCheckpoints);
        backUp(shard, 0, 2500, "first", null);
        backUp(shard, 2500, 2600, "second", "first");
        backUp(new TradingShard(root.resolve("rival"), neverCheckpoints), 10, 2600, "forked", "first");

        restore("second", "same");
        restore("forked", "other");

        assertThat(root.resolve("same/shard-0/history/ranges")).exists();
        assertThat(root.resolve("other/shard-0/history/ranges")).doesNotExist();
    }

    @Test
    void aReleasedChainThatCrossesARestoreLeavesTheLostHistorysIndexBehind() throws IOException {
        List<Action> later = ordersNamed("later-");
        TradingShard resumed = loseEventsThatTheFirstBackupHasIndexed().trade(later);
        backUp(resumed, 0, 0, "second", "first");
        assertThat(root.resolve("second/changes-0/history/seed")).doesNotExist();

        assertThat(new Restore(root.resolve("second"), List.of()).verify()).hasSize(1);
        restore("second", "again");

        assertKnows(later, Replica.at(root.resolve("again/shard-0")));
        assertThat(FileTree.files(root.resolve("again/shard-0/history"), "ids-"))
                .isNotEmpty();
        assertThat(notes).isEmpty();
    }

    @Test
    void aLostHistorysIndexIsFoundInAFolderThatHasItAlreadyAndInThatFoldersBackup() throws IOException {
        List<Action> later = ordersNamed("later-");
        TradingShard resumed = loseEventsThatTheFirstBackupHasIndexed().trade(later);
        backUp(resumed, 2400, 4000, "full", null);
        replaceIndex("full", root.resolve("first/shard-0"));

        assertThat(Verifier.verify(Replica.at(root.resolve("full/shard-0"))).findings())
                .singleElement()
                .asString()
                .contains("the ID index is of other events");
        restore("full", "again");

        assertKnows(later, Replica.at(root.resolve("again/shard-0")));
        assertThat(notes).singleElement().asString().contains("is of other events");
    }

    @Test
    void anIncrementRefusesDamageInWhatItCopiesAgainAndAGapAmongTheOlderFiles() throws IOException {
        var shard = new TradingShard(root.resolve("live"));
        VerifiedPrefix known = backUp(shard, 0, 2400, "first", null).verified();
        Replica west = shard.trade(flow.subList(2400, 3600)).rest().replica(Site.WEST);
        Manifest first = Manifest.read(root.resolve("first"));
        Path history = west.folder().resolve("history");
        Path copiedAgain = history.resolve(west.<String>ask(stored -> stored.fileNameOf(known.lastBlock())));
        ThrowingCallable increment = () -> Backup.make(List.of(west), null, root.resolve("second"), first, false);

        flipByte(copiedAgain, 150);
        assertThatThrownBy(increment).isInstanceOf(DamageException.class);
        flipByte(copiedAgain, 150);

        for (Path older : FileTree.files(history, "events-").subList(0, 2)) {
            Path away = Files.move(older, root.resolve("away"));
            assertThatThrownBy(increment).isInstanceOf(DamageException.class);
            Files.move(away, older);
        }
        assertThatNoException().isThrownBy(increment);
    }

    @ParameterizedTest
    @ValueSource(strings = {"shard-0/history/seed", "shard-0/history/ids-", "manifest.json.gz"})
    void aBaseThatHasLostPartOfItsIndexFailsTheCheckAndIsRestoredWithARemark(String lost) throws IOException {
        var shard = new TradingShard(root.resolve("live"));
        backUp(shard, 0, 2500, "first", null);
        backUp(shard, 2500, 2600, "second", "first");
        Files.delete(FileTree.files(root.resolve("first"), lost).get(0));

        assertThatThrownBy(new Restore(root.resolve("second"), List.of())::verify)
                .isInstanceOf(DamageException.class)
                .hasMessageContaining("first");
        assertThat(restore("second", "new").get(0).actions()).isEqualTo(2600);
        assertThat(notes).hasSize(1);
    }

    @Test
    void aRestoreFillsANewlyMountedDiskButNoFolderInUse() throws IOException {
        backUp(new TradingShard(root.resolve("live")), 0, 100, "first", null);
        Path disk = root.resolve("disk");
        Files.createDirectories(disk.resolve("lost+found"));
        Object mountPoint = Files.getAttribute(disk, "fileKey");

        restore("first", "disk");

        assertThat(Files.getAttribute(disk, "fileKey")).isEqualTo(mountPoint);
        assertThat(disk.toFile().list()).containsExactlyInAnyOrder("lost+found", "shard-0");
        assertThat(Files.getPosixFilePermissions(disk)).isEqualTo(PosixFilePermissions.fromString("rwx------"));
        assertThatThrownBy(() -> restore("first", "disk")).hasMessageContaining("holds shard-0");
        assertThat(Verifier.verify(Replica.at(disk.resolve("shard-0"))).actions())
                .isEqualTo(100);
    }

    /** Release 0.3.0 copied the index last, so under load that went further than the backup's events. */
    private TradingShard loseEventsThatTheFirstBackupHasIndexed() throws IOException {
        var shard = new TradingShard(root.resolve("live"));
        backUp(shard, 0, 2400, "first", null);
        shard.trade(ordersNamed("lost-").subList(0, 150)).rest();
        replaceIndex("first", shard.folder(Site.WEST));
        return restoreAndResume("first", "resumed");
    }

    private void replaceIndex(String fullBackup, Path shardFolder) throws IOException {
        Path backup = root.resolve(fullBackup);
        Path copy = backup.resolve("shard-0");
        Manifest manifest = Manifest.read(backup);
        Manifest.Shard saved = manifest.shards().get(0);
        for (Manifest.Entry entry : saved.index()) {
            Files.delete(copy.resolve(entry.path()));
        }
        var index = new ArrayList<Manifest.Entry>();
        for (String name :
                Replica.at(shardFolder).ask(history -> history.index().files())) {
            String path = "history/" + name;
            long bytes = Files.size(Files.copy(shardFolder.resolve(path), copy.resolve(path)));
            index.add(new Manifest.Entry(path, bytes, manifest.id()));
        }
        Files.delete(backup.resolve("manifest.json.gz"));
        Files.delete(backup.resolve("backup-id"));
        var shard = new Manifest.Shard(saved.owner(), saved.verified(), saved.files(), saved.indexSavedAt(), index);
        new Manifest(Manifest.FORMAT, manifest.id(), List.of(shard)).write(backup);
    }

    private static List<Action> ordersNamed(String stem) {
        return IntStream.range(0, 220)
                .mapToObj(number -> Flow.order(1, stem + number, Side.BUY, 1, 1))
                .toList();
    }

    /** A trace starts where the index says, so it finds only the IDs that a resubmission would. */
    private static void assertKnows(List<Action> orders, Replica replica) throws IOException {
        var trace = new OrderTrace(replica, TradingShard.GOLD, TradingShard.names(replica), note -> {});
        for (Action order : orders) {
            var out = new StringWriter();
            trace.write(new OrderTrace.Name(order.account, order.clientId), out);
            assertThat(out.toString()).contains(",new," + order.clientId + ",");
        }
    }

    private static long endOf(Path run) {
        return Long.parseLong(String.valueOf(run.getFileName()).split("-", -1)[2], 16);
    }

    private Verifier.Report backUp(TradingShard shard, int from, int to, String name, @Nullable String after)
            throws IOException {
        Replica west = shard.trade(flow.subList(from, to)).rest().replica(Site.WEST);
        return Backup.make(
                        List.of(west),
                        null,
                        root.resolve(name),
                        after == null ? null : Manifest.read(root.resolve(after)),
                        false)
                .get(0);
    }

    private List<Verifier.Report> restore(String backup, String target) throws IOException {
        return new Restore(root.resolve(backup), List.of()).into(root.resolve(target), notes::add);
    }

    private TradingShard restoreAndResume(String backup, String name) throws IOException {
        Path venue = Files.createDirectory(root.resolve(name));
        restore(backup, name + "/west");
        new TradingShard(venue).resumeWithout(Site.SOUTH).rest();
        return new TradingShard(venue).rest().rest().rest().rest();
    }

    private static void flipByte(Path file, int at) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[at] ^= 1;
        Files.write(file, bytes);
    }
}
