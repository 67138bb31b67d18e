package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.orders.Site.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.TradeId;
import java.util.List;
import org.junit.jupiter.api.Test;

class TradeIdTest extends SharedVenue {
    /** As docs/clearing.md says. */
    @Test
    void aFillsExecIdWithoutItsEpochAndLetterIsTheTradesId() {
        String symbol = venue().newSymbol();
        int instrument = venue().operator().instrument(symbol).id();
        try (var seller = venue().trader(NORTH);
                var buyer = venue().rival(NORTH)) {
            seller.ask(order("s1", 1, symbol, "sell", "1", "6"));
            seller.ask(order("s2", 1, symbol, "sell", "1", "6"));
            buyer.ask(order("b", 101, symbol, "buy", "2", "6"));
            for (int index = 0; index < 2; index++) {
                assertThat(List.of(seller.next(), buyer.next()))
                        .map(fill -> fill.get(17).replaceFirst("-\\d+(-\\d+-)[TM]", "$1"))
                        .containsOnly(new TradeId(instrument, 3, index).toString());
            }
        }
    }
}
