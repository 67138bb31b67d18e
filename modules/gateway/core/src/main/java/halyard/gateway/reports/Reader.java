package halyard.gateway.reports;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.gateway.base.Caller;
import halyard.gateway.base.EndCause;
import halyard.gateway.base.Position;
import halyard.gateway.uplink.GroupReader;
import halyard.orders.Era;
import halyard.orders.SessionRecord;
import halyard.orders.StatusChange;
import halyard.shardprotocol.Topic;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One session's reports from one shard, or its feed from one shard. */
public final class Reader {
    private static final long UNREADABLE_LIMIT_S = 10;

    /** Hears of each report that is left out because the cursor's number covers it. */
    interface Skips {
        void onSkipped(long position, long reportNumber);
    }

    public final Caller caller;
    final StreamListener client;
    final Recipient recipient;

    final boolean isFeed;
    /** The feed's instruments on this shard. Null means all. */
    public final int @Nullable [] instruments;

    /**
     * Nothing behind this is sent again. It stands still while the reader is in a scan. Null means "from now", until
     * the stream has a now.
     */
    @Nullable
    Place place;

    /** Set while it has no cursor and its place is only a lower bound. */
    @Nullable
    Start start;
    /** Whether only its start keeps it from the stream. */
    boolean isAdmitted;
    /** Its session's record has been asked for, which may show that it has nothing to replay. */
    boolean hasAskedForRecord;

    /** Until its place has passed that record's last report. */
    @Nullable
    SessionRecord record;

    public long reportNumber;
    /** Its cursor's report number, until a report has been sent. */
    @Nullable
    Skips claim;

    /** It has yet to pass the {@link CursorCheck}, so it is in no stream. */
    boolean doubted;

    /** How far its cursor claims to have seen. Until the live stream is there too, the cursor may yet be refused. */
    long seen;

    /** The latest that its cursor is known to hold in. */
    int era = Integer.MAX_VALUE;

    /** It takes the reports of all its firm's sessions, each of which has its own numbers. */
    boolean isCopy;

    /** Of a copy: it takes events, and not reports. */
    boolean takesEvents;

    /** Those of all firms, and not only its own. */
    boolean isOfVenue;

    /** The version of the {@code EventFilter} that has its topics, or 0 if it is not counted in them. */
    long version;
    /** From here on the live stream has all that it wants. Null until the replica has confirmed that. */
    @Nullable
    Place coveredFrom = Place.START;

    /** If set, it takes only status changes, and they go here and not to its session's client. */
    @Nullable
    Consumer<StatusChange> watcher;

    /** Of a whole feed or a copy of the venue: it can do without the updates that have no trade. */
    boolean wantsOnlyTrades;

    /** It is live and its place is behind the stream, so no report need look at that. */
    boolean lacksAll;

    /** It is in no list of its stream's until the live stream covers it. */
    boolean awaitsCover;

    boolean live;
    boolean ended;
    /** It must leave its scan at the end of the block. */
    boolean backedUp;

    /** The next that reads the same session's reports in the same scan. */
    @Nullable
    Reader sibling;

    private final int shard;
    private final int backlogLimit;
    private @Nullable Consumer<String> onRefused;
    private long ackedPosition = Position.NONE;
    // The last position that a read of history failed at, and when one first did.
    private long unreadPosition = Position.NONE;
    private long unreadSinceNs;

    private Reader(
            Recipient recipient, int shard, boolean isFeed, int @Nullable [] instruments, @Nullable Cursor cursor) {
        this.recipient = recipient;
        caller = recipient.caller;
        client = recipient.client;

        backlogLimit = caller.outflow.streamLimit();
        this.shard = shard;
        this.isFeed = isFeed;
        this.instruments = instruments;
        if (cursor != null) {
            place = Place.after(cursor.position());
            reportNumber = cursor.reportNumber();
        }
    }

    static Reader ofReports(Recipient recipient, int shard, @Nullable Cursor cursor) {
        var reader = new Reader(recipient, shard, false, null, cursor);
        reader.doubted = true; // Its session may first have to claim its number.
        return reader;
    }

    static Reader ofFirmsEvents(Recipient recipient, Cursor cursor) {
        Reader reader = ofReports(recipient, cursor.shard(), cursor);
        reader.isCopy = true;
        reader.takesEvents = true;
        return reader;
    }

    static Reader ofVenue(Recipient recipient, Cursor cursor, boolean onlyTrades) {
        Reader reader = ofFirmsEvents(recipient, cursor);
        reader.isOfVenue = true;
        reader.wantsOnlyTrades = onlyTrades;
        reader.hasAskedForRecord = true; // Its own firm's says nothing of the others.
        return reader;
    }

    /** {@code onRefused} hears why its cursor is no good, and must remove it. */
    public static Reader ofFeed(
            Recipient recipient,
            int shard,
            int @Nullable [] instruments,
            @Nullable Cursor cursor,
            Consumer<String> onRefused) {
        var reader = new Reader(recipient, shard, true, instruments, cursor);
        reader.onRefused = onRefused;
        return reader;
    }

    /** A whole feed that can do without the updates that have no trade. */
    public static Reader ofTrades(Recipient recipient, Cursor cursor, Consumer<String> onRefused) {
        Reader reader = ofFeed(recipient, cursor.shard(), null, cursor, onRefused);
        reader.wantsOnlyTrades = true;
        return reader;
    }

    public static Reader ofStatus(Recipient recipient, int shard, int instrument, Consumer<StatusChange> watcher) {
        var reader = new Reader(recipient, shard, true, new int[] {instrument}, null);
        reader.watcher = watcher;
        return reader;
    }

    int[] topics() {
        if (watcher != null) {
            return new int[0]; // Every excerpt has the controls.
        }
        if (!isFeed && !isOfVenue) {
            return new int[] {caller.key};
        }
        return instruments == null
                ? new int[] {wantsOnlyTrades ? Topic.TRADES : Topic.EVERYTHING}
                : Arrays.stream(instruments).map(Topic::ofInstrument).toArray();
    }

    /** Whether the live stream has left out nothing that it lacks. */
    boolean isCovered() {
        return coveredFrom != null && place().isReachedFrom(coveredFrom);
    }

    /** Whether the live stream has left out nothing of its session's after that position. */
    public boolean isCoveredAfter(long position) {
        return coveredFrom != null && coveredFrom.position() <= position;
    }

    public boolean hasEnded() {
        return ended;
    }

    /** Whether it has a place to start from, and not just a lower bound. */
    public boolean isPlaced() {
        return start == null;
    }

    /** A feed's cursor costs only the subscription. */
    void refuse(String reason) {
        if (onRefused == null) {
            caller.end(EndCause.BAD_CURSOR, reason);
        } else {
            onRefused.accept(reason);
        }
    }

    public Place place() {
        return Objects.requireNonNull(place);
    }

    /** Whether its client may yet be told to undo the positions that this epoch has given out again. */
    public boolean mayBeCutBefore(int epoch) {
        return Era.of(epoch) > era;
    }

    /** As {@code Outflow.isBackedUp}, without the cache miss. */
    boolean isBackedUp() {
        return client.backlog() > backlogLimit;
    }

    boolean lacks(long position, long blockOffset) {
        return lacksAll || (position > place().position() && blockOffset >= place().offset());
    }

    /** Whether it has all the reports that the record knows of. A report's cursor names the position before it. */
    boolean hasAllIn(SessionRecord record) {
        boolean hasLast = !isCopy && reportNumber == record.reportNumber();
        return record.lastReportPosition() - (hasLast ? 1 : 0) <= place().position();
    }

    /** A read that it waits for has failed. When that goes on, its client must not take the silence for no news. */
    void onUnreadable(long position, long nowNs) {
        if (position != unreadPosition) {
            unreadPosition = position;
            unreadSinceNs = nowNs;
        } else if (!ended && nowNs - unreadSinceNs > TimeUnit.SECONDS.toNanos(UNREADABLE_LIMIT_S)) {
            caller.end(
                    EndCause.UNAVAILABLE,
                    "shard " + shard + "'s history at position " + position + " has been unreadable for "
                            + UNREADABLE_LIMIT_S + " s; log on again with the cursors");
        }
    }

    /** Whether that action's ack is the last that has gone to its client. */
    public boolean hasJustSent(EventReader event) {
        return ackedPosition == event.position;
    }

    void tellAck(EventReader event, AckListener acks) {
        if (event.beginsAnswer()) {
            ackedPosition = event.position;
            acks.tellAck(caller, event);
        } else {
            client.onAck(event, false);
        }
    }

    void tellVenueEvent(GroupReader group) {
        EventKind kind = group.event.kind;
        if (!wantsOnlyTrades || kind == EventKind.FILL || kind == EventKind.BUST) {
            client.onVenueEvent(shard, group);
        }
    }

    void tell(StatusChange change) {
        if (watcher == null) {
            client.onStatusChange(change);
        } else {
            watcher.accept(change);
        }
    }
}
