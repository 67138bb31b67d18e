package halyard.inspect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.engine.ReplicaSettings;
import halyard.history.Archive;
import halyard.orders.Action;
import halyard.orders.Site;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchivedHistoryTest {
    private static final ReplicaSettings CAPPED = ReplicaSettings.tiny().keepingRecent(4 << 10);
    private static final List<Action> FLOW = Flow.random(11, 2000);

    @TempDir
    Path root = Path.of("");

    @Test
    void exportsAndTracesAreTheSameOnceTheHistoryIsArchived() throws IOException {
        Replica before = new TradingShard(root).trade(FLOW).rest().replica(Site.NORTH);
        String trades = export(before);
        String life = traceFirstOrder(before);
        Path slow = Files.createDirectory(root.resolve("slow"));
        Archive.place(before.folder().resolve("history"), slow);

        Replica after = new TradingShard(root, CAPPED).rest().replica(Site.NORTH);

        assertThat(Files.size(after.folder().resolve("history/events-0000000000000000")))
                .isEqualTo(128);
        assertThat(trades.lines()).hasSizeGreaterThan(100);
        assertThat(export(after)).isEqualTo(trades);
        assertThat(traceFirstOrder(after)).isEqualTo(life);
        assertThat(Verifier.verify(after).findings()).isEmpty();

        Files.move(slow, root.resolve("unmounted"));
        assertThatThrownBy(() -> export(after))
                .isInstanceOf(DamageException.class)
                .hasMessageContaining("history/archive/files/events-0000000000000000-");
        assertThat(Verifier.verify(after).findings()).isNotEmpty();
    }

    @Test
    void aBackupMadeWhileFilesMoveHoldsItsOwnArchive() throws IOException {
        Path live = root.resolve("live");
        Archive.place(
                TradingShard.folder(live, Site.NORTH).resolve("history"),
                Files.createDirectories(live.resolve("slow")));
        var shard = new TradingShard(live, CAPPED).trade(FLOW.subList(0, 100));
        Replica replica = shard.replica(Site.NORTH);
        var trading = CompletableFuture.runAsync(
                () -> shard.trade(FLOW.subList(100, FLOW.size())).rest());
        Path target = root;
        int copies = 0;
        for (boolean done = false; !done; ) {
            done = trading.isDone();
            target = root.resolve("backup-" + copies++);
            try {
                assertThat(Verifier.verify(replica).findings()).isEmpty();
                Backup.make(List.of(replica), null, target);
            } catch (Replay.OvertakenException e) {
                assertThat(done).as("only a running replica can overtake").isFalse();
            }
        }
        trading.join();
        String trades = export(replica);
        Files.move(live.resolve("slow"), root.resolve("unmounted"));
        IoUtil.delete(root.resolve("unmounted").toFile(), false);

        Replica copy = Replica.at(target.resolve("shard-0"));
        assertThat(copy.folder().resolve("history/archive/files")).isNotEmptyDirectory();
        assertThat(export(copy)).isEqualTo(trades);
    }

    @Test
    void aChainOfBackupsFollowsItsFilesIntoTheArchive() throws IOException {
        Path live = root.resolve("live");
        Replica replica = new TradingShard(live)
                .trade(FLOW.subList(0, FLOW.size() / 2))
                .rest()
                .replica(Site.NORTH);
        Backup.make(List.of(replica), null, root.resolve("plain"));
        new TradingShard(live, CAPPED)
                .trade(FLOW.subList(FLOW.size() / 2, FLOW.size()))
                .rest();
        Backup.make(List.of(replica), null, root.resolve("moved"), Manifest.read(root.resolve("plain")), false);
        Backup.make(List.of(replica), null, root.resolve("last"), Manifest.read(root.resolve("moved")), false);

        new Restore(root.resolve("last"), List.of()).into(root.resolve("new"), note -> {});
        Replica copy = Replica.at(root.resolve("new/shard-0"));

        String oldest = "history/archive/files/events-0000000000000000";
        assertThat(FileTree.files(root.resolve("last/changes-0"), oldest)).isEmpty();
        assertThat(FileTree.files(copy.folder(), oldest)).hasSize(1);
        assertThat(export(copy)).isEqualTo(export(replica));
    }

    private static String export(Replica replica) throws IOException {
        var out = new StringWriter();
        var all = new TradeExport.Filter(Long.MIN_VALUE, Long.MAX_VALUE, 0);
        new TradeExport(TradingShard.names(replica), all, out, note -> {}).write(replica, new Mark(0, 0, 0));
        return out.toString();
    }

    private static String traceFirstOrder(Replica replica) throws IOException {
        var out = new StringWriter();
        var trace = new OrderTrace(replica, TradingShard.GOLD, TradingShard.names(replica), note -> {});
        trace.write(trace.nameOf(1), out);
        return out.toString();
    }

    @Test
    void blocksThatWereRecalledDoNotHideAMissingFileOfTheArchive() throws IOException {
        Replica before = new TradingShard(root).trade(FLOW).rest().replica(Site.NORTH);
        Path first = before.folder().resolve("history/events-0000000000000000");
        byte[] whole = Files.readAllBytes(first);
        Replica after = new TradingShard(root, CAPPED).rest().replica(Site.NORTH);
        int header = (int) Files.size(first);
        Files.write(first, Arrays.copyOfRange(whole, header, whole.length), StandardOpenOption.APPEND);
        assertThat(Verifier.verify(after).findings()).isEmpty();

        Files.delete(FileTree.files(after.folder(), "history/archive/files/events-0000000000000000")
                .get(0));

        assertThat(Verifier.verify(after).findings())
                .singleElement()
                .asString()
                .contains("history/archive/files/events-");
    }
}
