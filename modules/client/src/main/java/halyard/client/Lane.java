package halyard.client;

import halyard.client.Submission.State;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** What a client's submissions on one shard have in common. */
final class Lane {
    final CallOrder order = new CallOrder();
    final OwnAcks ownAcks = new OwnAcks();
    final Barrier barrier;
    /** The submissions whose acks wait for the barrier. */
    int held;

    /** Some may have ended since, or be here twice. In a storm, a search of all open ones would take 10 ms a shard. */
    private List<Submission> cameToBarrier = new ArrayList<>();

    Lane(Barrier barrier) {
        this.barrier = barrier;
    }

    boolean needsBarrier() {
        return held > 0 || order.hasLeftBehind();
    }

    void onAwaitsBarrier(Submission submission) {
        cameToBarrier.add(submission);
    }

    void onDisconnected() {
        barrier.reset();
        ownAcks.onDisconnected();
        dropThoseThatLeft();
    }

    /** Hands over those that wait, in the session's order. The caller must end each one's wait. */
    List<Submission> takeAwaitingBarrier() {
        dropThoseThatLeft();
        List<Submission> waiting = cameToBarrier;
        cameToBarrier = new ArrayList<>();
        waiting.sort(Comparator.comparingLong(each -> each.serial));
        return waiting;
    }

    private void dropThoseThatLeft() {
        cameToBarrier.removeIf(
                each -> !each.lane.equals(this) || (each.state != State.HELD && each.state != State.LEFT_BEHIND));
    }
}
