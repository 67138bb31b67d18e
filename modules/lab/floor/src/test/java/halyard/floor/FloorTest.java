package halyard.floor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.orders.Site;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FloorTest {
    @ParameterizedTest
    @CsvSource({"2, WRITE_THROUGH, 2", "1, FDATASYNC, 1", "1, NONE, 1"})
    void everyRecordIsAckedAfterARoundTripAndNothingIsLeftBehind(
            int journals, SyncMode sync, int writes, @TempDir Path folder) throws IOException {
        FloorReport report = Floor.run(new FloorSettings(2000, 1, 0, journals, 0, sync, writes, folder, journals > 1));

        assertThat(report.offered()).isEqualTo(2000);
        assertThat(report.acked()).isEqualTo(2000);
        assertThat(report.latencyMs()).containsOnlyKeys(Site.NORTH, Site.SOUTH);
        assertThat(report.latencyMs().values())
                .allSatisfy(latency -> assertThat(latency.p50()).isGreaterThanOrEqualTo(2));
        assertThat(folder).isEmptyDirectory();
        assertThat(ProcessHandle.current().children()).isEmpty();
    }

    @Test
    void badSettingsAreRefused(@TempDir Path folder) {
        assertThatThrownBy(() -> new FloorSettings(2000, 1, 0, 0, 0, SyncMode.NONE, 1, folder, false))
                .hasMessage("the number of journals must be from 1 to 32, not 0");
        var missing = new FloorSettings(2000, 1, 0, 1, 0, SyncMode.NONE, 1, folder.resolve("missing"), false);
        assertThatThrownBy(() -> Floor.run(missing)).hasMessageContaining("missing is not a folder");
    }
}
