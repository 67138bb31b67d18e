package halyard.web;

import halyard.orders.Site;
import halyard.web.net.Peers;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The tests of a class share one venue, so each uses accounts or instruments of its own. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@SuppressWarnings("NullAway.Init")
abstract class VenueTest {
    TestVenue venue;
    /** Firm 1 in North. */
    Caller north;
    /** Firm 1 in South. */
    Caller south;
    /** Firm 2 in North. */
    Caller rival;

    @BeforeAll
    void start(@TempDir Path folder) {
        venue = new TestVenue(folder, limits());
        north = venue.caller(Site.NORTH, 1);
        south = venue.caller(Site.SOUTH, 1);
        rival = venue.caller(Site.NORTH, 2);
    }

    @AfterAll
    void stop() {
        venue.close();
    }

    Peers.Limits limits() {
        return Peers.Limits.DEFAULT;
    }
}
