package halyard.engine.sequencer;

import java.util.ArrayDeque;

/** On the primary: answers that wait until all that had been sequenced before them is final. */
final class FinalAnswers {
    private record Answer(long journalEnd, Runnable onFinal, Runnable onEpochEnded) {}

    private final Sequencer sequencer;
    private final MatcherView matcher;
    private final ArrayDeque<Answer> waiting = new ArrayDeque<>();

    FinalAnswers(Sequencer sequencer, MatcherView matcher) {
        this.sequencer = sequencer;
        this.matcher = matcher;
    }

    void add(Runnable onFinal, Runnable onEpochEnded) {
        waiting.add(new Answer(sequencer.end(), onFinal, onEpochEnded));
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    /** Returns whether any still wait. */
    boolean work() {
        while (!waiting.isEmpty() && waiting.getFirst().journalEnd <= matcher.offset()) {
            waiting.removeFirst().onFinal.run();
        }
        return !waiting.isEmpty();
    }

    void onEpochEnded() {
        while (!waiting.isEmpty()) {
            waiting.removeFirst().onEpochEnded.run();
        }
    }
}
