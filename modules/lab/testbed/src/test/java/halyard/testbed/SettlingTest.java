package halyard.testbed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class SettlingTest {
    private int seconds;

    @Test
    void aGatewayThatLosesItsFirstLinksIsWaitedForAgain() {
        awaitWithAReadingEachSecond(second -> second != 2);

        assertThat(seconds).isEqualTo(5);
    }

    @Test
    void oneThatStaysOutOfTouchIsLeftBehind() {
        awaitWithAReadingEachSecond(second -> false);

        assertThat(seconds).isEqualTo(20);
    }

    private void awaitWithAReadingEachSecond(IntPredicate isInTouch) {
        Settling.await(() -> isInTouch.test(++seconds), () -> seconds * 1_000_000_000L);
    }
}
