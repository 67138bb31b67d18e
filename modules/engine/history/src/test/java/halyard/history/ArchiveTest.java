package halyard.history;

import static halyard.history.Replica.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.fakeruntime.FakeDisk;
import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import halyard.runtime.FileDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ArchiveTest {
    private static final int CAP = 16 << 10;
    private static final HistorySettings CAPPED = HistorySettings.tiny().keepingRecent(CAP);

    @Test
    void tenTimesTheCapLeavesLessThanTheCapAndEveryAnswerStays() {
        Replica replica = archived(1);

        assertThat(replica.market.length).isGreaterThan(10 * CAP);
        assertThat(recentBytes(replica)).isLessThan(CAP);
        replica.repairs = false;
        checkEverything(replica);
        replica.restart();
        assertThat(recentBytes(replica)).isLessThan(CAP);
        checkEverything(replica);
    }

    @Test
    void theScrubMendsTheHeadersOfFilesAndStubs() {
        Replica replica = archived(1);
        replica.repairs = false;
        replica.trade(100);
        replica.sync();
        replica.world.runFor(60 * SECOND);
        List<Stub> stubs = Segments.stubsIn(replica.disk);
        List<String> files = replica.files("events");
        assertThat(stubs).anyMatch(stub -> files.contains(Segments.name(stub.start())));

        files.forEach(name -> replica.disk.flipBit(name, 10, 0));
        replica.world.runFor(60 * SECOND);

        try (var stored = new StoredHistory(replica.disk)) {
            assertThat(stored.badHeaders()).isEmpty();
        }
        assertThat(Segments.stubsIn(replica.disk)).isEqualTo(stubs);
        replica.restart();
        checkEverything(replica);
    }

    @Test
    void aReadThatFailsOnceIsNotTakenForAnOffsetWithoutABlock() {
        Replica replica = archived(1);
        int offset = replica.market.blockOffsets.get(5);

        replica.counted.failingReads.set(1);
        assertThat(replica.page(then -> replica.history.read(offset, 1000, then))
                        .length())
                .isPositive();
        assertThat(replica.counted.failingReads).hasValue(0);

        assertThat(replica.page(then -> replica.history.read(offset + 1, 1000, then))
                        .length())
                .isEqualTo(PageCallback.NO_BLOCK);
    }

    @Test
    void aFolderFromBeforeTheArchiveIsMovedAndItsIndexCanBeRebuiltFromThere() {
        var replica = new Replica(2);
        replica.repairs = false;
        replica.trade(5000);
        replica.sync();
        replica.settings = CAPPED;
        replica.restart();
        replica.await(() -> recentBytes(replica) < 2 * CAP);

        replica.loop.kill();
        replica.files("ids-").forEach(replica.disk::delete);
        replica.disk.delete(RangesFile.NAME);
        replica.syncedOffset = 0;
        replica.restart();

        assertThat(replica.history.end()).isEqualTo(replica.market.length);
        checkEverything(replica);
    }

    @Test
    void aPowerCutAtAnyStepOfAMoveLosesNothing() {
        for (int changes = 0; changes < 80; changes++) {
            var replica = new Replica(changes);
            replica.repairs = false;
            replica.trade(1500);
            replica.sync();
            replica.world.runFor(20 * SECOND);
            replica.settings = CAPPED;
            replica.restart();
            replica.disk.armPowerCut(changes, () -> {});
            replica.world.runFor(5 * SECOND);
            replica.loop.kill();
            replica.disk.losePower();
            replica.restart();

            checkPages(replica);
            replica.await(() -> replica.files(Archive.PATH).size() > 1);
            replica.checkSome(30);
        }
    }

    @Test
    void filesStayWhileTheArchiveIsAwayAndMoveWhenItIsBack() {
        var replica = new Replica(3, CAPPED);
        replica.repairs = false;
        FakeDisk.setAway(archive(replica), true);
        replica.trade(5000);
        replica.sync();
        checkEverything(replica);
        assertThat(recentBytes(replica)).isGreaterThanOrEqualTo(replica.market.length);
        assertThat(replica.history.isArchiveFailing()).isTrue();

        FakeDisk.setAway(archive(replica), false);
        replica.await(() -> recentBytes(replica) < CAP);
        assertThat(replica.history.isArchiveFailing()).isFalse();
        checkEverything(replica);
    }

    @Test
    void aCopyThatReadsBackWrongDoesNotReplaceItsFile() {
        var replica = new Replica(4);
        replica.repairs = false;
        replica.trade(1500);
        replica.sync();
        replica.settings = CAPPED;
        replica.restart();
        String draft = Archive.PATH + Segments.name(0) + RunWriter.UNFINISHED;
        replica.await(() -> replica.disk.paths().contains(draft));
        replica.disk.flipBit(draft, 400, 1);

        replica.await(() -> logged(replica, "can't archive"));
        assertThat(replica.files(Archive.PATH)).containsExactly(draft);
        replica.await(() -> logged(replica, "archived " + Segments.name(0)));
        checkEverything(replica);
    }

    @Test
    void withNoArchiveAndNoPeerOldIdsWaitAndTheRestGoesOn() {
        Replica replica = archived(5);
        replica.repairs = false;
        FakeDisk.setAway(archive(replica), true);
        replica.restart();
        ScopedId first = replica.market.keys.get(0);

        replica.trade(500);
        for (int i = 0; i < 100; i++) {
            assertThat(replica.tryLookUp(first)).isEqualTo(IdState.PENDING);
            replica.check(replica.market.freshKey());
            replica.world.runFor(SECOND / 20);
        }

        FakeDisk.setAway(archive(replica), false);
        checkEverything(replica);
    }

    @Test
    void aHungArchiveHoldsUpNeitherNewIdsNorRecentPagesAndPeersAnswerForIt() {
        Replica replica = archived(6);
        replica.restart();
        replica.loop.setWorkerLatency("archive", 3600 * SECOND, 3600 * SECOND);
        replica.history.read(0, 1000, (offset, blocks, length) -> {});
        replica.world.runFor(SECOND);

        long last = replica.market
                .group(replica.market.keys.get(replica.market.keys.size() - 1))
                .position();
        assertThat(replica.page(then -> replica.history.readFrom(last, 1000, then))
                        .length())
                .isPositive();
        replica.trade(1000);
        replica.checkSome(200);
    }

    @Test
    void theIndexOfArchivedEventsTakesAboutHalfTheSpace() {
        var whole = new Replica(12, Replica.NEVER_AGEING);
        var thinned = new Replica(12, Replica.NEVER_AGEING.keepingRecent(CAP));
        for (Replica replica : List.of(whole, thinned)) {
            replica.trade(20_000);
            replica.world.runFor(60 * SECOND);
        }
        assertThat(indexBytes(thinned)).isLessThan(indexBytes(whole) * 55 / 100);
        thinned.repairs = false;
        thinned.restart();
        thinned.checkSome(2000);
    }

    @Test
    void anAgeingIndexGrowsByFewBytesForEachAction() {
        var replica = new Replica(12, CAPPED);
        for (int actions = 10_000; actions <= 30_000; actions += 10_000) {
            replica.trade(10_000);
            replica.world.runFor(60 * SECOND);
            // Pages and slices this small cost more for each action than a real venue's.
            assertThat((double) indexBytes(replica) / actions).isLessThan(12.5);
        }
        replica.checkSome(2000);
    }

    @Test
    void archivedFillsOfLongSweepsKeepTheirInstruments() {
        for (int hashBits : new int[] {8, IdHasher.BITS}) {
            var replica =
                    new Replica(13, Replica.tiny(2 << 10, 2 << 10, hashBits).keepingRecent(CAP));
            replica.repairs = false;
            for (int fills : new int[] {900, 3, 400, 1500}) {
                replica.market.sweep(fills);
                replica.trade(50);
            }
            replica.trade(1500);
            replica.world.runFor(60 * SECOND);
            replica.restart();
            replica.checkAll();
            for (int maker = 1; maker < 1500; maker += 7) {
                replica.check(Market.key(2, 1, "maker-" + maker));
            }
        }
    }

    @Test
    void aBitFlippedAnywhereInAThinRunChangesNoAnswer() {
        for (int fromEnd : new int[] {250, 600, 1000}) {
            Replica replica = archived(14);
            replica.world.runFor(60 * SECOND);
            replica.loop.kill();
            String oldest = replica.files("ids-").get(0);
            try (DiskFile file = replica.disk.open(oldest)) {
                assertThat(Objects.requireNonNull(FileHeader.read(file, oldest))[8])
                        .isPositive();
                replica.disk.flipBit(oldest, (int) file.size() - fromEnd, 3);
            }
            replica.restart();
            replica.checkAll();
            assertThat(logged(replica, oldest + " is damaged")).isTrue();
        }
    }

    @Test
    void aHungArchiveIsReportedUntilItAnswers() {
        var replica = new Replica(10, CAPPED);
        replica.loop.setWorkerLatency("archive", 20 * SECOND, 20 * SECOND);
        replica.trade(1000);
        assertThat(replica.history.isArchiveHung()).isFalse();
        replica.world.runFor(10 * SECOND);
        assertThat(replica.history.isArchiveHung()).isTrue();

        replica.loop.setWorkerLatency(50_000, 500_000);
        replica.world.runFor(20 * SECOND);
        assertThat(replica.history.isArchiveHung()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void archivingDoesNotWaitForTheCountersAndTheyCatchUpFromThere(boolean peersRepair) {
        var replica = new Replica(11, CAPPED);
        replica.trade(6000);
        replica.sync();
        replica.loop.kill();
        replica.disk.delete(RangesFile.NAME);
        replica.restart();
        replica.loop.setWorkerLatency("archive-pages", 30 * SECOND, 30 * SECOND);
        replica.repairs = peersRepair;

        replica.trade(6000);
        replica.sync();
        replica.world.runFor(10 * SECOND);
        if (!peersRepair) { // With their blocks, the counters need not wait for the archive.
            assertThat(replica.files(RangesFile.NAME)).isEmpty();
        }
        assertThat(unarchivedBytes(replica)).isLessThan(CAP);
        assertThat(recentBytes(replica)).isLessThan(CAP + (peersRepair ? CAPPED.maxPatchedBytes() : 0));

        replica.loop.setWorkerLatency(50_000, 500_000);
        replica.await(() -> replica.disk.list().contains(RangesFile.NAME));
        checkEverything(replica);
    }

    @Test
    void aDamagedOrLostArchiveIsWrittenAgainFromPeersUnasked() {
        Replica replica = archived(7);
        List<String> files = replica.files(Archive.PATH);
        replica.disk.flipBit(files.get(0), 10, 1);
        replica.disk.flipBit(files.get(1), FileHeader.LENGTH + 2, 7);
        replica.disk.flipBit(files.get(2), 300, 1);
        archive(replica).list().stream().skip(5).forEach(archive(replica)::delete);

        replica.world.runFor(120 * SECOND);

        assertThat(replica.files(Archive.PATH)).containsAll(files);
        replica.repairs = false;
        replica.restart();
        checkEverything(replica);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void blocksThatCameBackDoNotFillTheFastDisk(boolean archiveAway) {
        var replica = new Replica(8, CAPPED);
        replica.trade(30_000);
        replica.await(() -> recentBytes(replica) < 4 * CAP);
        FakeDisk.setAway(archive(replica), archiveAway);

        replica.checkSome(2000);

        assertThat(replica.market.length).isGreaterThan(2 * (int) CAPPED.maxPatchedBytes());
        assertThat(recentBytes(replica)).isLessThan(replica.market.length * 2L / 3);
    }

    @Test
    void aBusyLogIsLeftAloneUntilTheCapNears() {
        int cap = 512 << 10;
        var replica = new Replica(9, HistorySettings.tiny().keepingRecent(cap));
        replica.market.trade(30_000);

        replica.appendThrough(cap * 7L / 10);
        assertThat(replica.files(Archive.PATH)).isEmpty();
        replica.catchUp();
        assertThat(replica.market.length).isGreaterThan(cap);
        assertThat(recentBytes(replica)).isLessThan(cap);
    }

    @Test
    void anArchiveIsNotPlacedWhereItsFilesAreNot(@TempDir Path root) throws IOException {
        Path history = root.resolve("history");
        Path link = history.resolve(Archive.PATH);
        Files.writeString(Files.createDirectories(link).resolve("old"), "x");
        Path slow = root.resolve("slow");
        assertThatThrownBy(() -> Archive.place(history, slow, Runnable::run))
                .hasMessageContaining("move its files to " + slow);

        Files.move(link, slow);
        Archive.place(history, slow, Runnable::run);
        assertThat(link.resolve("old")).hasContent("x");

        Path other = Files.createDirectory(root.resolve("other"));
        assertThatThrownBy(() -> Archive.place(history, other, Runnable::run))
                .hasMessageContaining("the archive is in " + slow);

        Files.move(slow, root.resolve("unmounted"));
        Archive.place(history, slow, Runnable::run);
        assertThat(slow).doesNotExist();
    }

    @Test
    void anArchiveIsNotPlacedWhereAnyOfItsFilesIsMissingOrShort(@TempDir Path root) throws IOException {
        Path history = root.resolve("history");
        Path old = root.resolve("old");
        Archive.place(history, old, Runnable::run);
        List<Stub> stubs = List.of(new Stub(0, 100, 1), new Stub(100, 200, 2));
        for (Stub stub : stubs) {
            try (DiskFile file = new FileDisk(history).open(Segments.name(stub.start()))) {
                FileHeader.write(file, stub.start(), Stubs.ARCHIVED, stub.end(), stub.checksum());
            }
            Files.writeString(old.resolve(stub.nameInArchive()), "whole");
        }
        String first = stubs.get(0).nameInArchive();
        String second = stubs.get(1).nameInArchive();
        Path fresh = Files.createDirectory(root.resolve("fresh"));

        Path unmounted = Files.move(old, root.resolve("unmounted"));
        assertThatThrownBy(() -> Archive.place(history, fresh, Runnable::run)).hasMessageContaining("lacks 2 of the 2");
        Files.move(unmounted, old);

        Files.move(old.resolve(first), fresh.resolve(first));
        assertThatThrownBy(() -> Archive.place(history, fresh, Runnable::run)).hasMessageContaining(second);
        Files.writeString(fresh.resolve(second), "wh");
        assertThatThrownBy(() -> Archive.place(history, fresh, Runnable::run)).hasMessageContaining(second);

        Files.writeString(fresh.resolve(second), "whole");
        Files.move(old, unmounted);
        Archive.place(history, fresh, Runnable::run);
        assertThat(Files.readSymbolicLink(history.resolve(Archive.PATH))).isEqualTo(fresh);
    }

    @Test
    void anEmptyHistoryDoesNotWaitForStorageThatHangs(@TempDir Path root) throws IOException {
        Path history = root.resolve("history");
        Path slow = root.resolve("slow");
        var hung = new ArrayList<Runnable>();

        Archive.place(history, slow, hung::add);
        Archive.place(history, slow, hung::add);
        assertThat(slow).doesNotExist();
        assertThatThrownBy(() -> Archive.of(new FileDisk(history))).isInstanceOf(UncheckedIOException.class);

        hung.get(1).run();
        assertThat(history.resolve(Archive.PATH)).isDirectory();

        Files.move(slow, root.resolve("unmounted"));
        Archive.place(history, slow, Runnable::run);
        assertThat(slow).doesNotExist();
    }

    @Test
    void aRealStartMakesTheFolder(@TempDir Path root) throws IOException, InterruptedException {
        Path history = root.resolve("history");

        Archive.place(history, root.resolve("slow"));

        Path link = history.resolve(Archive.PATH);
        for (int i = 0; i < 3000 && Files.exists(link.resolveSibling("files.unmade")); i++) {
            Thread.sleep(10);
        }
        assertThat(link).isDirectory();
    }

    /** A real folder can't be made to hang, but a refusal's stack shows which thread asked. */
    @Test
    void aRealStartLeavesThatToAnotherThread(@TempDir Path root) throws IOException {
        Path folder = Files.createFile(root.resolve("file")).resolve("slow");

        try {
            Archive.place(root.resolve("history"), folder);
        } catch (UncheckedIOException refusal) { // On a slow machine the start doesn't wait for it.
            assertThat(refusal.getStackTrace())
                    .extracting(StackTraceElement::getClassName)
                    .doesNotContain(ArchiveTest.class.getName());
        }
    }

    @Test
    void storageThatRefusesTheFirstFolderStopsTheStart(@TempDir Path root) throws IOException {
        Path folder = Files.createFile(root.resolve("file")).resolve("slow");

        assertThatThrownBy(() -> Archive.place(root.resolve("history"), folder, Runnable::run))
                .isInstanceOf(UncheckedIOException.class);
    }

    private static Replica archived(long seed) {
        var replica = new Replica(seed, CAPPED);
        replica.trade(6000);
        replica.sync();
        replica.world.runFor(10 * SECOND);
        return replica;
    }

    private static Disk archive(Replica replica) {
        return Archive.of(replica.disk);
    }

    private static boolean logged(Replica replica, String text) {
        return replica.world.logs().stream().anyMatch(line -> line.text().contains(text));
    }

    private static long recentBytes(Replica replica) {
        long bytes = 0;
        for (String name : replica.files("events-")) {
            try (DiskFile file = replica.disk.open(name)) {
                bytes += file.size() - FileHeader.LENGTH;
            }
        }
        return bytes;
    }

    /** Unlike {@link #recentBytes}, it leaves out the blocks that peers sent. */
    private static long unarchivedBytes(Replica replica) {
        try (var stored = new StoredHistory(replica.disk)) {
            return replica.market.length - stored.archivedBytes();
        }
    }

    private static long indexBytes(Replica replica) {
        long bytes = 0;
        for (String name : replica.files("ids-")) {
            try (DiskFile file = replica.disk.open(name)) {
                bytes += file.size();
            }
        }
        return bytes;
    }

    private static void checkEverything(Replica replica) {
        replica.checkAll();
        checkPages(replica);
        Replica.Page first = replica.page(then -> replica.history.readFrom(1, 100, then));
        assertThat(first.offset()).isZero();
    }

    private static void checkPages(Replica replica) {
        for (long offset = 0; offset < replica.market.length; ) {
            long from = offset;
            Replica.Page page = replica.page(then -> replica.history.read(from, 5000, then));
            assertThat(page.length()).isPositive();
            assertThat(page.blocks()).isEqualTo(replica.expected(offset, page.length()));
            offset += page.length();
        }
    }
}
