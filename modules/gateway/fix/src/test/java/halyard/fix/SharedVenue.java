package halyard.fix;

import halyard.orders.Site;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** One venue for a class of tests, which keep apart by using new sessions and symbols. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
public abstract class SharedVenue {
    private @Nullable TestVenue venue;

    public TestVenue venue() {
        return Objects.requireNonNull(venue);
    }

    @BeforeAll
    void start(@TempDir Path folder) {
        venue = new TestVenue(folder);
        for (Site site : Site.values()) {
            venue.trader(site).close();
        }
    }

    @AfterAll
    void stop() {
        venue().close();
    }
}
