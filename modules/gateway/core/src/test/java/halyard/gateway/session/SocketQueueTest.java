package halyard.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SocketQueueTest {
    private final SocketQueue queue = new SocketQueue();
    private long nowMs;

    @Test
    void burstsAreNeverShed() {
        for (int burst = 0; burst < 10; burst++) {
            assertThat(shedMsOfABacklog(120)).isZero();
        }
    }

    @Test
    void afterALongBacklogOnlyAShortOneIsAllowedUntilItIsCalm() {
        assertThat(shedMsOfABacklog(150)).isEqualTo(30);
        assertThat(shedMsOfABacklog(15)).isEqualTo(10);

        for (int i = 0; i < 85; i++) {
            assertThat(shedMsOfABacklog(5)).isZero();
        }
        assertThat(shedMsOfABacklog(120)).isZero();
    }

    @Test
    void aBatchOfTextIsABurstHoweverSlowlyItIsRead() {
        SocketQueue text = SocketQueue.ofText();
        for (int i = 0; i < 1024; i++) {
            assertThat(text.sheds(0, i * 1_000_000L)).isFalse();
        }
        assertThat(text.sheds(0, 1_024_000_000)).isTrue();
    }

    @Test
    void aConnectionThatIsNeverEmptyIsOverrunUnlessAnEchoShowsThatItsQueueIsShort() {
        shedMsOfABacklog(1600);
        assertThat(queue.isOverrun(1_600_000_000)).isTrue();

        queue.excuseUpTo(1_000_000_000);
        assertThat(queue.isOverrun(2_400_000_000L)).isFalse();
        assertThat(queue.isOverrun(2_600_000_000L)).isTrue();
    }

    @Test
    void aPauseForTheReaderForgivesOnlyItsOwnTime() {
        queue.sheds(0, 0);
        queue.excusePause(1_000_000_000, 4_000_000_000L);

        assertThat(queue.isOverrun(4_400_000_000L)).isFalse();
        assertThat(queue.isOverrun(4_600_000_000L)).isTrue();
    }

    private int shedMsOfABacklog(int ms) {
        long emptyNs = nowMs * 1_000_000;
        int shed = 0;
        for (int i = 0; i <= ms; i++) {
            shed += queue.sheds(emptyNs, nowMs++ * 1_000_000) ? 1 : 0;
        }
        return shed;
    }
}
