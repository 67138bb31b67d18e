package halyard.gateway.queries;

import halyard.orders.Generation;
import halyard.orders.RejectCause;
import halyard.orders.SessionRecord;
import halyard.orders.SessionValue;
import halyard.shardprotocol.Ranking;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Gets a new program its rank from shard 0. The rank must also pass the holder of each other shard in reach, since shard 0 may have lost
 * history, and a client may have made its generation up. Those are read meanwhile, so it nearly always takes one round trip.
 */
public final class RankSearch {
    private final Ranks ranks;
    private final int session;
    private final BooleanSupplier isWanted;
    private final LongConsumer listener;

    private int unanswered;
    private long least = 1;
    private long given = Ranking.NONE;

    private RankSearch(Ranks ranks, int session, BooleanSupplier isWanted, LongConsumer listener) {
        this.ranks = ranks;
        this.session = session;
        this.isWanted = isWanted;
        this.listener = listener;
    }

    /** It goes on for as long as it is wanted. The listener hears nothing during this call. */
    public static RankSearch start(
            Ranks ranks, List<SessionRecords> shards, int session, BooleanSupplier isWanted, LongConsumer listener) {
        var search = new RankSearch(ranks, session, isWanted, listener);
        search.ask();
        for (int shard = 1; shard < shards.size(); shard++) {
            search.unanswered++;
            shards.get(shard).read(session, search::onRecord);
        }
        return search;
    }

    /** Why the rank has yet to come. */
    public RejectCause delay() {
        return ranks.delay();
    }

    private void ask() {
        unanswered++;
        ranks.ask(new Ranking(session, least), isWanted, rank -> {
            given = rank;
            onAnswer();
        });
    }

    private void onRecord(@Nullable SessionRecord record) {
        if (record != null) {
            least = Math.max(least, Generation.rankOf(record.versionOf(SessionValue.Slot.GENERATION)) + 1);
        }
        onAnswer();
    }

    private void onAnswer() {
        if (--unanswered > 0 || !isWanted.getAsBoolean()) {
            return;
        }
        if (given >= least) {
            listener.accept(given);
        } else {
            ask();
        }
    }
}
