package halyard.fix.resume;

import static halyard.orders.SessionValue.Slot.FIX_MARK;

import halyard.fix.session.SessionContext;
import halyard.gateway.core.session.FairPlaces;
import halyard.orders.SessionKey;
import halyard.orders.SessionRecord;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Stores the {@link FailedIds} that a closed connection owes. Its logs simply go on for a minute. What is then left waits
 * for every shard, and is stored only if the session has not logged on again, since it may have given the IDs to other orders.
 */
final class LeftoverIds {
    private static final long WRITING_NS = 60_000_000_000L;

    private final SessionContext context;
    private final FailedIds ids;
    private final long logonMicros;
    private final FairPlaces places;
    private final int firm;
    private final Map<Integer, SessionRecord> recordsByShard = new TreeMap<>();
    private long writesUntilNs;
    private boolean hasWaited;
    private int unanswered;

    LeftoverIds(SessionContext context, FailedIds ids, long logonMicros) {
        this.context = context;
        this.ids = ids;
        this.logonMicros = logonMicros;
        places = context.server().sharedCaches.owingConnections;
        firm = context.login().firm().id();
        writesUntilNs = context.server().loop.nanoTime() + WRITING_NS;
    }

    /** It goes on by itself. */
    void advance() {
        boolean isDone = ids.areSettled() && !(hasWaited && ids.areOwed());
        if (!isDone && context.server().loop.recentNanoTime() < writesUntilNs) {
            context.server().atNextTick(this::write);
        } else if (ids.areOwed() && !hasWaited && places.hasRoomFor(firm)) {
            hasWaited = true;
            places.take(firm);
            context.server().atNextTick(this::awaitShards);
        }
    }

    private void write() {
        recordsByShard.forEach((shard, record) -> ids.logOf(shard).read(record, record.position()));
        ids.advance();
        advance();
    }

    private void awaitShards() {
        if (recordsByShard.size() == context.shardCount()) {
            places.release(firm);
            if (recordsByShard.values().stream().noneMatch(this::showsLaterLogon)) {
                recordsByShard.forEach((shard, record) -> ids.logOf(shard).onRecord(record));
                writesUntilNs = context.server().loop.recentNanoTime() + WRITING_NS;
                write();
            }
            return;
        }
        if (unanswered == 0 && IntStream.range(0, context.shardCount()).allMatch(context.core()::canReach)) {
            recordsByShard.clear();
            IntStream.range(0, context.shardCount()).forEach(this::ask);
        }
        context.server().atNextTick(this::awaitShards);
    }

    private void ask(int shard) {
        unanswered++;
        int key = SessionKey.of(firm, context.logon().session());
        context.core().shards[shard].records.read(key, record -> {
            unanswered--;
            if (record != null) {
                recordsByShard.put(shard, record);
            }
        });
    }

    private boolean showsLaterLogon(SessionRecord record) {
        SessionRecord.Stored stored = record.in(FIX_MARK);
        Mark mark = stored == null ? null : Mark.parse(stored.value().text());
        return mark != null && mark.writer().logonMicros() > logonMicros;
    }
}
