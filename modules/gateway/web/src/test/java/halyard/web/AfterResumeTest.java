package halyard.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import halyard.venue.VenueFolder;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** An operator with no record of the eras has resumed both shards, after one trade on the first. */
class AfterResumeTest extends VenueTest {
    @BeforeAll
    void tradeAndResume() {
        north.place(101, "I3", "maker", "sell", "1", "1");
        north.place(102, "I3", "taker", "buy", "1", "1");
        venue.resumeWithoutWest();
    }

    /** With the fill's own era, a page that ends among positions in doubt would have its cursor refused. */
    @Test
    void aPageThatEndsAtAFillOfTheEarlierEraHasACursorOfThePresentOne() {
        JsonNode first = north.get("/v1/fills?limit=1").ok();
        String cursor = first.get("cursor").asText();
        JsonNode rest = north.get("/v1/fills?cursor=" + cursor).ok();

        assertThat(first.at("/fills/0/epoch").asInt()).isBetween(1, 1000);
        assertThat(cursor).startsWith("1.");
        assertThat(rest.get("fills")).hasSize(1).doesNotContain(first.at("/fills/0"));
    }

    @Test
    void theEraHasBeenNoted() {
        var folder = new VenueFolder(venue.folder);

        assertThat(folder.usedEra(0, 0)).doesNotExist();
        assertThat(folder.usedEra(0, 1)).exists();
        assertThat(folder.usedEra(1, 1)).exists();
    }
}
