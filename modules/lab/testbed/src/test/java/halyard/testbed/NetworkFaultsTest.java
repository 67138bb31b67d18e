package halyard.testbed;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NetworkFaultsTest {
    @Test
    void restoringPowerLeavesTheCutsThatSomeoneMade() {
        NetworkFaults faults = NetworkFaults.NONE.withCut(Site.NORTH, Site.WEST).withDark(Site.NORTH);
        assertThat(faults.blocks(Site.SOUTH, Site.NORTH)).isTrue();

        NetworkFaults after = faults.withPowerBack();

        assertThat(after.blocks(Site.SOUTH, Site.NORTH)).isFalse();
        assertThat(after.blocks(Site.WEST, Site.NORTH)).isFalse();
        assertThat(after.blocks(Site.NORTH, Site.WEST)).isTrue();
        assertThat(after.describe()).containsExactly("north can't send to west");
    }

    @Test
    void faultsOutliveTheCommandThatMadeThem(@TempDir Path folder) {
        ClusterPaths paths = new ClusterPaths(folder);
        NetworkFaults faults = NetworkFaults.NONE.withIsolated(Site.SOUTH).withDark(Site.WEST);

        Json.write(paths.faultsFile(), faults);

        assertThat(NetworkFaults.read(paths)).isEqualTo(faults);
    }
}
