package halyard.web;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.base.SharedLimits;
import halyard.orders.Site;
import org.junit.jupiter.api.Test;

class SharedListsTest extends VenueTest {
    @Test
    void onlyTheFirmWhoseListsFillTheGatewayIsRefused() {
        north.place(101, "I3", "listed", "buy", "5", "1");
        var budget = venue.host(Site.NORTH).limits().ordersInLists;

        budget.add(2, SharedLimits.MAX_ORDERS_IN_LISTS);
        assertThat(north.get("/v1/orders").ok().get("orders")).hasSize(1);

        budget.add(1, SharedLimits.MAX_ORDERS_IN_LISTS);
        assertThat(north.get("/v1/orders").status()).isEqualTo(429);
    }
}
