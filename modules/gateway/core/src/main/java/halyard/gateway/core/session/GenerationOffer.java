package halyard.gateway.core.session;

import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.Shard;
import halyard.orders.Generation;
import halyard.orders.SessionRecord;
import halyard.orders.SessionValue;
import org.jspecify.annotations.Nullable;

/**
 * Gets a program that has just started its first {@link Generation}. Each shard journals its next rank, and the highest counts.
 * So it is above that of every earlier program which any of those shards has heard of.
 */
public final class GenerationOffer {
    private final GatewayCore core;
    private final Session session;
    private final Runnable onAnswer;

    private int unanswered;
    private long rank;
    private boolean isTaken;

    /** {@code onAnswer} runs after each shard's, and never during this call. */
    public GenerationOffer(GatewayCore core, Session session, Runnable onAnswer) {
        this.core = core;
        this.session = session;
        this.onAnswer = onAnswer;
        unanswered = core.shards.length;
        for (Shard shard : core.shards) {
            ask(shard);
        }
    }

    /** Whether a shard has answered, and it has yet to be taken. */
    public boolean isReady() {
        return rank != 0 && !isTaken;
    }

    public boolean isFromEveryShard() {
        return unanswered == 0;
    }

    /** Later answers count for nothing: they may come behind those to a program that started later. */
    public long take() {
        isTaken = true;
        session.generations.onOffer();
        return Generation.firstOf(rank, core.context.loop().random());
    }

    private void ask(Shard shard) {
        if (isWanted()) {
            shard.records.write(SessionValue.rank(session.key, 1), record -> onRanked(shard, record));
        }
    }

    private void onRanked(Shard shard, @Nullable SessionRecord record) {
        if (!isWanted()) {
            return;
        }
        if (record == null) {
            shard.records.retryLater(-session.key, () -> ask(shard)); // The key itself is its mark's.
            return;
        }
        long acted = Generation.rankOf(record.versionOf(SessionValue.Slot.GENERATION));
        rank = Math.max(rank, Math.max(record.versionOf(SessionValue.Slot.RANK), acted + 1));
        if (--unanswered == 0) {
            session.start.onOffer();
        }
        onAnswer.run();
    }

    private boolean isWanted() {
        return !isTaken && session.isOpen();
    }
}
