package halyard.history;

import static halyard.history.Replica.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.orders.Side;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lookups and page reads that need much of the archive, or find it slow. */
final class SlowLookupsTest {
    private final Replica replica = new Replica(1, HistorySettings.tiny().keepingRecent(16 << 10));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGroupThatIsLongerThanTheRoomForPeersBlocksIsReadToItsEnd(boolean archiveIsAway) {
        ScopedId taker = replica.market.sweep(25_000);
        archiveAll();
        assertThat(replica.market.group(taker).events().capacity())
                .isGreaterThan((int) replica.settings.maxPatchedBytes() * 3 / 2);
        replica.repairs = archiveIsAway;
        FakeDisk.setAway(Archive.of(replica.disk), archiveIsAway);

        var stored = new StoredAction();
        replica.await(() -> replica.history.readAction(taker.account(), taker.instrument(), taker.id(), stored));
        ScopedId deepMaker = Market.key(2, taker.instrument(), "maker-24000");
        replica.await(() -> replica.history.readEnding(2, taker.instrument(), deepMaker.id(), new OrderEnding()));

        replica.check(taker);
        replica.check(deepMaker);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anIdThatManyCancelsReservedTakesOneTripToTheArchive(boolean usedInTheEnd) {
        ScopedId lost = Market.key(1, 1, "never-arrived");
        for (int i = 0; i < 100; i++) {
            replica.market.send(Market.cancel(lost, "again-" + i));
            for (int other = 100 * i; other < 100 * i + 100; other++) {
                replica.market.send(Market.order(Market.key(3, 1, "other-" + other), Side.BUY, 1, 1));
            }
        }
        if (usedInTheEnd) {
            replica.market.send(Market.order(lost, Side.BUY, 1, 1));
        }
        replica.market.sweep(100);
        archiveAll();
        replica.loop.setWorkerLatency("archive", SECOND / 10, SECOND / 10);

        replica.world.runUntil(() -> replica.tryLookUp(lost) != IdState.PENDING, SECOND / 5);

        assertThat(replica.tryLookUp(lost)).isEqualTo(usedInTheEnd ? IdState.SEQUENCED : IdState.RESERVED);
    }

    @Test
    void withASlowArchiveAndNoPeerARetryFindsWhatTheFirstAttemptBegan() {
        archiveAll();
        replica.loop.setWorkerLatency("archive", 4 * SECOND, 4 * SECOND);
        ScopedId old = replica.market.keys.get(0);
        replica.world.runUntil(() -> replica.tryLookUp(old) != IdState.PENDING, SECOND);
        assertThat(replica.page(this::readFirstPage).length()).isNegative();

        replica.world.runFor(20 * SECOND);

        assertThat(replica.tryLookUp(old)).isEqualTo(IdState.SEQUENCED);
        Replica.Page page = replica.page(this::readFirstPage);
        assertThat(page.length()).isPositive();
        assertThat(page.blocks()).isEqualTo(replica.expected(0, page.length()));
    }

    @Test
    void withAHungArchiveEveryPageReadEndsAndARetryIsServedByAPeer() {
        archiveAll();
        replica.repairs = true;
        replica.loop.setWorkerLatency("archive", 3600 * SECOND, 3600 * SECOND);
        int[] ended = {0};
        for (int i = 0; i < 64; i++) {
            readFirstPage((offset, blocks, length) -> ended[0]++);
        }
        replica.world.runFor(SECOND);
        assertThat(ended[0]).isEqualTo(64);

        Replica.Page first = retried(this::readFirstPage);
        assertThat(first.blocks()).isEqualTo(replica.expected(0, first.length()));
        Replica.Page middle = retried(then -> replica.history.readFrom(1000, 1000, then));
        assertThat(middle.blocks()).isEqualTo(replica.expected(middle.offset(), middle.length()));
    }

    @Test
    void aFileThatIsLostIsReportedWithinSecondsThoughNobodyReadsIt() {
        replica.market.trade(30_000);
        archiveAll();
        List<String> files = replica.files(Archive.PATH);
        String lost = files.get(files.size() - 2);
        Archive.of(replica.disk).delete(lost.substring(Archive.PATH.length()));

        replica.world.runFor(11 * SECOND);
        assertThat(replica.history.isArchiveFailing()).isTrue();

        replica.repairs = true;
        replica.await(() -> !replica.history.isArchiveFailing());
        assertThat(replica.files(Archive.PATH)).contains(lost);
    }

    private Replica.Page retried(Consumer<PageCallback> read) {
        Replica.Page page = replica.page(read);
        for (int retries = 0; retries < 30 && page.length() < 0; retries++) {
            replica.world.runFor(SECOND / 20);
            page = replica.page(read);
        }
        assertThat(page.length()).isPositive();
        return page;
    }

    private void readFirstPage(PageCallback then) {
        replica.history.read(0, 1000, then);
    }

    private void archiveAll() {
        replica.trade(3000);
        replica.sync();
        replica.world.runFor(120 * SECOND);
        replica.restart();
        replica.world.runFor(10 * SECOND);
        replica.repairs = false;
    }
}
