package halyard.inspect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.orders.Action;
import halyard.orders.Era;
import halyard.orders.Site;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
