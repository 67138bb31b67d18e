package halyard.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.engine.ReplicaSettings;
import halyard.inspect.Freshness.Standing;
import halyard.orders.Site;
import halyard.venue.Tuning;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the folders of a stopped shard can show. */
class FreshnessTest {
    /** The tool takes a tiny commit log for a lost one. */
    private static final ReplicaSettings REAL_SIZES = ReplicaSettings.of(new Tuning(120, 0, 16, 1, 0));

    @TempDir
    Path root = Path.of("");

    @Test
    void twoEmptiedFoldersDoNotVouchForTheThird() {
        new TradingShard(root, REAL_SIZES).trade(Flow.random(1, 20)).rest();
        empty(Site.NORTH);
        empty(Site.SOUTH);
        new TradingShard(root, REAL_SIZES).rest();

        assertThat(standingOfWest()).isEqualTo(Standing.UNKNOWN);
    }

    @Test
    void norDoTwoCopiesUnlessTheOperatorSaysThatTheyAreTheLatest() throws IOException {
        var shard = new TradingShard(root, REAL_SIZES).trade(Flow.random(1, 20)).rest();
        for (Site site : List.of(Site.NORTH, Site.SOUTH)) {
            FileTree.copy(root.resolve(site.toString()), root.resolve("copy-" + site));
            empty(site);
            Files.move(root.resolve("copy-" + site), root.resolve(site.toString()));
        }
        assertThat(standingOfWest()).isEqualTo(Standing.UNKNOWN);

        Files.createFile(shard.folder(Site.NORTH).resolve("journal/moved"));
        assertThat(standingOfWest()).isEqualTo(Standing.CURRENT);
    }

    @Test
    void aPeerThatIsStillFetchingItsHistoryDoesNotEndTheCommand() {
        new TradingShard(root).trade(Flow.random(10, 3000)).rest();
        empty(Site.WEST);
        new TradingShard(root).runUntilFetching(Site.WEST);

        Freshness.Verdict verdict =
                new Freshness(replica(Site.NORTH)).judge(List.of(), List.of(replica(Site.SOUTH), replica(Site.WEST)));

        assertThat(verdict.standing()).isNotEqualTo(Standing.BEHIND);
        assertThat(verdict.why()).doesNotContain("not at hand");
    }

    @Test
    void twoWholeFoldersAreEnoughBesideARestoredOne() throws IOException {
        var shard = new TradingShard(root, REAL_SIZES).trade(Flow.random(1, 20)).rest();
        Backup.make(List.of(shard.replica(Site.WEST)), null, root.resolve("backup"));
        empty(Site.WEST);
        Files.move(root.resolve("backup"), root.resolve("west"));

        assertThat(standingOfWest()).isEqualTo(Standing.CURRENT);
    }

    @Test
    void aJournalThatGoesFurtherCountsThoughItsFolderShowsLessToBeFinal() throws IOException {
        var shard = new TradingShard(root, REAL_SIZES).trade(Flow.random(1, 20)).rest();
        long before = Reach.of(shard.replica(Site.WEST), Long.MAX_VALUE).position();
        for (Site site : List.of(Site.NORTH, Site.SOUTH)) {
            FileTree.copy(shard.folder(site).resolve("history"), root.resolve("history-" + site));
        }
        shard.tradeTwoOfWhichWestGetsOne(Flow.random(2, 2));
        // A crash takes the histories' last second.
        for (Site site : List.of(Site.NORTH, Site.SOUTH)) {
            IoUtil.delete(shard.folder(site).resolve("history").toFile(), false);
            Files.move(root.resolve("history-" + site), shard.folder(site).resolve("history"));
        }

        assertThat(Reach.of(shard.replica(Site.WEST), Long.MAX_VALUE).position())
                .isEqualTo(before + 1);
        assertThat(standingOfWest()).isEqualTo(Standing.UNKNOWN);
    }

    private void empty(Site site) {
        IoUtil.delete(root.resolve(site.toString()).toFile(), false);
    }

    private Standing standingOfWest() {
        return new Freshness(replica(Site.WEST))
                .judge(List.of(), List.of(replica(Site.NORTH), replica(Site.SOUTH)))
                .standing();
    }

    private Replica replica(Site site) {
        return Replica.at(TradingShard.folder(root, site));
    }
}
