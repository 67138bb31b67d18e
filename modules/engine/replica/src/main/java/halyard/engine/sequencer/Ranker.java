package halyard.engine.sequencer;

import halyard.orders.SessionKey;
import halyard.shardprotocol.Ranking;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** On shard 0's primary: gives each new program of a session a rank of its own, and tells it only once that is final. */
final class Ranker {
    private final Sequencer sequencer;
    private final FinalAnswers answers;

    Ranker(Sequencer sequencer, FinalAnswers answers) {
        this.sequencer = sequencer;
        this.answers = answers;
    }

    /** The answer has a ranking for each that is wanted, or none at all if the epoch ends first. */
    void rank(List<Ranking> wanted, IntPredicate admitsFirm, Consumer<List<Ranking>> answer) {
        var given = new ArrayList<Ranking>();
        for (Ranking least : wanted) {
            int session = least.session();
            long rank = Math.max(least.rank(), sequencer.holders().nextRankOf(session));
            boolean isGiven = sequencer.hasRoom(true) && admitsFirm.test(SessionKey.firm(session));
            if (isGiven) {
                sequencer.append(sequencer.holders().ranking(session, rank));
            }
            given.add(new Ranking(session, isGiven ? rank : Ranking.NONE));
        }
        answers.add(() -> answer.accept(given), () -> answer.accept(List.of()));
    }
}
