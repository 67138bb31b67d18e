package halyard.engine;

import static halyard.engine.TestShard.MS;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Side;
import org.junit.jupiter.api.Test;

@SuppressWarnings("NullAway") // Nothing is unpacked or answered.
class SessionQueuesTest {
    private final SessionQueues queues = new SessionQueues(new AttemptQueue.Unpacker(null));

    @Test
    void onlyIdleSessionsAreForgotten() {
        for (int session = 1; session <= 1000; session++) {
            queues.use(session, 0);
        }
        var attempt = new Attempt(new Replies(null));
        attempt.action.set(TestShard.order(1, "waits", Side.BUY, 1, 100));
        queues.use(1, 0).others.add(attempt, 0);
        SessionQueue inUse = queues.use(2, 9000 * MS);

        queues.forgetIdle(11_000 * MS);

        assertThat(queues.size()).isEqualTo(2);
        assertThat(queues.hasWaiting(1)).isTrue();
        assertThat(queues.use(2, 11_000 * MS)).isSameAs(inUse);
    }
}
