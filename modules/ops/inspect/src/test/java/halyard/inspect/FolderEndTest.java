package halyard.inspect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.engine.ReplicaSettings;
import halyard.events.EventBlock;
import halyard.history.StoredHistory;
import halyard.orders.Action;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.runtime.FolderTree;
import halyard.venue.Tuning;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Where a folder's events end, when its history and its journal don't end together. */
class FolderEndTest {
    /** No checkpoint, and one file of history. */
    private static final ReplicaSettings ROOMY = ReplicaSettings.of(new Tuning(120, 0, 16, 1, 0));

    private static final int OFFERS = 1000;
    private static final Action OFFER = Flow.order(1, "offer", Side.SELL, 1, 100);
    private static final Action BID = Flow.order(2, "bid", Side.BUY, OFFERS, 100);

    @TempDir
    Path root = Path.of("");

    @Test
    void aBookIsRefusedRatherThanShownAmongTheFillsOfASweep() throws IOException {
        Replica replica = withHistoryAheadAmongFills();

        assertThatThrownBy(() -> new PastBook(replica, TradingShard.GOLD, PastBook.LATEST, note -> {}))
                .hasMessageContaining("ends among the fills");
    }

    @Test
    void aReaderStopsWhereTheJournalEndedThoughTheHistoryHasGoneOn() throws IOException {
        Replica replica = withHistoryAheadAmongFills();
        // This has the journal read early, as it is beside a running engine that then goes on.
        FileTree.flip(historyOf(replica), 200);

        try (var blocks = new Blocks(replica, 0, note -> {})) {
            long last = 0;
            while (blocks.next()) {
                last = blocks.position();
            }
            assertThat(last).isLessThanOrEqualTo(1 + OFFERS).isGreaterThan(OFFERS - 10);
        }
    }

    @Test
    void aTradeThatAResumeGaveUpIsADifferenceAndCanBeListed() throws IOException {
        Replica old = crashedAfterATradeThatWestLacks();
        FolderTree.delete(root.resolve("behind/south"));
        var resumed = new TradingShard(root.resolve("behind"), ROOMY).resumeWithout(Site.NORTH);

        assertThat(Comparison.of(List.of(old, resumed.replica(Site.WEST))).difference())
                .contains("from position 3", "may have been acked");
        assertThat(trades(old, false)).hasLineCount(1);
        assertThat(trades(old, true)).hasLineCount(2).contains(",acme,1,offer,1,acme,2,bid,");
    }

    @Test
    void soCanOneInAHistoryThatItsOwnJournalHasLeft() throws IOException {
        var shard = new TradingShard(root.resolve("live"), ROOMY)
                .trade(List.of(OFFER))
                .rest();
        FileTree.copy(root.resolve("live"), root.resolve("behind"));
        Replica traded = shard.trade(List.of(BID)).rest().replica(Site.NORTH);
        FolderTree.delete(root.resolve("behind/south"));
        Replica left = new TradingShard(root.resolve("behind"), ROOMY)
                .resumeWithout(Site.SOUTH)
                .replica(Site.NORTH);
        FileTree.copy(traded.folder().resolve("history"), left.folder().resolve("history"));

        assertThat(trades(left, true)).hasLineCount(2).contains(",acme,1,offer,1,acme,2,bid,");
        assertThat(Verifier.verify(left).findings()).anyMatch(finding -> finding.contains("disagree from position"));
    }

    @Test
    void aTradeIsFoundInALogThatWasKeptOnTheJournalsDevice() throws IOException {
        Replica live = crashedAfterATradeThatWestLacks();
        Path folder = TradingShard.folder(root.resolve("behind"), Site.NORTH);
        Path link = folder.resolveSibling("commit-log");
        Path device = Files.createDirectory(root.resolve("device"));
        Files.createSymbolicLink(link, Files.move(link, device.resolve("commit-log")));
        assertThat(trades(Replica.at(folder), true)).hasLineCount(1);

        Files.copy(live.folder().resolveSibling("commit-log"), device.resolve("commit-log.kept-1"));

        assertThat(trades(Replica.at(folder), true)).hasLineCount(2);
    }

    @Test
    void whatAnOrdinaryTakeoverGaveUpIsNoDifference() throws IOException {
        Replica old = crashedAfterATradeThatWestLacks();
        for (Site site : Site.values()) {
            Files.createFile(TradingShard.folder(root.resolve("behind"), site).resolve("journal/moved"));
        }
        var restarted = new TradingShard(root.resolve("behind"), ROOMY).rest();

        assertThat(restarted.hasPrimary()).isTrue();
        assertThat(Comparison.of(List.of(old, restarted.replica(Site.WEST))).difference())
                .isNull();
    }

    private Replica crashedAfterATradeThatWestLacks() throws IOException {
        var shard = new TradingShard(root.resolve("live"), ROOMY)
                .trade(List.of(OFFER))
                .rest();
        FileTree.copy(root.resolve("live"), root.resolve("behind"));
        Replica old = shard.trade(List.of(BID)).rest().replica(Site.NORTH);
        FileTree.copy(
                TradingShard.folder(root.resolve("behind"), Site.NORTH).resolve("history"), root.resolve("history"));
        FolderTree.delete(old.folder().resolve("history"));
        Files.move(root.resolve("history"), old.folder().resolve("history"));
        return old;
    }

    private Replica withHistoryAheadAmongFills() throws IOException {
        var shard = new TradingShard(root.resolve("live"), ROOMY)
                .trade(IntStream.range(0, OFFERS)
                        .mapToObj(i -> Flow.order(1, "offer-" + i, Side.SELL, 1, 100))
                        .toList())
                .rest();
        FileTree.copy(root.resolve("live"), root.resolve("seen"));
        Replica seen = Replica.at(TradingShard.folder(root.resolve("seen"), Site.NORTH));
        Replica live = shard.trade(List.of(BID)).rest().replica(Site.NORTH);
        long sweepBytes = live.ask(StoredHistory::end) - seen.ask(StoredHistory::end);
        assertThat(sweepBytes).isGreaterThan(2L * EventBlock.MAX_LENGTH);
        FileTree.copy(live.folder().resolve("history"), seen.folder().resolve("history"));
        FileTree.cut(historyOf(seen), sweepBytes - EventBlock.MAX_LENGTH);
        return seen;
    }

    private static Path historyOf(Replica replica) throws IOException {
        return FileTree.files(replica.folder(), "history/events-").get(0);
    }

    private static String trades(Replica replica, boolean withUnconfirmed) throws IOException {
        var out = new StringWriter();
        var all = new TradeExport.Filter(Long.MIN_VALUE, Long.MAX_VALUE, 0);
        new TradeExport(TradingShard.names(replica), all, out, note -> {})
                .write(replica, new Mark(0, 0, 0), withUnconfirmed);
        return out.toString();
    }
}
