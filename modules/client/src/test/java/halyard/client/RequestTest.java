package halyard.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import halyard.orders.TimeInForce;
import org.junit.jupiter.api.Test;

class RequestTest {
    @Test
    void aReplaceTakesAStopPriceButNoTimeInForce() {
        Request replace = Request.replace(1, "I1", "b", "a", 5, 100);

        assertThat(replace.withStop(99).terms().stopPrice()).isEqualTo(99);
        assertThatIllegalArgumentException().isThrownBy(() -> replace.with(TimeInForce.POST));
    }
}
