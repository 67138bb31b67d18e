package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.orders.Action;
import halyard.orders.Site;
import halyard.simulator.SimulatedClient.Answer;
import org.junit.jupiter.api.Test;

/** A program restarts from cursors that it saved before an order, and resubmits that order. */
final class ReplayedReceiptTest extends Scenario {
    @Test
    void afterTheReplayItsReceiptIsARepeat() {
        assertThat(resubmitAfterARestart(Site.NORTH, 200 * MS, 500 * MS).repeat())
                .isTrue();
    }

    @Test
    void afterARestartInWestRightAfterTheAckItsReceiptIsARepeat() {
        for (long downNs = 0; downNs < 80 * MS; downNs += 4 * MS) {
            assertThat(resubmitAfterARestart(Site.WEST, downNs, 0).repeat())
                    .as("restarted %d ns after the ack", downNs)
                    .isTrue();
            resubmitAfterARestart(Site.NORTH, 200 * MS, 500 * MS);
        }
    }

    @Test
    void duringTheReplayItsReceiptIsARepeat() {
        for (long pauseNs = 0; pauseNs < 2 * MS; pauseNs += MS / 50) {
            assertThat(resubmitAfterARestart(Site.NORTH, 200 * MS, pauseNs).repeat())
                    .as("resubmitted %d ns after the start", pauseNs)
                    .isTrue();
        }
    }

    @Test
    void soIsThatOfAProgramInAnotherSiteRightAfterTheAck() {
        SimulatedClient other = shareTheSessionWithWest();
        world.runFor(500 * MS);
        assertThat(ack(other, order()).repeat()).isFalse();

        for (long pauseNs = 0; pauseNs < 80 * MS; pauseNs += 4 * MS) {
            Action order = order();
            ack(north, order);
            world.runFor(pauseNs);
            assertThat(ack(other, order).repeat())
                    .as("resubmitted %d ns after the ack", pauseNs)
                    .isTrue();
        }
        long unused = other.submit(order(), true);
        world.runFor(500 * MS);
        assertThat(other.answerTo(unused)).extracting(Answer::repeat).isEqualTo(false);
        other.leave();
    }

    @Test
    void soIsThatOfAnAttemptThatIsNotMarkedAsAResubmission() {
        SimulatedClient other = shareTheSessionWithWest();
        world.runFor(500 * MS);
        assertThat(ack(other, order()).repeat()).isFalse();

        for (long pauseNs = 0; pauseNs < 28 * MS; pauseNs += 4 * MS) {
            Action order = order();
            ack(north, order);
            world.runFor(pauseNs);
            long tag = other.submit(order, false);
            world.runFor(100 * MS);
            assertThat(other.answerTo(tag)).extracting(Answer::repeat).isEqualTo(true);
        }
        other.leave();
    }

    /** Starts North's program again beside one in West, both without generations, and returns West's. */
    private SimulatedClient shareTheSessionWithWest() {
        Cursors cursors = clientAt(north).core().reportCursors();
        clientAt(north).leave();
        venue.clients.set(0, sharingClient(Site.NORTH, cursors));
        return sharingClient(Site.WEST, cursors);
    }

    private SimulatedClient sharingClient(Site home, Cursors cursors) {
        SimulatedClient client = venue.newClient(home, 1, cursors);
        client.core().shareSession();
        return client;
    }

    private Answer resubmitAfterARestart(Site home, long downNs, long pauseNs) {
        Cursors saved = clientAt(north).core().reportCursors();
        Action order = order();
        ack(north, order);
        clientAt(north).leave();
        world.runFor(downNs);

        SimulatedClient restarted = venue.newClient(home, 1, saved);
        venue.clients.set(0, restarted);
        world.runFor(pauseNs);
        return ack(restarted, order);
    }
}
