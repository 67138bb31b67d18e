package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.orders.Site.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.CallKind;
import halyard.orders.MarketControl;
import halyard.orders.TradingState;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuctionTest extends SharedVenue {
    @Test
    void anUncrossFillsBothOrdersAndChangesNeitherPriceNorId() {
        String symbol = venue().newSymbol();
        int id = venue().operator().instrument(symbol).id();
        venue().operator()
                .journal(List.of(
                        new MarketControl.SetLastPrice(id, 100),
                        new MarketControl.StartCall(
                                id, CallKind.CLOSING, 600_000_000, TradingState.CANCEL_ONLY, false)));
        try (var client = venue().trader(NORTH)) {
            client.ask(order("buy", 1, symbol, "buy", "2", "5.5")).has("150=0");
            client.ask("35=G|11=more|41=buy|38=3|44=6|40=2|1=1|55=" + symbol).has("150=5");
            client.ask(order("sell", 2, symbol, "sell", "3", "4")).has("150=0|39=0");
            client.ask(order("now", 2, symbol, "sell", "1", "4") + "|59=3")
                    .has("150=8")
                    .says("in a call");

            venue().operator().journal(List.of(new MarketControl.Uncross(id)));

            String buy = client.next()
                    .has("150=F|39=2|11=more|44=6.00|38=3.0|31=5.00|32=3.0|6=5.00|851=")
                    .get(17);
            String sell = client.next()
                    .has("150=F|39=2|11=sell|44=4.00|38=3.0|31=5.00|32=3.0|6=5.00|851=")
                    .get(17);
            assertThat(buy).isNotEqualTo(sell);
            client.expectNothingMore();
        }
    }
}
