package halyard.referencebook;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rule G7, with a bound of 3 in a book of 5 orders. */
class MeetingsTest {
    @ParameterizedTest
    @CsvSource({
        "GTC, 3, TRADED, 3",
        "GTC, 4, CANCELLED_UNFILLED, 3",
        "FOK, 3, TRADED, 3",
        "FOK, 4, CANCELLED_UNFILLED, 0"
    })
    void anOrderStopsAtTheBound(TimeInForce timeInForce, long quantity, Decision decision, int trades) {
        Market market = new ReferenceBooks().market(1);
        for (int id = 1; id <= 5; id++) {
            var owner = new RestingOrder.Owner(1, 0, ClientId.of("o" + id));
            market.orders.put(new RestingOrder(id, id, owner, Side.SELL, false, 100, 1, 0));
        }
        var buy = new Action();
        buy.account = 2;
        buy.price = 100;
        buy.quantity = quantity;
        buy.timeInForce = timeInForce;

        Ruling ruling = market.rules().withMeetingsLeft(3).decide(buy, 6, null);

        assertThat(ruling.decision()).isEqualTo(decision);
        assertThat(ruling.trades()).hasSize(trades);
    }
}
