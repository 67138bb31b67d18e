package halyard.web.socket;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LateActionsTest {
    @Test
    void onlyWhatHasNoAnswerIsOverdueAndItIsAnsweredOnce() {
        var late = new LateActions();
        long acked = late.add(7, 0);
        long silent = late.add(7, 0);
        late.add(8, 1_000_000_000);
        late.take(acked);

        List<Long> overdue = new ArrayList<>();
        late.forEachOverdue(1_900_000_000, overdue::add);

        assertThat(overdue).containsExactly(silent).allMatch(LateActions::owns);
        assertThat(late.take(silent)).isEqualTo(7);
        assertThat(late.take(silent)).isNull();
    }
}
