package halyard.inspect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.fakeruntime.KnownBug;
import halyard.orders.Action;
import halyard.orders.Site;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupTest {
    @TempDir
    Path root = Path.of("");

    @Test
    void aReplicaCanBeReadAndCopiedWhileItTradesAndReusesItsFiles() throws IOException {
        List<Action> flow = Flow.random(6, 4000);
        var shard = new TradingShard(root.resolve("live")).trade(flow.subList(0, 100));
        Replica replica = shard.replica(Site.NORTH);
        var trading = CompletableFuture.runAsync(() -> shard.trade(flow.subList(100, flow.size())));

        int copies = 0;
        for (boolean done = false; !done; ) {
            done = trading.isDone();
            try {
                assertThat(Verifier.verify(replica).findings()).isEmpty();
                Path target = root.resolve("backup-" + copies);
                Backup.make(List.of(replica), null, target);
                copies++;
                assertThat(Comparison.of(List.of(replica, Replica.at(target.resolve("shard-0"))))
                                .difference())
                        .isNull();
            } catch (Replay.OvertakenException e) {
                assertThat(done).as("only a running replica can overtake").isFalse();
            }
        }
        trading.join();
        assertThat(copies).isPositive();
    }

    @Test
    void anUnconfirmedEndThatATakeoverReplacesMeanwhileIsNoDamage() throws Exception {
        List<Action> flow = Flow.random(6, 11);
        var shard = new TradingShard(root).trade(flow.subList(0, 10));
        shard.strandInNorth(flow.get(10));

        assertThat(backUpWhileTheCutEnds(shard, Site.NORTH).actions()).isEqualTo(10);
    }

    @Test
    void norIsOneThatALongerBlockReplacesSavedAsFinal() throws Exception {
        List<Action> flow = Flow.random(6, 11);
        var shard = new TradingShard(root).trade(flow.subList(0, 10)).rest();
        shard.strandAStartInSouth(flow.get(10));

        backUpWhileTheCutEnds(shard, Site.SOUTH);
        restore(Site.SOUTH);

        var restarted = new TradingShard(root).trade(List.of()).rest();
        assertThat(Verifier.verify(restarted.replica(Site.SOUTH)).actions()).isEqualTo(11);
    }

    private Verifier.Report backUpWhileTheCutEnds(TradingShard shard, Site site) throws Exception {
        var backup = new FutureTask<>(() -> Backup.make(List.of(shard.replica(site)), null, root.resolve("backup")));
        var thread = new Thread(backup);
        thread.start();

        // Once it has copied the journal, it waits for the history to get as far.
        while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
            thread.join(1);
        }
        shard.world.network().heal();
        shard.rest();
        return backup.get().get(0);
    }

    @Test
    void norIsItTakenForFinalOnceTheNewEpochsHistoryGoesPastIt() {
        List<Action> flow = Flow.random(6, 11);
        var shard = new TradingShard(root).trade(flow.subList(0, 10));
        shard.strandInNorth(flow.get(10));
        Replica north = shard.replica(Site.NORTH);
        try (var stranded = new Replay(north)) {
            shard.world.network().heal();
            shard.rest();

            long contradicted = north.ask(history -> {
                while (stranded.nextFinal(history)) {}
                return stranded.contradictedPosition();
            });

            assertThat(contradicted).isEqualTo(stranded.lastActionPosition());
        }
    }

    @Test
    void aRestoredBackupCatchesUpFromItsPeers() throws IOException {
        List<Action> flow = Flow.random(7, 900);
        var shard = new TradingShard(root).trade(flow.subList(0, 300));
        // A backup may wait for the journal's write, and the fake clock stands still meanwhile.
        shard.world.runFor(20 * TradingShard.MS);
        Backup.make(List.of(shard.replica(Site.WEST)), null, root.resolve("backup"));
        shard.trade(flow.subList(300, 600)).rest();
        restore(Site.WEST);

        var restarted = new TradingShard(root).trade(flow.subList(600, 900)).rest();

        Comparison comparison = Comparison.of(List.of(restarted.replica(Site.NORTH), restarted.replica(Site.WEST)));
        assertThat(comparison.difference()).isNull();
        assertThat(Verifier.verify(restarted.replica(Site.WEST)).actions()).isEqualTo(900);
    }

    @Test
    void soDoesOneThatIsRestoredAsAnotherSitesWhichThenCopiesNoCheckpoint() throws IOException {
        List<Action> flow = Flow.random(7, 600);
        var shard = new TradingShard(root).trade(flow.subList(0, 300)).rest();
        Backup.make(List.of(shard.replica(Site.WEST)), null, root.resolve("backup"));
        Path south = shard.folder(Site.SOUTH);
        IoUtil.delete(root.resolve("south").toFile(), false);

        new Restore(root.resolve("backup"), List.of()).into(root.resolve("south"), Site.SOUTH, note -> {});

        assertThat(Replica.at(south).site()).isEqualTo(Site.SOUTH);
        assertThat(Replica.at(south).isIncomplete()).isTrue();
        var restarted = new TradingShard(root).trade(flow.subList(300, 600)).rest();
        assertThat(restarted.world.logs().toString()).doesNotContain("copies a checkpoint", "ALARM");
        assertThat(Verifier.verify(restarted.replica(Site.SOUTH)).actions()).isEqualTo(600);
    }

    @Test
    @KnownBug("backup-from-before-resume-raises-alarm")
    void soDoesOneFromBeforeAResumeThatLostNothing() throws IOException {
        var shard = new TradingShard(root).trade(Flow.random(7, 50)).rest();
        Backup.make(List.of(shard.replica(Site.WEST)), null, root.resolve("backup"));
        IoUtil.delete(root.resolve("north").toFile(), false);
        IoUtil.delete(root.resolve("south").toFile(), false);
        new TradingShard(root).resumeWithout(Site.SOUTH);
        restore(Site.WEST);

        var restarted = new TradingShard(root).rest();

        assertThat(restarted.world.logs().toString()).doesNotContain("ALARM");
    }

    @Test
    void aBackupCannotVouchForWhatWasAckedAfterIt() throws IOException {
        List<Action> flow = Flow.random(8, 100);
        var shard = new TradingShard(root).trade(flow.subList(0, 50));
        Backup.make(List.of(shard.replica(Site.NORTH)), null, root.resolve("backup"));
        shard.trade(flow.subList(50, 100)).rest();
        restore(Site.NORTH);
        IoUtil.delete(root.resolve("south").toFile(), false);

        var restarted = new TradingShard(root).rest();

        assertThat(restarted.hasPrimary()).isFalse();
        assertThat(restarted.world.logs()).anyMatch(line -> line.text().contains("halted: two folders"));
    }

    @Test
    void aResumeFromABackupDoubtsNothingThatItsHistoryHas() throws IOException {
        var shard = new TradingShard(root).trade(Flow.random(11, 15)).rest();
        Backup.make(List.of(shard.replica(Site.WEST)), null, root.resolve("backup"));
        restore(Site.WEST);
        IoUtil.delete(root.resolve("north").toFile(), false);
        IoUtil.delete(root.resolve("south").toFile(), false);

        Replica resumed = new TradingShard(root).resumeWithout(Site.SOUTH).replica(Site.WEST);

        var event = new EventReader();
        var doubts = new ArrayList<Integer>();
        try (var blocks = new Blocks(resumed, 0, note -> {})) {
            while (blocks.next()) {
                if (event.wrapBlock(blocks.buffer(), blocks.block()).next() && event.kind == EventKind.EPOCH_START) {
                    doubts.add(event.positionsInDoubt);
                }
            }
        }
        assertThat(doubts).containsExactly(0, 0);
    }

    @Test
    void aJournalThatASlowDiskKeepsBehindItsHistoryLeavesNoBackup() throws IOException {
        List<Action> flow = Flow.random(12, 30);
        var shard = new TradingShard(root.resolve("live"))
                .trade(flow.subList(0, 10))
                .rest();
        shard.slowSyncs(Site.WEST, 60_000 * TradingShard.MS);
        shard.trade(flow.subList(10, 20)).trade(flow.subList(20, 30)).rest();
        List<Replica> west = List.of(shard.replica(Site.WEST));
        Path backups = Files.createDirectory(root.resolve("backups"));

        assertThatThrownBy(() -> Backup.make(west, null, backups.resolve("new")))
                .isInstanceOf(StaleException.class);

        assertThat(backups).isEmptyDirectory();
        assertThat(Backup.make(west, null, backups.resolve("new"), null, true)
                        .get(0)
                        .actions())
                .isLessThan(30);
    }

    @Test
    void aDamagedReplicaLeavesNoBackupAndNothingIsOverwritten() throws IOException {
        Replica replica = new TradingShard(root.resolve("live"))
                .trade(Flow.random(9, 100))
                .rest()
                .replica(Site.NORTH);
        Path backups = Files.createDirectory(root.resolve("backups"));
        assertThatThrownBy(() -> Backup.make(List.of(replica), null, backups)).hasMessageContaining("is there already");
        FileTree.flip(FileTree.files(replica.folder(), "history/events-").get(0), 200);

        assertThatThrownBy(() -> Backup.make(List.of(replica), null, backups.resolve("new")))
                .isInstanceOf(DamageException.class)
                .hasMessageContaining(replica.folder() + ": history/events-");
        assertThat(backups).isEmptyDirectory();
    }

    private void restore(Site site) throws IOException {
        IoUtil.delete(root.resolve(site.toString()).toFile(), false);
        Files.move(root.resolve("backup"), root.resolve(site.toString()));
    }

    @Test
    void anEmptiedReplicaThatIsStillFetchingIsNeitherDamagedNorFitForABackup() throws IOException {
        new TradingShard(root).trade(Flow.random(10, 3000)).rest();
        IoUtil.delete(root.resolve("west").toFile(), false);
        var shard = new TradingShard(root);
        shard.runUntilFetching(Site.WEST);
        Replica west = shard.replica(Site.WEST);

        assertThatThrownBy(() -> Verifier.verify(west)).isInstanceOf(UnfetchedException.class);
        assertThatThrownBy(() -> Backup.make(List.of(west), null, root.resolve("backup")))
                .isInstanceOf(UnfetchedException.class);
    }
}
