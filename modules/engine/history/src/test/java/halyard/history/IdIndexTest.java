package halyard.history;

import static halyard.history.Replica.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.events.EventBlock;
import halyard.orders.Side;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdIndexTest {
    @ParameterizedTest
    @ValueSource(ints = {63, 9, 2})
    void agreesWithPlainMapsHoweverOftenHashesCollide(int hashBits) {
        var replica = new Replica(hashBits, Replica.tiny(2048, 2048, hashBits));
        for (int round = 0; round < 40; round++) {
            replica.trade(60);
            replica.checkSome(10);
        }
        replica.checkAll();
    }

    @Test
    void mergesKeepAGenerationsRunsFew() {
        var replica = new Replica(1, Replica.NEVER_AGEING);
        replica.trade(10_000);
        replica.world.runFor(20 * SECOND);

        assertThat(replica.market.length / HistorySettings.tiny().batchBytes()).isGreaterThan(150);
        assertThat(replica.files(Run.PREFIX)).hasSizeLessThan(15);
        replica.checkSome(200);
    }

    @Test
    void theRunsStayFewWhileTheyAgeIntoSlices() {
        var replica = new Replica(1);
        replica.trade(10_000);
        replica.world.runFor(20 * SECOND);

        assertThat(replica.files(Run.PREFIX))
                .hasSizeLessThan(40)
                .filteredOn(name -> !name.contains("-slice-"))
                .hasSizeLessThan(15);
        replica.checkSome(200);
    }

    @Test
    void aGroupOfManyBlocksIsReadWholeFromMemoryAndFromDisk() {
        var replica = new Replica(2);
        ScopedId taker = replica.market.sweep(1500);
        replica.catchUp();
        replica.check(taker);

        replica.trade(1000);
        replica.checkAll();
        assertThat(replica.market.group(taker).events().capacity()).isGreaterThan(3 * EventBlock.MAX_LENGTH);
    }

    @Test
    void aLogOpenedInTheMiddleOfAGroupKnowsItsLaterFills() {
        var replica = new Replica(3);
        replica.market.sweep(1500);
        List<Integer> blocks = replica.market.blockOffsets;
        replica.appendThrough(blocks.get(blocks.size() - 2));
        replica.sync();
        replica.restart();
        replica.market.keys.subList(1400, 1502).forEach(replica::lookUp);

        replica.catchUp();
        replica.market.keys.subList(1400, 1502).forEach(replica::check);
        replica.checkAll();
    }

    @Test
    void anAnswerFromDiskIncludesWhatWasAppendedWhileItWasRead() {
        var replica = new Replica(4, Replica.tiny(2048, 512, 63));
        replica.trade(3000);
        ScopedId late = Market.key(1, 1, "late");
        replica.loop.setWorkerLatency("probe", 5 * SECOND, 5 * SECOND);
        assertThat(replica.tryLookUp(late)).isEqualTo(IdState.PENDING);

        replica.market.send(Market.order(late, Side.BUY, 1, 1));
        replica.trade(1000);

        assertThat(replica.lookUp(late)).isEqualTo(IdState.SEQUENCED);
    }

    @Test
    void moreWaitingIdsThanProbesAllGetAnswers() {
        var replica = new Replica(5);
        replica.trade(3000);
        List<ScopedId> waiting = new ArrayList<>(replica.market.keys);

        replica.ask(() -> {
            waiting.removeIf(key -> replica.tryLookUp(key) == replica.market.state(key));
            return waiting.isEmpty();
        });

        assertThat(replica.history.diskLookups()).isBetween(2000L, 2L * replica.market.keys.size());
    }

    @Test
    void actionsThatEachNeedTwoAnswersAtOnceAllGetThem() {
        var replica = new Replica(12);
        replica.trade(3000);
        List<ScopedId> keys = replica.market.keys;
        List<List<ScopedId>> waiting = new ArrayList<>();
        for (int i = 0; i < 1000; i++) {
            waiting.add(List.of(keys.get(i), keys.get(1000 + i)));
        }

        replica.ask(() -> {
            waiting.removeIf(pair -> !List.of(replica.tryLookUp(pair.get(0)), replica.tryLookUp(pair.get(1)))
                    .contains(IdState.PENDING));
            return waiting.isEmpty();
        });

        assertThat(replica.history.diskLookups()).isLessThan(2100);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 30})
    void anAnswerThatNobodyTookWaitsInMemoryForTheRetry(int seconds) {
        var replica = new Replica(11);
        replica.trade(2000);
        List<ScopedId> old = replica.market.keys.subList(0, 60);
        old.forEach(key -> replica.history.prefetch(key.account(), key.instrument(), key.id()));
        old.forEach(replica::tryLookUp);
        replica.world.runFor(seconds * SECOND);

        assertThat(old).allMatch(key -> replica.tryLookUp(key) == replica.market.state(key));
    }

    @Test
    void prefetchesThatNobodyTakesDoNotBlockOthers() {
        var replica = new Replica(6);
        replica.trade(2000);
        replica.market.keys.subList(1, 1000).forEach(replica::tryLookUp);
        long startNs = replica.world.nowNs();

        replica.check(replica.market.keys.get(1200));

        assertThat(replica.world.nowNs() - startNs).isLessThan(SECOND / 10);
    }

    @ParameterizedTest
    @ValueSource(strings = {"account", "session", "global"})
    void countersNeedNoDiskEvenWithAFullFilterAndAfterARestart(String scope) {
        var replica = new Replica(7, Replica.tiny(8192, 512, 63));
        long[] counters = new long[21];
        for (int i = 0; i < 4000; i++) {
            if (i == 3000) {
                replica.sync();
                assertThat(replica.history.diskLookups()).isZero();
                replica.restart();
                replica.world.runFor(SECOND);
            }
            int account = 1 + replica.world.random().nextInt(1 + i % 20);
            int owner = scope.equals("account") ? account : scope.equals("session") ? i % 3 : 0;
            String stem = scope.equals("session") ? "s" + owner + "-" : "";
            counters[owner] += 2;
            for (int outOfOrder = 0; outOfOrder < 2; outOfOrder++) {
                ScopedId key = Market.key(account, 1 + i % 3, stem + (counters[owner] - outOfOrder));
                assertThat(replica.tryLookUp(key)).isEqualTo(IdState.ABSENT);
                replica.market.send(Market.order(key, Side.BUY, 1, 1));
                replica.catchUp();
            }
        }
        replica.checkSome(100);
    }

    @Test
    void newUuidsAlmostNeverNeedTheDiskWhileTheFilterFits() {
        var replica = new Replica(8, Replica.tiny(8192, 1 << 20, 63));
        replica.trade(10_000);
        replica.world.runFor(SECOND);
        RandomGenerator random = replica.world.random();
        for (int i = 0; i < 10_000; i++) {
            ScopedId key = Market.key(1, 1, new UUID(random.nextLong(), random.nextLong()).toString());
            assertThat(replica.lookUp(key)).isEqualTo(IdState.ABSENT);
        }
        assertThat(replica.history.diskLookups()).isLessThan(30);
        replica.checkAll();
    }

    @Test
    void anIdThatIsReservedOverAndOverHidesNoOther() {
        var replica = new Replica(9);
        ScopedId reserved = Market.key(1, 1, "never-sent");
        for (int i = 0; i < 2000; i++) {
            replica.market.send(Market.cancel(reserved, "again-" + i));
            replica.trade(1);
        }
        replica.checkAll();
    }

    @Test
    void aSlowDiskBacksHistoryUpAndAppendsStillCount() {
        var replica = new Replica(10);
        replica.loop.setWorkerLatency(SECOND, SECOND);
        replica.market.trade(1000);
        for (int offset : replica.market.blockOffsets) {
            replica.history.append(replica.market.log, offset, EventBlock.length(replica.market.log, offset));
        }
        assertThat(replica.history.isBackedUp()).isTrue();
        replica.checkAll();

        replica.loop.setWorkerLatency(1000, 1000);
        replica.await(() -> !replica.history.isBackedUp());
        replica.checkAll();
    }
}
