package halyard.history;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.events.EventBlock;
import halyard.history.Replica.Page;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class LogReadTest {
    private final Replica replica = new Replica(1);
    private final Market market = replica.market;

    @Test
    void pagesGiveBackTheWholeLog() {
        fill();
        for (int maxLength : new int[] {1, 700, 20_000}) {
            long offset = 0;
            while (offset < market.length) {
                Page page = read(offset, maxLength);
                assertThat(page.blocks()).isEqualTo(replica.expected(offset, page.length()));
                assertThat(page.length()).isBetween(1, Math.max(maxLength, EventBlock.length(page.blocks(), 0)));
                offset += page.length();
            }
            assertThat(read(offset, maxLength).length()).isZero();
        }
    }

    @Test
    void everyPositionIsFoundFromTheLastBlockThatStartsAGroupBeforeIt() {
        fill();
        for (long position = market.position + 1; position > 0; position--) {
            long wanted = position;
            int expected = 0;
            for (int offset : market.blockOffsets) {
                boolean starts = !EventBlock.continuesGroup(market.log, offset);
                expected = starts && EventBlock.position(market.log, offset) <= wanted ? offset : expected;
            }
            Page page = replica.page(then -> replica.history.readFrom(wanted, 500, then));
            assertThat(page.offset()).as("position %d", wanted).isEqualTo(expected);
            assertThat(page.blocks()).isEqualTo(replica.expected(expected, page.length()));
        }
    }

    @Test
    void everyTimeIsFoundInMemoryInFilesAndInTheArchive() {
        var capped = new Replica(1, HistorySettings.tiny().keepingRecent(32 << 10));
        capped.market.sweep(1200);
        capped.trade(1500);
        capped.world.runFor(10 * Replica.SECOND);
        assertThat(capped.history.isArchived(0)).isTrue();

        assertCrossingsAreFound(capped);
        capped.sync();
        capped.restart();
        assertCrossingsAreFound(capped);
    }

    @Test
    void whereClocksWereSetBackOverATimeOneOfItsCrossingsIsFound() {
        for (long errorMicros : new long[] {5000, 0, 9000, -3000, 0}) {
            market.clockErrorMicros = errorMicros;
            replica.trade(500);
        }
        replica.world.runFor(Replica.SECOND);

        assertCrossingsAreFound(replica);
    }

    @Test
    void anOffsetWhereNoBlockStartsIsRefusedAndIsNoDamage() {
        fill();
        replica.repairs = false;
        for (long offset : new long[] {-1, 1, market.blockOffsets.get(100) + 7, market.length - 1, market.length + 1}) {
            assertThat(read(offset, 1000).length()).isEqualTo(PageCallback.NO_BLOCK);
        }
        assertThat(replica.history.damagedOffset()).isEqualTo(-1);
    }

    @Test
    void onlyRecentBlocksAreInMemory() {
        fill();
        var into = new ExpandableArrayBuffer();
        int recent = market.blockOffsets.get(market.blockOffsets.size() - 3);
        int first = EventBlock.length(market.log, recent);

        assertThat(replica.history.readRecent(recent, into, 5, 10_000)).isEqualTo(market.length - recent);
        assertThat(new UnsafeBuffer(Market.bytes(into, 5, market.length - recent)))
                .isEqualTo(replica.expected(recent, market.length - recent));
        assertThat(replica.history.readRecent(recent, into, 0, first + 1)).isEqualTo(first);
        assertThat(replica.history.readRecent(market.length, into, 0, 10_000)).isZero();
        assertThat(replica.history.readRecent(0, into, 0, 10_000)).isEqualTo(-1);
    }

    @Test
    void anEmptyHistoryAnswersAtOnce() {
        assertThat(replica.tryLookUp(market.freshKey())).isEqualTo(IdState.ABSENT);
        assertThat(read(0, 1000).length()).isZero();
        assertThat(replica.page(then -> replica.history.readFrom(1, 1000, then)).length())
                .isZero();
        assertThat(replica.page(then -> replica.history.readLastBefore(1, then)).length())
                .isZero();
    }

    private static void assertCrossingsAreFound(Replica replica) {
        Market market = replica.market;
        for (int block : market.blockOffsets) {
            for (int later = 0; later <= 1; later++) {
                long time = Math.max(1, EventBlock.timeMicros(market.log, block) + later);
                Page page = replica.page(then -> replica.history.readLastBefore(time, then));
                int next = (int) page.offset() + page.length();
                assertThat(page.blocks()).isEqualTo(replica.expected(page.offset(), page.length()));
                assertThat(EventBlock.timeMicros(page.blocks(), 0)).isLessThan(time);
                assertThat(page.length()).isEqualTo(EventBlock.length(page.blocks(), 0));
                if (next < market.length) {
                    assertThat(EventBlock.timeMicros(market.log, next)).isGreaterThanOrEqualTo(time);
                }
            }
        }
    }

    private void fill() {
        market.trade(600);
        market.sweep(1200);
        replica.trade(1200);
        replica.world.runFor(Replica.SECOND);
    }

    private Page read(long offset, int maxLength) {
        return replica.page(then -> replica.history.read(offset, maxLength, then));
    }
}
