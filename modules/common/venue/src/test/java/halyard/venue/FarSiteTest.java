package halyard.venue;

import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;
import static halyard.orders.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.orders.Site;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FarSiteTest {
    private final TestVenue files;

    FarSiteTest(@TempDir Path root) {
        files = new TestVenue(root);
    }

    @Test
    void aFileThatNamesNoneHasWestFar() {
        assertLayout(files.read(), List.of(NORTH, SOUTH), List.of(SOUTH, NORTH, SOUTH), List.of(WEST, WEST, NORTH));
    }

    @Test
    void westTakesTheShardsOfTheSiteThatIsFar() {
        assertLayout(withFar("north"), List.of(WEST, SOUTH), List.of(SOUTH, WEST, SOUTH), List.of(WEST, NORTH, NORTH));
        assertLayout(withFar("South"), List.of(NORTH, WEST), List.of(WEST, WEST, NORTH), List.of(SOUTH, NORTH, SOUTH));
    }

    @Test
    void itIsWrittenBackAndMustBeASite() {
        VenueFile.write(withFar("north"), files.file);

        assertThat(files.read().geography().far()).isEqualTo(NORTH);
        assertThatThrownBy(() -> withFar("east")).hasMessageContainingAll("far_site", "north, south or west");
    }

    private Venue withFar(String site) {
        files.edit(
                text -> text.replaceAll("far_site.*", "").replace("[tuning]", "[tuning]\nfar_site = '" + site + "'"));
        return files.read();
    }

    private static void assertLayout(Venue venue, List<Site> homes, List<Site> nearest, List<Site> furthest) {
        assertThat(Stream.of(0, 1).map(venue::homeOf)).isEqualTo(homes);
        assertThat(Stream.of(Site.values()).map(venue.geography()::nearestTo)).isEqualTo(nearest);
        assertThat(Stream.of(Site.values()).map(venue.geography()::furthestFrom))
                .isEqualTo(furthest);
    }
}
