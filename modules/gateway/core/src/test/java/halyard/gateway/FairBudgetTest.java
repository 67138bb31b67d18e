package halyard.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.base.FairBudget;
import org.junit.jupiter.api.Test;

class FairBudgetTest {
    private final FairBudget budget = new FairBudget(200);

    @Test
    void theFirmThatHoldsTooMuchIsOverWhoeverPassesTheLimit() {
        budget.add(1, 200);
        assertThat(budget.isOver(1)).isFalse();

        budget.add(2, 30);

        assertThat(budget.isOver(1)).isTrue();
        assertThat(budget.isOver(2)).isFalse();
    }

    @Test
    void aFirmThatHoldsNothingHasNoShare() {
        budget.add(3, 10);
        budget.add(3, -10);
        budget.add(4, 0);
        budget.add(1, 150);
        budget.add(2, 100);

        assertThat(budget.isOver(2)).isFalse();
    }
}
