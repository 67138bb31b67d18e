package halyard.node;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Action;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WarmUpFlowTest {
    private final WarmUpFlow flow = new WarmUpFlow();
    private final Action action = new Action();

    @Test
    void quotesAreRareUntilTheirRoundAndThenEnoughToBeCompiled() {
        for (int round = 1; round < WarmUpFlow.ROUND_OF_TERMS; round++) {
            assertThat(quotesInARound()).isLessThan(500);
        }

        assertThat(quotesInARound()).isGreaterThan(5000);
    }

    private long quotesInARound() {
        flow.beginRound();
        return IntStream.range(0, 16_000)
                .filter(number -> !flow.next(action) && action.isQuote())
                .count();
    }
}
