package halyard.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LaneTest {
    private static final long MS = 1_000_000;

    private final Lane lane = new Lane();
    private int unanswered;

    @Test
    void theBacklogOfATakeoverLeavesWithoutWaitingForAnswers() {
        loseConnectionWith(10_000);

        send(300 * MS);
        send(350 * MS);

        assertThat(unanswered).isEqualTo(10_000);
    }

    @Test
    void theBacklogOfALongOutageNeverQueuesForASecondAtASlowGateway() {
        int answersEachMs = 5;
        loseConnectionWith(100_000);

        long ms = 9_000;
        for (; lane.head() != null; ms++) {
            send(ms * MS);
            assertThat(unanswered).isLessThan(1000 * answersEachMs);
            for (int i = 0; i < answersEachMs && unanswered > 0; i++, unanswered--) {
                lane.endTurn(true);
            }
        }

        assertThat(ms - 9_000).as("the gateway is never idle").isLessThanOrEqualTo(100_000 / answersEachMs);
    }

    private void loseConnectionWith(int count) {
        for (int i = 0; i < count; i++) {
            var submission = new Submission(i);
            submission.serial = i;
            submission.attempts = 1;
            lane.add(submission);
        }
        lane.onSetback(true);
    }

    private void send(long nowNs) {
        for (; lane.head() != null && lane.takeTurn(nowNs); unanswered++) {
            lane.removeHead();
        }
    }
}
