package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import org.junit.jupiter.api.Test;

final class ChainToQuoteTest extends PlainScenario {
    @Test
    void aChainThatBeginsWithAQuoteFindsNoOrder() {
        venue.gateway(Site.NORTH).serveText();
        venue.gateway(Site.SOUTH).serveText();
        run(500);
        String bid = "'quotes': [{'instrument': 'I1', 'bid_price': 5, 'bid_quantity': 9}]";
        assertThat(post(Site.NORTH, "/v1/quotes", "'client_id': 'quote', " + bid))
                .startsWith("HTTP/1.1 200");
        assertThat(cancel(Site.NORTH, "first", "quote")).contains("refused_no_open_order");

        assertThat(cancel(Site.SOUTH, "second", "first")).contains("refused_no_open_order", "\"ref_id\":\"quote\"");
    }

    private String cancel(Site site, String id, String named) {
        return post(
                site,
                "/v1/orders/cancel",
                "'instrument': 'I1', 'client_id': '%s', 'ref_id': '%s'".formatted(id, named));
    }

    private String post(Site site, String path, String fields) {
        var caller = new TextCaller(venue, site);
        run(5);
        caller.postTo(path, "'account': 1, " + fields);
        run(2000);
        return caller.heard.toString();
    }
}
