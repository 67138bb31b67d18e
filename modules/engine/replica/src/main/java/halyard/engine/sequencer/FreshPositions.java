package halyard.engine.sequencer;

import halyard.engine.Replies;
import halyard.replication.ReadBarrier;
import halyard.replication.Replication;
import java.util.ArrayDeque;

/** Answers one link's QueryFresh: it waits for the {@link ReadBarrier}'s offset, and then for the matcher to pass it. */
final class FreshPositions {
    private static final int MAX_WAITING = 32_768;
    private static final long MAX_WAIT_NS = 1_000_000_000;

    private record Question(long request, long round, long askedNs, long offset) {}

    private final Replication replication;
    private final MatcherView matcher;
    private final ReadBarrier barrier;
    private final Replies replies;
    private final ArrayDeque<Question> awaitingPeer = new ArrayDeque<>();
    private final ArrayDeque<Question> awaitingMatcher = new ArrayDeque<>();

    FreshPositions(Replication replication, MatcherView matcher, Replies replies) {
        this.replication = replication;
        this.matcher = matcher;
        this.replies = replies;
        barrier = replication.readBarrier();
    }

    void ask(long request, long nowNs) {
        if (awaitingPeer.size() + awaitingMatcher.size() == MAX_WAITING) {
            replies.queryFailed(request);
        } else {
            awaitingPeer.add(new Question(request, barrier.begin(), nowNs, ReadBarrier.UNCONFIRMED));
        }
    }

    boolean hasQuestions() {
        return !awaitingPeer.isEmpty() || !awaitingMatcher.isEmpty();
    }

    void work(long nowNs) {
        while (!awaitingPeer.isEmpty() && confirm(awaitingPeer.element(), nowNs)) {
            awaitingPeer.remove();
        }
        while (!awaitingMatcher.isEmpty() && answer(awaitingMatcher.element(), nowNs)) {
            awaitingMatcher.remove();
        }
    }

    private boolean confirm(Question question, long nowNs) {
        long offset = barrier.freshOffset(question.round);
        if (offset == ReadBarrier.UNCONFIRMED) {
            return failIfHopeless(question, nowNs);
        }
        awaitingMatcher.add(new Question(question.request, question.round, question.askedNs, offset));
        return true;
    }

    private boolean answer(Question question, long nowNs) {
        long offset = Math.min(question.offset, barrier.freshOffset(question.round));
        if (!matcher.isServing(replication) || matcher.offset() < offset) {
            return failIfHopeless(question, nowNs);
        }
        replies.fresh(question.request, matcher.progress.position);
        return true;
    }

    private boolean failIfHopeless(Question question, long nowNs) {
        boolean hopeless =
                !matcher.isServing(replication) || barrier.isAlone(nowNs) || nowNs - question.askedNs > MAX_WAIT_NS;
        if (hopeless) {
            replies.queryFailed(question.request);
        }
        return hopeless;
    }
}
