package halyard.history;

import static halyard.history.Replica.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class StubListTest {
    private static final HistorySettings CAPPED = HistorySettings.tiny().keepingRecent(16 << 10);

    private final Replica replica = new Replica(1, CAPPED);

    StubListTest() {
        replica.repairs = false;
        replica.trade(6000);
        replica.sync();
        replica.world.runFor(10 * SECOND);
    }

    @Test
    void aStartHasFewFilesToOpenHoweverManyAreArchived() {
        assertThat(Archive.of(replica.disk).list()).hasSizeGreaterThan(3 * CAPPED.stubsInAList());
        replica.checkSome(200);
        assertThat(replica.files("events-")).hasSizeLessThan(2 * CAPPED.stubsInAList());

        replica.restart();

        replica.checkAll();
    }

    @Test
    void aFlippedBitCostsOneFile() {
        replica.loop.kill();
        replica.disk.flipBit("archived-1", FileHeader.LENGTH + 100, 0);
        replica.repairs = true;

        replica.restart();

        assertThat(replica.world.logs())
                .filteredOn(line -> line.text().contains("blocks are missing"))
                .hasSize(1);
        replica.checkAll();
    }

    @Test
    void aDamagedListIsWrittenAgainWithOrWithoutARestart() {
        replica.disk.flipBit("archived-1", FileHeader.LENGTH + 100, 0);
        replica.await(() -> StubList.damagedIn(replica.disk).isEmpty());

        replica.disk.flipBit("archived-2", FileHeader.LENGTH + 100, 0);
        replica.repairs = true;
        replica.restart();
        replica.await(() -> StubList.damagedIn(replica.disk).isEmpty());

        replica.restart();
        replica.checkAll();
    }

    @Test
    void whatAStartCutsOffStaysOutOfTheLists() {
        replica.loop.kill();
        replica.disk.delete("archived-2");
        replica.syncedOffset = 0;
        replica.settings = HistorySettings.tiny();
        replica.restart();
        assertThat(replica.history.end()).isLessThan(replica.market.length / 2);
        replica.catchUp();
        replica.sync();

        replica.restart();

        assertThat(replica.history.isArchived(replica.market.length / 4 * 3L)).isFalse();
        replica.checkAll();
    }
}
