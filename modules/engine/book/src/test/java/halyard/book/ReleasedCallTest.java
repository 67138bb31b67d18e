package halyard.book;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.CallKind;
import halyard.orders.MarketControl;
import halyard.orders.MarketPhase;
import halyard.orders.Setting;
import halyard.orders.TimeInForce;
import halyard.orders.TradingState;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A wider band has released a held call, and the feed has yet to tell of its phase. */
class ReleasedCallTest {
    private final TestMarket market = new TestMarket();

    @BeforeEach
    void holdAndWiden() {
        apply(new MarketControl.StartCall(1, CallKind.OPENING, 0, TradingState.OPEN, false));
        market.sell(1, "s", 100, 1);
        market.buy(2, "b", 100, 1, TimeInForce.GTC);
        setHighestPrice(99);
        apply(new MarketControl.DrawEnd(1, 1, 0));
        apply(new MarketControl.Tick(1));
        assertThat(phaseInASnapshot()).isEqualTo(MarketPhase.HELD);
        setHighestPrice(100);
    }

    @Test
    void aSnapshotChangesWhereTheFeedDoes() {
        assertThat(phaseInASnapshot()).isEqualTo(MarketPhase.HELD);

        apply(new MarketControl.AnnounceState(1));

        assertThat(phaseInASnapshot()).isEqualTo(MarketPhase.OPENING);
    }

    @Test
    void alsoIfTheCallEndsFirst() {
        apply(new MarketControl.Uncross(1));

        assertThat(phaseInASnapshot()).isEqualTo(MarketPhase.CONTINUOUS);
    }

    private void setHighestPrice(long price) {
        market.books.apply(new Setting.Limits(1, 1000, 1, price), fill -> {});
    }

    private void apply(MarketControl control) {
        market.books.apply(control, 1, fill -> {});
    }

    private MarketPhase phaseInASnapshot() {
        return market.books.restrictedStatuses(new int[0]).get(0).phase();
    }
}
