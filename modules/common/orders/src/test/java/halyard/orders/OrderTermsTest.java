package halyard.orders;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class OrderTermsTest {
    private static final long NOW = 1000;

    private final Action action = new Action();
    private final OrderTerms terms = new OrderTerms();

    OrderTermsTest() {
        action.price = 100;
        action.quantity = 500;
    }

    @Test
    void eachTermIsCopiedAndCleared() {
        List<Consumer<OrderTerms>> changes = List.of(
                other -> other.stopPrice = 1,
                other -> other.peak = 1,
                other -> other.expiresMicros = 0,
                other -> other.selfTrade = SelfTradeMode.DECREMENT,
                other -> other.auctionOnly = true);
        for (Consumer<OrderTerms> change : changes) {
            var other = new OrderTerms();
            change.accept(other);
            terms.set(other);
            assertThat(terms).usingRecursiveComparison().isEqualTo(other);
            assertThat(terms.isPlain()).isFalse();
            terms.clear();
            assertThat(terms.isPlain()).isTrue();
        }
    }

    @Test
    void aStopMustBeAbleToWait() {
        terms.stopPrice = Action.MAX_PRICE + 1;
        assertThat(problem()).contains("stop price");
        terms.stopPrice = Action.MAX_PRICE;
        action.price = Action.MARKET_PRICE;
        assertThat(allowedTimesInForce()).containsExactly(TimeInForce.GTC, TimeInForce.DAY);
        terms.peak = 10;
        assertThat(problem()).contains("can't have a peak");
        terms.auctionOnly = true;
        assertThat(problem()).contains("gtc, day or gtd");
    }

    @Test
    void anIcebergIsALimitOrderOfAHundredPeaksAtMost() {
        terms.peak = 4;
        assertThat(problem()).contains("100 times");
        terms.peak = Long.MAX_VALUE;
        assertThat(problem()).contains("the peak must be");
        terms.peak = 5;
        assertThat(allowedTimesInForce()).containsExactly(TimeInForce.GTC, TimeInForce.DAY);
        action.price = Action.MARKET_PRICE;
        assertThat(problem()).contains("limit order");
    }

    @Test
    void anExpiryMayHavePassedButNotBeFarOff() {
        terms.expiresMicros = 0;
        assertThat(allowedTimesInForce()).containsExactly(TimeInForce.GTC);
        terms.expiresMicros = NOW + OrderTerms.MAX_LIFE_MICROS;
        assertThat(problem()).isNull();
        terms.expiresMicros++;
        assertThat(problem()).contains("360 days");
        terms.auctionOnly = true;
        assertThat(problem()).contains("only one time in force");
    }

    @Test
    void ofAmendmentsOnlyAReplaceHasATerm() {
        terms.stopPrice = 90;
        action.kind = ActionKind.REDUCE;
        assertThat(problem()).contains("a cancel or reduce");
        action.kind = ActionKind.REPLACE;
        assertThat(problem()).isNull();
        terms.peak = 10;
        assertThat(problem()).contains("a replace can change only");
    }

    private List<TimeInForce> allowedTimesInForce() {
        return List.of(TimeInForce.values()).stream()
                .filter(timeInForce -> {
                    var other = new Action();
                    other.set(action);
                    other.timeInForce = timeInForce;
                    return terms.problem(other, NOW) == null;
                })
                .toList();
    }

    private @Nullable String problem() {
        return terms.problem(action, NOW);
    }
}
