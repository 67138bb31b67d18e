package halyard.orders;

import static halyard.orders.RiskChange.UNLIMITED;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ZeroWindowTest {
    @Test
    void onlyARemovalMayHaveNoWindow() {
        assertThat(RiskChange.protect(1, 1, 0, 5, UNLIMITED, 0).problem()).contains("window");
        assertThat(RiskChange.protect(1, 1, 0, UNLIMITED, 5, 0).problem()).contains("window");
        assertThat(RiskChange.protect(1, 1, 1, 5, 5, 0).problem()).isNull();
        assertThat(RiskChange.protect(1, 1, 0, UNLIMITED, UNLIMITED, 0).problem())
                .isNull();
    }
}
