package halyard.gateway;

import static halyard.gateway.TestVenue.sell;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.KnownBug;
import halyard.orders.Site;
import org.junit.jupiter.api.Test;

/** Another connection of the session has used an ID, whose report reaches this one only after it has sent that ID too. */
class EarlierReportTest {
    private final TestVenue venue = new TestVenue(Site.SOUTH);

    @Test
    @KnownBug("just-acked-id-is-no-repeat")
    void anIdThatWasJustAckedElsewhereIsShownToHaveBeenUsed() {
        RawClient client = venue.connect();
        client.startedMicros = 1;
        client.logOn(TestVenue.KEY, 1);
        venue.run(5);
        client.submit(sell("first", 1, 100));
        venue.run(5);
        client.answers.clear();

        client.resubmit(sell("used1", 1, 100));
        venue.restElsewhere(1, "used", 1);
        venue.run(20);

        assertThat(client.answers.get(0).startsWith("repeat") || client.earlierReports == 1)
                .as("%s says that the ID was used", client.answers)
                .isTrue();
    }
}
