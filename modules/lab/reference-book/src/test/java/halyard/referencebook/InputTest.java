package halyard.referencebook;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.Corridor;
import org.junit.jupiter.api.Test;

class InputTest {
    @Test
    void aMalformedInputCannotBeMade() {
        var owner = new RestingOrder.Owner(1, 0, ClientId.of("q"));
        assertThatThrownBy(() -> new Input.Quote(1, owner, 1, 100, 1, 100)).hasMessageContaining("below its offer");
        assertThatThrownBy(() -> new Input.Quote(1, owner, 1, 0, 0, 0)).hasMessageContaining("a price must be");
        assertThatThrownBy(() -> new Input.Quote(1, owner, 0, 0, Action.MAX_QUANTITY + 1, 1))
                .hasMessageContaining("size");
        assertThatThrownBy(() -> new Input.SetCorridor(1, Corridor.WIDE, -1)).hasMessageContaining("negative");
        assertThatThrownBy(() -> new Input.RiskLimit(-1, 0)).hasMessageContaining("negative");
        assertThatThrownBy(() -> new Input.DrawEnd(1, 1, Long.MAX_VALUE)).hasMessageContaining("24 hours");
    }
}
