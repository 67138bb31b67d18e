package halyard.replication;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeWorld;
import halyard.journal.Journal;
import halyard.orders.Site;
import halyard.runtime.SharedBudget;
import halyard.runtime.Worker;
import java.util.List;
import org.junit.jupiter.api.Test;

class PackerTest {
    private static final Worker AT_ONCE = (task, then) -> {
        task.run();
        then.run();
    };

    @Test
    void aBatchThatATakeoverCouldReplaceIsNotPacked() {
        var world = new FakeWorld(1);
        Standing west = Standings.empty(world, world.newLoop("west", 0), Site.WEST);
        Journal journal = west.journal;
        var parcels = new Parcels(List.of(AT_ONCE), Shipper.maxParcelContents(west));
        var packer = new Packer(west, parcels, new SharedBudget(1 << 20).newPart());
        Standings.appendStartRecord(journal, 3);
        journal.learnFinal(journal.end());
        Standings.appendStartRecord(journal, 5);

        packer.supply(0, 0, journal.knownFinal());

        assertThat(packer.holding(0)).isNotNull();
        assertThat(packer.holding(journal.knownFinal())).isNull();
    }
}
