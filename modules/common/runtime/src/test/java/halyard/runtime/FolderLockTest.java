package halyard.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderLockTest {
    @Test
    void aFailureSaysMoreThanItsPath(@TempDir Path root) {
        assertThatThrownBy(() -> FolderLock.acquire(root.resolve("absent"))).hasMessageContaining("NoSuchFile");
    }

    /** Tests may run as root, whom no folder refuses. */
    @Test
    void aRefusalNamesItsRemedy() {
        assertThat(FolderLock.explain(new AccessDeniedException("/data/.lock"))).contains("permission", "chown");
    }
}
