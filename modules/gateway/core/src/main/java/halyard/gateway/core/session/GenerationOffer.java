package halyard.gateway.core.session;

import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.Shard;
import halyard.gateway.core.queries.SessionRecords;
import halyard.orders.Generation;
import halyard.orders.SessionRecord;
import halyard.orders.SessionValue;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Gets a program that has just started its first {@link Generation}. Each shard journals its next rank, and the highest counts.
 * So it is above that of every earlier program which any of those shards has heard of.
 * But if another program was ranked while this one was logged on and out of the shards' reach, this one gets rank 0.
 */
public final class GenerationOffer {
    /** A rank that is journaled this soon after the logon may be the same program's, from another try or gateway. */
    private static final long SAME_START_MICROS = 1_000_000;

    private final GatewayCore core;
    private final Session session;
    private final Runnable onAnswer;
    private final long logonNs;
    /** For each shard that is asked late, when it had last ranked a program. */
    private final Map<Integer, Long> lastRanked = new HashMap<>();

    private int unanswered;
    private long rank;
    private boolean isOvertaken;
    private boolean isTaken;

    /** {@code onAnswer} runs after each shard's, and never during this call. */
    public GenerationOffer(GatewayCore core, Session session, Runnable onAnswer) {
        this.core = core;
        this.session = session;
        this.onAnswer = onAnswer;
        logonNs = core.context.loop().nanoTime();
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
        return unanswered == 0 && !isOvertaken;
    }

    /** Later answers count for nothing: they may come behind those to a program that started later. */
    public long take() {
        isTaken = true;
        return Math.max(
                1,
                Generation.firstOf(isOvertaken ? 0 : rank, core.context.loop().random()));
    }

    private void ask(Shard shard) {
        if (!isWanted()) {
            return;
        }
        // FIX answers no logon before its offer, so it is never late. Half, so that no write of this offer's own
        // passes for a later program's.
        if (session.start.awaitsOffer()
                && ageMicros() > SAME_START_MICROS / 2
                && !lastRanked.containsKey(shard.index)) {
            shard.records.readThroughJournal(session.key, orRetry(shard, record -> onRead(shard, record)));
        } else {
            long ageMicros = ageMicros();
            shard.records.write(
                    SessionValue.rank(session.key, 1), orRetry(shard, record -> onRanked(shard, record, ageMicros)));
        }
    }

    private SessionRecords.Listener orRetry(Shard shard, Consumer<SessionRecord> next) {
        return record -> {
            if (!isWanted()) {
                return;
            }
            if (record == null) {
                shard.records.retryLater(-session.key, () -> ask(shard)); // The key itself is its mark's.
            } else {
                next.accept(record);
            }
        };
    }

    private void onRead(Shard shard, SessionRecord record) {
        lastRanked.put(shard.index, rankedMicros(record));
        ask(shard);
    }

    private void onRanked(Shard shard, SessionRecord record, long askedAtAgeMicros) {
        long logonMicros = rankedMicros(record) - askedAtAgeMicros; // At the latest, and by the shard's clock.
        long otherMicros = lastRanked.getOrDefault(shard.index, 0L);
        isOvertaken |= otherMicros != 0 && otherMicros > logonMicros + SAME_START_MICROS;
        long acted = Generation.rankOf(record.versionOf(SessionValue.Slot.GENERATION));
        rank = Math.max(rank, Math.max(record.versionOf(SessionValue.Slot.RANK), acted + 1));
        if (--unanswered == 0) {
            session.start.onOffer();
        }
        onAnswer.run();
    }

    /** 0 if the session has no rank. */
    private static long rankedMicros(SessionRecord record) {
        SessionRecord.Stored last = record.in(SessionValue.Slot.RANK);
        return last == null ? 0 : last.timeMicros();
    }

    private long ageMicros() {
        return TimeUnit.NANOSECONDS.toMicros(core.context.loop().nanoTime() - logonNs);
    }

    private boolean isWanted() {
        return !isTaken && session.isOpen();
    }
}
