package halyard.gateway.session;

import halyard.gateway.base.AwakeClock;
import halyard.gateway.base.Caller;
import halyard.gateway.base.Position;
import halyard.gateway.queries.SessionRecords;
import halyard.orders.Generation;
import halyard.orders.SessionRecord;
import halyard.orders.SessionValue;
import halyard.shardprotocol.SessionWrite;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One slot of a session's record on one shard. Its user asks again whenever there is news, and now and then. If the core begins the
 * shard anew, the record is read again, since it may be of a lost history.
 */
public final class RecordSlot {
    private static final long RETRY_NS = 20_000_000;

    private final AwakeClock clock;
    private final Shard[] shards;
    private final int session;
    private final SessionValue.Slot slot;
    private final Runnable onNews;
    private Shard shard;
    private boolean startsFresh;
    private @Nullable SessionRecord record;
    private long freshPosition;
    private boolean isAsking;
    private long retryNs = Long.MIN_VALUE;
    private long writtenAt = Position.NONE;
    private boolean metFullDisk;

    /** {@code onNews} is called from inside the core. */
    RecordSlot(Shard[] shards, int index, int session, SessionValue.Slot slot, Runnable onNews) {
        this.shards = shards;
        shard = shards[index];
        clock = shard.context.clock();
        this.session = session;
        this.slot = slot;
        this.onNews = onNews;
    }

    /** One whose first reading has all that was written before now. That is given up if {@code asker} ends. */
    public static RecordSlot fresh(
            Shard[] shards, int index, Caller asker, int session, SessionValue.Slot slot, Runnable onNews) {
        var made = new RecordSlot(shards, index, session, slot, onNews);
        made.startsFresh = true;
        made.readFresh(() -> !asker.isOpen());
        return made;
    }

    /** Reads the record if it must. Returns whether it is known, and {@link #write} may be called. */
    public boolean isReady() {
        if (!shard.equals(shards[shard.index])) {
            reopen();
        }
        if (isAsking || clock.nowNs() < retryNs) {
            return false;
        }
        if (record == null) {
            read();
        }
        return record != null;
    }

    public SessionRecord record() {
        return Objects.requireNonNull(record);
    }

    public SessionRecord.@Nullable Stored stored() {
        return record().in(slot);
    }

    public @Nullable String text() {
        SessionRecord.Stored stored = stored();
        return stored == null ? null : stored.value().text();
    }

    /** If another has written meanwhile, this comes to nothing, and the slot then shows that one's value. */
    void write(String text) {
        write(text, Generation.NONE);
    }

    /** It also comes to nothing if the shard {@link #refuses} that generation by then. */
    public void write(String text, long generation) {
        var write = new SessionWrite(new SessionValue(session, slot, version() + 1, text), generation);
        isAsking = true;
        shard.records.write(write, answer -> {
            if (take(answer)) {
                onWritten(write);
            }
            onNews.run();
        });
    }

    /** Whether the record has a higher generation. */
    public boolean refuses(long generation) {
        return generation != Generation.NONE && record().versionOf(SessionValue.Slot.GENERATION) > generation;
    }

    /** The position of the last value that this object has written, or {@link Position#NONE}. */
    public long writtenAt() {
        return writtenAt;
    }

    public boolean hasMetFullDisk() {
        return metFullDisk;
    }

    /** It needs no more turns, and tries until the shard has answered or the core begins it anew. */
    void setUnlessItIs(String text) {
        SessionRecords records = shards[shard.index].records;
        Runnable retry = () -> records.retryLater(session, () -> setUnlessItIs(text));
        records.read(session, answer -> {
            if (!take(answer)) {
                retry.run();
            } else if (!text.equals(text())) {
                records.write(new SessionValue(session, slot, version() + 1, text), written -> {
                    if (written == null) {
                        retry.run();
                    }
                });
            }
        });
    }

    /** Finds out what others have written since. Call it only when it {@link #isReady}. */
    public void read() {
        isAsking = true;
        shard.records.read(session, answer -> {
            take(answer);
            onNews.run();
        });
    }

    /** What was under way is never answered, and a write may yet be taken. */
    private void reopen() {
        shard = shards[shard.index];
        record = null;
        freshPosition = 0;
        isAsking = false;
        if (startsFresh) {
            readFresh(() -> false);
        }
    }

    private void readFresh(BooleanSupplier hasEnded) {
        isAsking = true;
        shard.reports.fresh.await(hasEnded, position -> {
            freshPosition = position;
            read();
        });
    }

    private boolean take(@Nullable SessionRecord answer) {
        isAsking = false;
        if (answer == null || answer.position() < freshPosition) {
            pause();
            return false;
        }
        record = answer;
        freshPosition = answer.position(); // A replica may be behind the primary that answered a write.
        return true;
    }

    private void onWritten(SessionWrite write) {
        SessionValue value = write.value();
        SessionRecord.Stored stored = stored();
        if (stored != null && stored.value().equals(value)) {
            writtenAt = stored.position();
        } else if (version() < value.version() && !refuses(write.generation())) {
            metFullDisk = true;
            pause();
        }
    }

    public long version() {
        return record().versionOf(slot);
    }

    private void pause() {
        retryNs = clock.nowNs() + RETRY_NS;
    }
}
