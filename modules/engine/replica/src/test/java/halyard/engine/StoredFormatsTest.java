package halyard.engine;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.book.Books;
import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeWorld;
import halyard.journal.StateFile;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.MassCancel;
import halyard.orders.Result;
import halyard.orders.Setting;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.orders.TradingState;
import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import halyard.runtime.FileDisk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens the folders that each format's release wrote. See docs/formats.md for how to add one. */
class StoredFormatsTest {
    private static final Path FORMATS = Path.of("src/test/formats");
    private static final int ACTIONS = 600;
    private static final List<Action> FLOW =
            IntStream.rangeClosed(1, ACTIONS).mapToObj(FixedFlow::action).toList();

    // These follow the flow. They leave its books alone.
    private static final int SWEPT_ORDERS = 240;
    private static final MassCancel MASS_CANCEL = MassCancel.ofAccount(9, 0, ClientId.of("all-of-9"));
    private static final Setting OLD_BAND = new Setting.Limits(4, 1000, 10, 2000, false);
    private static final Setting RENEWED_BAND = new Setting.Limits(4, 1000, 10, 2000);
    private static final List<Setting> SETTINGS = List.of(
            new Setting.Listing(4, "LATE", "0.25", "100"),
            OLD_BAND,
            new Setting.Trading(5, TradingState.HALTED),
            new Setting.Block(3, true),
            new Setting.Rate(2, 500));

    private static final Setting ONLY_IN_THE_COMMIT_LOG = new Setting.Rate(4, 700);
    // From format 4.
    private static final List<Setting> SEED = List.of(
            new Setting.Accounts(1, "acme", 1, 100),
            new Setting.Listing(1, "FIRST", "0.01", "1"),
            new Setting.Seeded(1));

    private final FakeWorld world = new FakeWorld(1);

    static IntStream formats() {
        return IntStream.rangeClosed(StateFile.OLDEST_FORMAT, StateFile.FORMAT_VERSION);
    }

    @ParameterizedTest
    @MethodSource("formats")
    void theBooksAndEveryFirstOutcomeAreStillThere(int format, @TempDir Path folder) throws IOException {
        unpack(format, folder);
        TestShard shard = open(world, folder);
        shard.trade(List.of());
        assertThat(world.logs())
                .noneMatch(line -> line.text().matches(".*(damaged|ignores|copies|starts at position 0).*"));

        world.runFor(1000 * TestShard.MS); // The primary restores the trails of formats that had none.
        var books = new Books(1);
        books.keepTrails();
        ShardLink primary = shard.connect(shard.primary());
        for (Action action : FLOW) {
            var result = new Result();
            List<String> makerIds = new ArrayList<>();
            books.apply(action, result, fill -> makerIds.add(fill.makerId.toString()));
            assertThat(primary.resubmit(action))
                    .isEqualTo(
                            new ShardLink.Repeat(FLOW.indexOf(action) + 2, result.sequence, result.outcome, makerIds));
        }
        for (Site site : Site.values()) {
            assertThat(shard.connect(site).openOrders())
                    .isNotEmpty()
                    .containsExactlyInAnyOrderElementsOf(ShardLink.ordersIn(books));
        }

        assertThat(shard.connect(shard.primary()).rules())
                .containsExactlyInAnyOrderElementsOf(Stream.concat(
                                Stream.concat(SETTINGS.stream(), SEED.stream().filter(unused -> format >= 4)),
                                Stream.of(ONLY_IN_THE_COMMIT_LOG))
                        .map(setting -> setting.equals(OLD_BAND) ? RENEWED_BAND : setting)
                        .toList());
        assertThat(shard.connect(shard.primary()).massCancel(9, MASS_CANCEL).cancelled())
                .isEqualTo(SWEPT_ORDERS);

        shard.connect(shard.primary()).define(SEED);
        shard.connect(shard.primary()).define(List.of(new Setting.Listing(1, "FIRST", "0.05", "1")));
        assertThat(shard.connect(Site.WEST).rules())
                .containsAll(SEED)
                .filteredOn(setting -> setting instanceof Setting.Listing && setting.subject() == 1)
                .hasSize(1);
        shard.trade(List.of(FixedFlow.action(ACTIONS + 1)));
        shard.assertSameState();
    }

    @Test
    @EnabledIfSystemProperty(named = "halyard.storeFormat", matches = "true")
    void storeThisFormat() throws IOException {
        List<FakeDisk> disks = TestShard.emptyDisks(world);
        var shard = new TestShard(world, disks, ReplicaSettings.tiny());
        shard.trade(FLOW);
        shard.connect(shard.primary()).change(SETTINGS);
        shard.connect(shard.primary()).define(SEED);
        world.runFor(100 * TestShard.MS); // The block's sweep takes a position too.
        List<Action> swept = IntStream.range(0, SWEPT_ORDERS)
                .mapToObj(i -> TestShard.order(9, "swept-" + i, Side.BUY, 5, 100 + i))
                .toList();
        swept.forEach(order -> order.instrument = 4);
        shard.trade(swept);
        shard.connect(shard.primary()).massCancel(9, MASS_CANCEL);
        world.runFor(2000 * TestShard.MS);
        shard.connect(shard.primary()).change(List.of(ONLY_IN_THE_COMMIT_LOG));
        world.runFor(10 * TestShard.MS);
        shard.kill();

        Path archive = archive(StateFile.FORMAT_VERSION);
        assertThat(archive).as("a stored format never changes").doesNotExist();
        try (var zip = new ZipOutputStream(Files.newOutputStream(archive))) {
            for (Site site : Site.values()) {
                FakeDisk disk = disks.get(site.ordinal());
                for (String path : disk.paths()) {
                    zip.putNextEntry(new ZipEntry(site + "/" + path));
                    zip.write(read(disk, path));
                }
            }
        }
    }

    static void unpack(int format, Path folder) throws IOException {
        unzip(archive(format), folder);
        // From format 5 a replica knows a copy of its folder.
        for (Site site : Site.values()) {
            if (format >= 5) {
                Files.createFile(folder.resolve(site + "/journal/moved"));
            }
        }
    }

    static TestShard open(FakeWorld world, Path folder) {
        return open(world, folder, 0);
    }

    static TestShard open(FakeWorld world, Path folder, int heldLevel) {
        return new TestShard(
                world,
                Stream.of(Site.values())
                        .map(site -> new FileDisk(folder.resolve(site.toString())))
                        .toList(),
                Collections.nCopies(Site.values().length, ReplicaSettings.tiny()),
                TestShard.VENUE,
                heldLevel);
    }

    private static Path archive(int format) {
        return FORMATS.resolve("format-" + format + ".zip");
    }

    private static byte[] read(Disk disk, String path) {
        int slash = path.indexOf('/');
        try (DiskFile file =
                (slash < 0 ? disk : disk.folder(path.substring(0, slash))).open(path.substring(slash + 1))) {
            var bytes = ByteBuffer.allocate((int) file.size());
            file.read(0, bytes);
            return bytes.array();
        }
    }

    private static void unzip(Path archive, Path folder) throws IOException {
        try (var zip = new ZipInputStream(Files.newInputStream(archive))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                Path file = folder.resolve(entry.getName());
                Files.createDirectories(file.getParent());
                Files.copy(zip, file);
            }
        }
    }
}
