package halyard.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SharedBudgetTest {
    private final SharedBudget budget = new SharedBudget(100);
    private final SharedBudget.Part large = budget.newPart();
    private final SharedBudget.Part small = budget.newPart();

    @Test
    void onePartMayHaveAllThatTheOthersLeave() {
        large.add(100);

        assertThat(large.isOver()).isFalse();
        assertThat(small.free()).isZero();
    }

    @Test
    void pastTheLimitOnlyAPartWithOverAnEqualShareMustGiveWay() {
        large.add(90);
        small.add(20);
        assertThat(large.isOver()).isTrue();
        assertThat(small.isOver()).isFalse();

        large.clear();
        assertThat(small.free()).isEqualTo(80);
    }
}
