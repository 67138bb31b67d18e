package halyard.client;

import static halyard.client.Scene.action;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeLoop;
import halyard.orders.ActionKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class StarvedThreadTest {
    private final Scene scene = new Scene().start();

    @ParameterizedTest
    @EnumSource(ActionKind.class)
    void aThreadThatKeepsLosingItsCoreStillAnswersWithinTwoSeconds(ActionKind kind) {
        scene.north.onAttempt = scene.north::unknown;
        starve(350);
        scene.submit(action(kind, 1, 1, "a"));

        scene.run(1700);
        ((FakeLoop) scene.loop).pause();
        scene.run(300);

        assertThat(scene.answers).containsExactly("1 a UNKNOWN");
    }

    @Test
    void aThreadThatIsPunctualAgainHasItsWholePatience() {
        starve(350);
        scene.run(31_000);
        scene.order("a");

        scene.run(1850);
        scene.north.ack(scene.north.last());
        scene.run(5);

        assertThat(scene.answers).containsExactly("1 a acked");
    }

    private void starve(long ms) {
        ((FakeLoop) scene.loop).pause();
        scene.run(ms);
        ((FakeLoop) scene.loop).resume();
        scene.run(10);
    }
}
