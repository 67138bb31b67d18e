package halyard.gateway;

import static halyard.orders.Site.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.clientprotocol.ListingDigest;
import halyard.gateway.base.GatewaySettings;
import java.util.List;
import org.junit.jupiter.api.Test;

class KnownListingTest {
    private final TestVenue venue = new TestVenue(NORTH, GatewaySettings.DEFAULT, 1);

    @Test
    void onlyAClientThatHasThisVeryListingGoesWithout() {
        RawClient first = venue.logOn(1);
        long digest = ListingDigest.of(first.listingParts);
        venue.restartGateway();

        assertThat(symbolsSentFor(digest)).isEmpty();
        assertThat(symbolsSentFor(digest + 1)).isNotEmpty().isEqualTo(first.symbols);
    }

    private List<String> symbolsSentFor(long digest) {
        RawClient client = venue.connect();
        client.listingDigest = digest;
        client.logOn(TestVenue.KEY, 0);
        venue.run(5);
        assertThat(client.accepted).isTrue();
        return client.symbols;
    }
}
