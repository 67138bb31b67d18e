package halyard.referencebook;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.Outcome;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import org.junit.jupiter.api.Test;

class MatchingRulesTest {
    private static final int DEPTH = 20_000;
    private static final int TAKERS = 1_000;

    private final ReferenceBook book = new ReferenceBook();

    /** The takers' own offers are behind the rest, in the order of their accounts. */
    MatchingRulesTest() {
        for (int id = 1; id <= DEPTH + TAKERS; id++) {
            var owner = new RestingOrder.Owner(id <= DEPTH ? TAKERS + 1 : id - DEPTH, 0, ClientId.of("o" + id));
            book.put(new RestingOrder(id, id, owner, Side.SELL, false, 1 + id / 100, 1, 0));
        }
    }

    @Test
    void killedOrdersWalkTheBookOnlyOnce() {
        var rules = new MatchingRules(book);
        for (int account = 1; account <= TAKERS; account++) {
            assertThat(decide(rules, account, DEPTH + account).outcome()).isEqualTo(Outcome.CANCELLED_UNFILLED);
            assertThat(book.firstOf(Side.SELL, account)).isEqualTo(book.find(DEPTH + account));
        }
        assertThat(decide(rules, TAKERS, DEPTH + TAKERS - 1).outcome()).isEqualTo(Outcome.TRADED);
        assertThat(book.visits()).isEqualTo(DEPTH);
    }

    @Test
    void aClaimIsTestedOnlyAsFarAsItsFills() {
        assertThat(decide(new MatchingRules(book, null, 2), 1, DEPTH).trades()).hasSize(3);
    }

    @Test
    void anObstacleCountsAsTheAccountsOwn() {
        var rules = new MatchingRules(book, book.find(500), Long.MAX_VALUE);
        assertThat(decide(rules, 1, 500).outcome()).isEqualTo(Outcome.CANCELLED_UNFILLED);
        assertThat(decide(rules, 1, 499).outcome()).isEqualTo(Outcome.TRADED);
    }

    private static Ruling decide(MatchingRules rules, int account, long quantity) {
        var action = new Action();
        action.account = account;
        action.clientId.setText("k");
        action.side = Side.BUY;
        action.timeInForce = TimeInForce.FOK;
        action.price = Action.MARKET_PRICE;
        action.quantity = quantity;
        return rules.decide(action, DEPTH + TAKERS + 1, null);
    }
}
