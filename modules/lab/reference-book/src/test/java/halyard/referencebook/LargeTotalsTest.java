package halyard.referencebook;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.CallKind;
import halyard.orders.ClientId;
import halyard.orders.Side;
import halyard.orders.TradingState;
import java.math.BigInteger;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** Totals past 64 bits (G6). Each order here stands for a million of the largest, which would take gigabytes. */
class LargeTotalsTest {
    private static final long SIZE = 1_000_000_000_000_000_000L;

    @Test
    void anAuctionsVolumeAndAnAccountsUseAreExact() {
        var books = new ReferenceBooks();
        Market market = books.market(1);
        books.apply(0, new Input.StartCall(1, CallKind.OPENING, 0, TradingState.OPEN));
        for (int id = 1; id <= 50; id++) {
            market.orders.put(id <= 30 ? order(id, 1, Side.BUY) : order(id, 2, Side.SELL));
        }
        assertThat(market.auctionPrice()).isEqualTo(new AuctionPrice(100, times(30), times(20)));
        assertThat(market.use(1, Side.BUY)).isEqualTo(times(30));

        assertThat(books.apply(0, new Input.ForceUncross(1)))
                .contains(new Step.OfficialPrice(1, 20, CallKind.OPENING, 100, times(20), 0));
        assertThat(market.use(1, Side.BUY)).isEqualTo(times(30));
        assertThat(market.use(2, Side.BUY)).isEqualTo(times(-20));
    }

    @Test
    void aProtectionTotalDoesNotWrapAround() {
        var protection = new Protection();
        protection.set(new Input.Protect(1, 1, 1000, 9 * SIZE, Input.UNLIMITED, 0));
        var trade =
                new Execution(1, 0, 100, SIZE, order(1, 1, Side.BUY).under(Instructions.QUOTE), order(2, 2, Side.SELL));
        assertThat(protection.count(Collections.nCopies(20, trade), 0)).containsExactly(1);
    }

    private static RestingOrder order(long id, int account, Side side) {
        var owner = new RestingOrder.Owner(account, 0, ClientId.of("o" + id));
        return new RestingOrder(id, id, owner, side, false, 100, SIZE, 0);
    }

    private static BigInteger times(int count) {
        return BigInteger.valueOf(SIZE).multiply(BigInteger.valueOf(count));
    }
}
