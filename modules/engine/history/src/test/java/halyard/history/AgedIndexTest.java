package halyard.history;

import static halyard.history.Replica.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Side;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A generation here is 682 entries, so a few thousand actions make a history old. */
class AgedIndexTest {
    private static final int ACCOUNTS = 5;

    private final Replica replica = new Replica(1);
    private final RandomGenerator random = replica.world.random();

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.MATCH_NONE, names = "RANDOM_.*")
    void idsThatComeInOrderNeedNoReadAtAnyAgeOrAfterARestart(IdStyle style) {
        long[] numbers = new long[ACCOUNTS + 1];
        for (int life = 0; life < 2; life++) {
            for (int i = 0; i < 6000; i++) {
                int account = 1 + random.nextInt(1 + i % ACCOUNTS);
                sendNew(Market.key(account, 1, style.make(++numbers[account], random)));
            }
            assertThat(replica.history.diskLookups()).isZero();
            assertThat(replica.history.unorderedIds()).isZero();
            replica.sync();
            replica.restart();
            replica.world.runFor(SECOND);
        }
        replica.checkSome(100);
    }

    @Test
    void revisionsOfYoungOrdersNeedAReadOnlyWhenTheFilterErrs() {
        for (int order = 10_000; order < 16_000; order++) {
            sendNew(Market.key(1, 1, order + ".0"));
            sendNew(Market.key(1, 1, (order - 100) + ".1"));
        }

        assertThat(replica.history.diskLookups()).isLessThan(120);
        replica.checkSome(100);
    }

    @Test
    void lateCountersNeedAReadOnlyWhenTheFilterErrsThoughTheirPrefixLiesAmongOldOnes() {
        for (int i = 0; i < 3000; i++) {
            replica.market.send(Market.order(
                    Market.key(1, 1, (char) ('a' + i % 13 * 2) + "-" + (10_000 + i)), Side.BUY, 1, 1));
        }
        settle();

        for (int number = 20_000; number < 24_000; number += 2) {
            sendNew(Market.key(1, 1, "b-" + number));
            sendNew(Market.key(1, 1, "b-" + (number - 201)));
        }

        assertThat(replica.history.diskLookups()).isLessThan(40);
        replica.checkAll();
    }

    @Test
    void aNewRandomIdTakesTwoReadsAndAStartReadsNoMoreAtAnyAge() {
        for (int count : new int[] {3000, 10_000, 50_000}) {
            for (int i = 0; i < count; i++) {
                replica.market.send(Market.order(randomKey(), Side.BUY, 1, 1));
            }
            settle();
            assertThat(replica.history.unorderedIds()).isBetween(count - 1000L, count + 1000L);
            replica.counted.bytesRead.set(0);
            replica.restart();
            replica.loop.setWorkerLatency("scrub-ids", 3600 * SECOND, 3600 * SECOND); // Its reads would be counted too.
            replica.await(replica.history::hasWholeIndex);
            assertThat(replica.counted.bytesRead).hasValueLessThan(80_000);
            settle();

            replica.counted.reads.set(0);
            for (int i = 0; i < 2000; i++) {
                assertThat(replica.lookUp(randomKey())).isEqualTo(IdState.ABSENT);
            }
            assertThat(replica.counted.reads).hasValueBetween(1900, 4200);
        }
        assertThat(slices()).hasSizeGreaterThan(64);
        replica.checkSome(1000);
    }

    @Test
    void aPowerCutAtAnyWriteOfAGenerationsMergeChangesNoAnswer() {
        replica.trade(2500);
        settle();
        replica.market.sweep(600);
        replica.holdsMerges = true;
        replica.trade(1000);
        settle();
        List<String> before = slices();
        replica.holdsMerges = false;

        int cuts = replica.cutPowerAtEachWrite(() -> {
            replica.checkSome(30);
            replica.world.runFor(5 * SECOND);
            replica.checkSome(30);
        });

        assertThat(cuts).isGreaterThan(50);
        assertThat(slices()).hasSizeGreaterThan(before.size());
        assertThat(replica.world.logs()).noneMatch(line -> line.text().contains("rebuilt"));
        replica.checkAll();
    }

    @ParameterizedTest
    @ValueSource(strings = {"slice", "table", RangesFile.NAME})
    void aDamagedOrLostFileIsRebuiltWhileTradingGoesOn(String kind) {
        replica.market.sweep(1000);
        replica.trade(6000);
        for (int round = 0; round < 8; round++) {
            settle();
            replica.loop.kill();
            List<String> names = replica.disk.list().stream()
                    .filter(name -> name.contains(kind))
                    .toList();
            String name = names.get(random.nextInt(names.size()));
            if (round % 2 == 0) {
                replica.disk.delete(name);
            } else {
                replica.disk.flipRandomBit(name::equals);
            }
            replica.restart();
            replica.trade(400);
            replica.checkSome(300);
        }
        replica.await(replica.history::hasWholeIndex);
        replica.checkAll();
    }

    @ParameterizedTest
    @CsvSource({"slice, 10", "slice, 300", "table, 10", "table, 300"})
    void theScrubFindsDamageThatNoLookupMeets(String kind, int position) {
        replica.trade(6000);
        settle();
        String name = replica.disk.list().stream()
                .filter(each -> each.contains(kind))
                .findFirst()
                .orElseThrow();

        replica.disk.flipBit(name, position, 0);

        replica.await(() -> !replica.disk.list().contains(name));
        replica.await(replica.history::hasWholeIndex);
        replica.checkAll();
    }

    @ParameterizedTest
    @CsvSource({"seed, 10", "ranges, 10", "ranges, 4300"})
    void theScrubWritesWhatOnlyAStartReadsAgainFromMemory(String name, int position) {
        replica.trade(6000);
        settle();
        List<String> before = slices();

        replica.disk.flipBit(name, position, 0);
        replica.world.runFor(60 * SECOND);

        try (var stored = new StoredHistory(replica.disk)) {
            assertThat(stored.index().isIntact(name)).isTrue();
        }
        replica.restart();
        assertThat(slices()).isEqualTo(before);
        replica.checkAll();
    }

    @Test
    void aGenerationWaitsForRoomOnTheDiskButNeedsThatOfOnlyAFewSlices() {
        replica.trade(10_000);
        settle();
        replica.holdsMerges = true;
        replica.trade(1000);
        settle();
        List<String> before = slices();

        replica.disk.setFreeBytes(500);
        replica.holdsMerges = false;
        replica.world.runFor(30 * SECOND);
        assertThat(slices()).isEqualTo(before);

        replica.disk.setFreeBytes(40_000);
        replica.world.runFor(30 * SECOND);
        assertThat(slices()).isNotEqualTo(before);
        replica.checkSome(200);
    }

    @Test
    void theJournalToolStartsItsSearchShortlyBeforeAnOldAction() {
        replica.trade(6000);
        settle();

        try (var stored = new StoredHistory(replica.disk)) {
            StoredIndex index = stored.index();
            assertThat(index.files())
                    .contains(RangesFile.NAME)
                    .containsAll(slices())
                    .allMatch(index::isIntact);
            for (int i = 0; i < 4000; i += 13) {
                ScopedId key = replica.market.keys.get(i);
                long offset = replica.market.firstOffset(key);
                assertThat(index.searchStart(key.account(), key.instrument(), key.id()))
                        .isBetween(offset - 4096, offset)
                        .matches(start -> replica.market.blockOffsets.contains(start.intValue()));
            }
        }
    }

    private ScopedId randomKey() {
        return Market.key(1 + random.nextInt(ACCOUNTS), 1, IdStyle.RANDOM_UUID.make(0, random));
    }

    private void sendNew(ScopedId key) {
        assertThat(replica.lookUp(key)).isEqualTo(IdState.ABSENT);
        replica.market.send(Market.order(key, Side.BUY, 1, 1));
        replica.catchUp();
    }

    private void settle() {
        replica.catchUp();
        replica.sync();
        replica.world.runFor(30 * SECOND);
    }

    private List<String> slices() {
        return replica.files(Run.PREFIX).stream()
                .filter(name -> name.contains("slice"))
                .toList();
    }
}
