package halyard.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OriginalAckTest {
    private final Scene scene = new Scene();

    @Test
    void aCopyOfANewIdsAckIsNoRepeat() {
        scene.start().order("new");
        scene.order("used");
        scene.run(5);

        scene.north.original();
        scene.north.attempts.forEach(attempt -> scene.north.ack(attempt, 0, true));
        scene.run(5);

        assertThat(scene.answers).containsExactly("1 new acked", "2 used repeat");
        assertThat(scene.reports).isEmpty();
    }
}
