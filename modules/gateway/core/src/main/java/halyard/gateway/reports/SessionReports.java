package halyard.gateway.reports;

import halyard.gateway.base.ByShard;
import halyard.gateway.base.Caller;
import halyard.gateway.base.Position;
import java.util.Arrays;
import java.util.List;

/** One session's reports: a reader on each shard. */
public final class SessionReports {
    public final Recipient recipient;

    private final Caller caller;
    private final ByShard<ShardReports> shards;
    private final Reader[] readers;

    public SessionReports(ByShard<ShardReports> shards, Recipient recipient, List<Cursor> cursors) {
        this.shards = shards;
        this.recipient = recipient;
        caller = recipient.caller;
        readers = new Reader[shards.size()];
        Arrays.setAll(
                readers,
                shard -> Reader.ofReports(recipient, shard, caller.isNamed() ? Cursor.find(cursors, shard) : null));
    }

    public Reader of(int shard) {
        return readers[shard];
    }

    public void start(List<Cursor> cursors) {
        for (int shard = 0; caller.isNamed() && shard < readers.length; shard++) {
            shards.get(shard).cursors.admit(readers[shard], Cursor.find(cursors, shard));
        }
    }

    /** Starts a shard's reports anew. Session 0 gets those of all its firm's sessions: a drop copy. */
    public void restart(Cursor cursor) {
        Reader reader = Reader.ofReports(recipient, cursor.shard(), cursor);
        reader.isCopy = !caller.isNamed();
        restart(reader, cursor);
    }

    /** In place of a shard's reports, session 0 gets {@link StreamListener#onVenueEvent}. The caller checks that its key may. */
    public void copyVenue(Cursor cursor, boolean onlyTrades) {
        restart(Reader.ofVenue(recipient, cursor, onlyTrades), cursor);
    }

    /** Likewise, but only the events in which its firm has a part. A trade still has both sides. */
    public void copyFirm(Cursor cursor) {
        restart(Reader.ofFirmsEvents(recipient, cursor), cursor);
    }

    /** All of the shard's reports up to here have been sent. {@link Position#NONE} until they have started. */
    public long position(int shard) {
        if (caller.is(Caller.FAILED)) {
            return Position.NONE;
        }
        Streams streams = shards.get(shard).streams;
        return caller.isNamed() || readers[shard].isCopy ? streams.positionOf(readers[shard]) : streams.position();
    }

    /** Of the last report that was sent or named in the cursor, or 0. */
    public long number(int shard) {
        return readers[shard].reportNumber;
    }

    public void close() {
        for (int shard = 0; shard < readers.length; shard++) {
            shards.get(shard).streams.remove(readers[shard]);
        }
    }

    private void restart(Reader reader, Cursor cursor) {
        ShardReports shard = shards.get(cursor.shard());
        shard.streams.remove(readers[shard.index]);
        readers[shard.index] = reader;
        shard.cursors.admit(reader, cursor);
    }
}
