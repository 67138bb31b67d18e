package halyard.labcommands;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import java.util.HashSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SeenIdsTest {
    private final SeenIds ids = new SeenIds(1);

    @Test
    void aCancelReservesAnUnseenIdUntilAnActionUsesIt() {
        assertThat(admit(ActionKind.CANCEL, "c1", "a")).isEqualTo("reservation");
        assertThat(admit(ActionKind.CANCEL, "c2", "a")).isEqualTo("reservation");
        assertThat(admit(ActionKind.NEW, "a", "")).isEqualTo("reservation");
        assertThat(admit(ActionKind.NEW, "a", "")).isEqualTo("repeat");
        assertThat(admit(ActionKind.CANCEL, "c3", "a")).isEqualTo("plain");
    }

    @Test
    void aReservationAffectsOnlyANew() {
        admit(ActionKind.CANCEL, "c", "a");
        assertThat(admit(ActionKind.REDUCE, "a", "b")).isEqualTo("plain");
        assertThat(admit(ActionKind.NEW, "b", "")).isEqualTo("plain");
    }

    @Test
    void aRepeatedOrSelfNamingCancelReservesNothing() {
        assertThat(admit(ActionKind.CANCEL, "c", "c")).isEqualTo("plain");
        assertThat(admit(ActionKind.CANCEL, "c", "a")).isEqualTo("repeat");
        assertThat(admit(ActionKind.NEW, "a", "")).isEqualTo("plain");
    }

    @Test
    void everyIdIsRememberedInItsOwnScope() {
        var random = new SplittableRandom(1);
        var expected = new HashSet<String>();
        var action = new Action();
        for (int i = 0; i < 400_000; i++) {
            action.account = 1 + random.nextInt(3) * 100;
            action.instrument = 1 + random.nextInt(3) * 100;
            String id = "x".repeat(random.nextInt(33)) + random.nextInt(1000);
            action.clientId.setText(id);
            assertThat(ids.admit(action)).isEqualTo(expected.add(action.account + " " + action.instrument + " " + id));
        }
    }

    private String admit(ActionKind kind, String id, String ref) {
        var action = new Action();
        action.kind = kind;
        action.account = 1;
        action.instrument = 1;
        action.clientId.setText(id);
        action.refId.setText(ref);
        return !ids.admit(action) ? "repeat" : action.reservation ? "reservation" : "plain";
    }
}
