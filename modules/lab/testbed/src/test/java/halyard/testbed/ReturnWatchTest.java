package halyard.testbed;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReturnWatchTest {
    @Test
    void aReturnLastsFortySecondsFromItsAnnouncement(@TempDir Path folder) throws IOException {
        var paths = new ClusterPaths(folder);
        assertThat(ReturnWatch.isUnderWay(paths, System::currentTimeMillis)).isFalse();

        ReturnWatch.announce(paths);
        long announcedMs = Files.getLastModifiedTime(paths.returnFile()).toMillis();

        assertThat(ReturnWatch.isUnderWay(paths, () -> announcedMs + 39_999)).isTrue();
        assertThat(ReturnWatch.isUnderWay(paths, () -> announcedMs + 40_000)).isFalse();
        assertThat(ReturnWatch.isUnderWay(paths, () -> announcedMs - 1)).isFalse();
    }
}
