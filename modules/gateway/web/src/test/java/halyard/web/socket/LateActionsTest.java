package halyard.web.socket;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Action;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LateActionsTest {
    @Test
    void onlyWhatHasNoAnswerIsOverdueAndItIsAnsweredOnce() {
        var late = new LateActions();
        late.add(7, cancel("acked"), 0);
        long silent = late.add(7, cancel("silent"), 0);
        late.add(8, cancel("young"), 1_000_000_000);
        late.onAck(cancel("acked"));

        List<Long> overdue = new ArrayList<>();
        late.forEachOverdue(1_900_000_000, overdue::add);

        assertThat(overdue).containsExactly(silent).allMatch(LateActions::owns);
        assertThat(late.take(silent)).isEqualTo(7);
        assertThat(late.take(silent)).isNull();
    }

    private static Action cancel(String id) {
        var action = new Action();
        action.clientId.setText(id);
        return action;
    }
}
