package halyard.gateway.core.queries;

import halyard.gateway.core.Context;
import halyard.gateway.core.Shard;
import halyard.gateway.core.session.Session;
import halyard.gateway.core.streams.Cursor;
import halyard.gateway.core.uplink.ReplicaRequests;
import halyard.orders.RejectCause;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds logons that start from now until each shard has a fresh position, since the streams trail. The position must come
 * before the logon's answer, or it could cover what was done after that. A turn's logons share one question to each shard.
 */
public final class FreshStarts {
    /** Enough for West. A shard that takes longer is left to the search for late starts. */
    private static final long WAIT_LIMIT_NS = 200_000_000;

    private static final class Round {
        final List<Runnable> logons = new ArrayList<>();
        final List<Question> open = new ArrayList<>();
        long askedNs;
    }

    private final Context context;
    private final ArrayDeque<Round> rounds = new ArrayDeque<>();
    private Round next = new Round();

    public FreshStarts(Context context) {
        this.context = context;
    }

    public static boolean areNeededBy(int session, List<Cursor> cursors, boolean defersStart, int shardCount) {
        return session != 0 && !defersStart && cursors.size() < shardCount;
    }

    /** The logon is run at the start of a later turn, and may call the core. */
    public void await(Runnable logon) {
        next.logons.add(logon);
        context.loop().wake();
    }

    public void work(Shard[] shards) {
        if (!next.logons.isEmpty()) {
            next.askedNs = context.clock().nowNs();
            for (Shard shard : shards) {
                var question = new Question(next, shard);
                next.open.add(question);
                shard.queries.start(question);
            }
            rounds.add(next);
            next = new Round();
        }
        while (!rounds.isEmpty() && isOver(rounds.element())) {
            Round round = rounds.remove();
            List.copyOf(round.open).forEach(question -> question.end(Session.NO_POSITION));
            round.logons.forEach(Runnable::run);
        }
    }

    private boolean isOver(Round round) {
        return round.open.isEmpty() || context.clock().since(round.askedNs) > WAIT_LIMIT_NS;
    }

    private static final class Question extends Query {
        private final Round round;
        private final Shard shard;

        Question(Round round, Shard shard) {
            this.round = round;
            this.shard = shard;
        }

        @Override
        public boolean isPatient() {
            return false;
        }

        @Override
        public void ask(ReplicaRequests to, long id) {
            to.queryFresh(id);
        }

        @Override
        public void onFresh(long position) {
            end(position);
        }

        @Override
        public void onFailed(RejectCause cause) {
            end(Session.NO_POSITION);
        }

        void end(long position) {
            finish();
            round.open.remove(this);
            shard.cursors.onFreshStart(position);
        }
    }
}
