package halyard.fix.resume;

import halyard.fix.session.SessionContext;
import halyard.gateway.core.names.RequestNote;
import halyard.gateway.core.names.SpelledId;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.venue.Instrument;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Passes a session's failed amendments on to its next gateway, since a cancel may name an order by one. Each shard has a
 * {@link FailedIdLog}. The next gateway reads what those lack from the client's resent messages.
 */
public final class FailedIds {
    /** How many answered messages a client may be asked for again. Its new requests wait behind them. */
    public static final int MAX_REREAD = 1000;

    private static final int MAX_UNLISTED = 256;

    private final SessionContext context;
    private final List<FailedIdLog> logs;

    /** Failures whose symbols a late shard may have. */
    private final List<RequestNote> unlisted = new ArrayList<>();

    /** Covers the failures that no log has room for. */
    private MessageRange unstored = MessageRange.NONE;

    FailedIds(SessionContext context) {
        this.context = context;
        logs = IntStream.range(0, context.shardCount())
                .mapToObj(shard -> new FailedIdLog(context, shard, this))
                .toList();
    }

    public void onFailed(RequestNote note, int instrument, long number) {
        logOf(context.shardOf(instrument)).add(note.own, instrument, number, note);
    }

    /** For an amendment that was rejected because its symbol may be listed. */
    public void onFailedUnlisted(RequestNote note) {
        if (unlisted.size() == MAX_UNLISTED) {
            unlisted.remove(0);
        }
        unlisted.add(note);
    }

    void placeUnlisted() {
        unlisted.removeIf(note -> {
            Instrument instrument = context.core().instruments().bySymbol(note.own.symbol());
            if (instrument != null) {
                logOf(context.shardOf(instrument.id())).onNoted(note);
                onFailed(note, instrument.id(), 0);
            }
            return instrument != null;
        });
        if (!unlisted.isEmpty() && logs.stream().allMatch(FailedIdLog::isRead)) {
            unlisted.clear();
        }
    }

    /** A later request has the ID, and decides what it means. It has no note if it was unreadable. */
    public void onIdUsed(SpelledId own, long number, @Nullable RequestNote note) {
        if (!unlisted.isEmpty()) {
            unlisted.removeIf(earlier -> earlier.own.equals(own));
            placeUnlisted();
        }
        Instrument instrument = context.core().instruments().bySymbol(own.symbol());
        if (instrument != null) {
            FailedIdLog log = logOf(context.shardOf(instrument.id()));
            if (log.has(own, instrument.id())) {
                log.add(own, instrument.id(), number, note);
            }
        }
    }

    /** It may name an ID that a late shard has yet to tell of. */
    public void onNoted(RequestNote note) {
        Instrument instrument = note.isAmendment() && !note.namesFirstId()
                ? context.core().instruments().bySymbol(note.own.symbol())
                : null;
        if (instrument != null) {
            logOf(context.shardOf(instrument.id())).onNoted(note);
        }
    }

    void onClosed() {
        logs.forEach(FailedIdLog::onClosed);
    }

    /** Unlike {@link #areSettled}, it counts those whose shard has yet to answer at all. */
    boolean areOwed() {
        return !unlisted.isEmpty() || logs.stream().anyMatch(FailedIdLog::owesAny);
    }

    /** A Logon is answered without a shard that is late. */
    public boolean areKnown(int instrument) {
        return logOf(context.shardOf(instrument)).isRead();
    }

    public boolean include(Action scope, ClientId id) {
        return logOf(context.shardOf(scope.instrument)).hasStored(scope.account, scope.instrument, id);
    }

    FailedIdLog logOf(int shard) {
        return logs.get(shard);
    }

    void advance() {
        logs.forEach(FailedIdLog::write);
    }

    boolean hasWork() {
        return logs.stream().anyMatch(FailedIdLog::hasWork);
    }

    boolean areSettled() {
        return logs.stream().allMatch(FailedIdLog::isSettled);
    }

    void onFullDisk() {
        logs.forEach(FailedIdLog::onFullDisk);
    }

    /** There was no room for failures among these messages. */
    void onUnstored(MessageRange numbers) {
        unstored = unstored.with(numbers);
    }

    /** The first message that a logon is to ask for. */
    long firstWanted(long firstUnanswered) {
        long earliest = Math.max(1, firstUnanswered - MAX_REREAD);
        if (unstored.last() < earliest) {
            unstored = MessageRange.NONE;
        }
        return logs.stream()
                .flatMapToLong(FailedIdLog::waitingNumbers)
                .filter(number -> number >= earliest)
                .reduce(Math.min(firstUnanswered, Math.max(earliest, unstored.first())), Math::min);
    }
}
