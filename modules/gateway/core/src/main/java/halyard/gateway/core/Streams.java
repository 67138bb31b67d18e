package halyard.gateway.core;

import halyard.events.EventBlock;
import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.orders.Action;
import halyard.orders.MalformedDataException;
import halyard.orders.RejectCause;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A shard's report streams and feeds. A reader is either live or behind. One that is behind costs no memory, and is
 * served as its client drains: from the recent history if that reaches back far enough, or else from a replica. Each
 * piece of history that is read serves every reader that can use it, so crowds merge as they go.
 *
 * <p>Any of these blocks may be excerpts, which serve only the readers that they cover.
 */
final class Streams {
    /** How often to look whether a client has drained. */
    static final long POLL_NS = 1_000_000;

    private static final int MAX_PAGE_READS = 4;
    // A reader waits for others that are up to this many positions behind it, and then travels with them.
    private static final long SHARING_DISTANCE = 100_000;

    private final AwakeClock clock;
    private final Queries queries;
    private final Interests interests;
    private final RecentHistory recent;
    private final Scan live;
    private final Scan catchUp;
    private final Consumer<Action> onLateAck;
    private final List<Reader> behind = new ArrayList<>();
    private final List<Reader> riders = new ArrayList<>();
    private final List<PageRead> pageReads = new ArrayList<>();
    private int rotation;
    private long liveBytesThisTurn;
    private long nextLookNs;

    /** {@code observer} hears the live stream, and {@code onLateAck} each ack that a catch-up has sent. */
    Streams(
            Context context,
            Queries queries,
            Interests interests,
            FeedUpdate update,
            ShardRules rules,
            Scan.Observer observer,
            Consumer<Action> onLateAck) {
        this.clock = context.clock();
        this.queries = queries;
        this.interests = interests;
        recent = new RecentHistory(context.settings().recentBytes());
        live = new Scan(update, rules, observer, this::fallBehind);
        this.onLateAck = onLateAck;
        catchUp = new Scan(update, rules, this::onCatchUpEvent, reader -> {});
    }

    boolean isStarted() {
        return live.offset() != Place.NO_OFFSET;
    }

    /** The last position that the live stream has read to its end, or {@link Session#NO_POSITION}. */
    long position() {
        return live.position();
    }

    long offset() {
        return live.offset();
    }

    void start(long position, long historyOffset) {
        live.seek(new Place(position, historyOffset, null));
        List<Reader> early = List.copyOf(behind);
        behind.clear();
        early.forEach(this::add);
    }

    void onLiveBlock(DirectBuffer buffer, int block) {
        recent.append(buffer, block, live);
        live.read(buffer, block);
        liveBytesThisTurn += EventBlock.length(buffer, block);
    }

    /** Has the live stream take in what a reader will want. */
    void expect(Reader reader) {
        interests.add(reader, live);
    }

    /** Returns whether the live stream covers more from now on. */
    boolean onFiltered(long version) {
        nextLookNs = 0;
        return interests.onEcho(version, live);
    }

    void add(Reader reader) {
        if (isStarted() && reader.place == null) {
            reader.place = Place.after(live.position() + (live.isInsideGroup() ? 1 : 0));
        }
        if (!isStarted() || !tryToGoLive(reader)) {
            fallBehind(reader);
        }
    }

    void remove(Reader reader) {
        reader.ended = true;
        interests.remove(reader);
        if (reader.live) {
            reader.live = false;
            live.leave(reader);
        }
    }

    /** All that the reader wants up to this position has been sent. */
    long positionOf(Reader reader) {
        if (!isStarted() || reader.place == null || reader.doubted || reader.seen > live.position()) {
            return Session.NO_POSITION;
        }
        return reader.live ? Math.max(reader.place.position(), live.position()) : reader.place.position();
    }

    /** Whether the reader has been sent exactly the whole groups that the live stream has read. */
    boolean isLevel(Reader reader) {
        return reader.live && !live.isInsideGroup() && reader.place().position() <= live.position();
    }

    /** Whether the ack of the live stream's current action has gone to its session. */
    boolean sentLiveAck() {
        return live.sentAck();
    }

    /** Whether the live stream's current action is likely to reach the reader without a trip to a replica. */
    boolean reportsSoon(Reader reader, EventReader event) {
        return !reader.doubted
                && reader.lacks(event.position, live.offset())
                && event.reportNumber > reader.reportNumber
                && isInRecent(reader);
    }

    /** Returns how long it can wait for its next turn. */
    long work() {
        // Catch-up must outrun the live stream, but not hold up its acks for long.
        long budget = 2 * liveBytesThisTurn;
        liveBytesThisTurn = 0;
        if (behind.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (clock.nowNs() < nextLookNs) {
            return POLL_NS;
        }
        behind.removeIf(reader -> reader.ended || (isStarted() && tryToGoLive(reader)));
        if (!isStarted()) {
            return Long.MAX_VALUE;
        }
        readPages();
        do {
            Reader rearmost = rearmostRecentReader();
            if (rearmost == null) {
                nextLookNs = clock.nowNs() + POLL_NS;
                return POLL_NS;
            }
            RecentHistory.Slice slice = recent.sliceAt(rearmost.place());
            serve(rearmost.place(), slice.start, slice.blocks, 0, slice.length, Reader::isCovered);
            budget -= slice.length;
        } while (budget > 0);
        return 0;
    }

    private void onCatchUpEvent(EventReader event, DirectBuffer buffer, int start) {
        if (event.kind == EventKind.ACTION && catchUp.sentAck()) {
            onLateAck.accept(event.action);
        }
    }

    private void fallBehind(Reader reader) {
        reader.live = false;
        behind.add(reader);
    }

    private boolean tryToGoLive(Reader reader) {
        if (!reader.ended
                && reader.coveredFrom != null
                && reader.place().isReachedFrom(live.place())
                && isReady(reader)) {
            reader.live = true;
            live.join(reader);
        }
        return reader.live;
    }

    private boolean isInRecent(Reader reader) {
        return reader.isCovered() && recent.reaches(reader.place());
    }

    private static boolean isReady(Reader reader) {
        return !reader.ended && reader.session.hasRoom();
    }

    private @Nullable Reader rearmostRecentReader() {
        Reader rearmost = null;
        for (Reader reader : behind) {
            if ((rearmost == null || reader.place().isBefore(rearmost.place()))
                    && isInRecent(reader)
                    && isReady(reader)) {
                rearmost = reader;
            }
        }
        return rearmost;
    }

    /** Readers take turns, so that one far back has a page read of its own and delays nobody. */
    private void readPages() {
        for (int tried = 0; tried < behind.size() && pageReads.size() < MAX_PAGE_READS; tried++) {
            rotation = (rotation + 1) % behind.size();
            if (needsPage(behind.get(rotation))) {
                var read = new PageRead(rearmostNear(behind.get(rotation).place()));
                pageReads.add(read);
                queries.start(read);
            }
        }
    }

    private Place rearmostNear(Place place) {
        Place rearmost = place;
        for (Reader reader : behind) {
            if (reader.place().isBefore(rearmost) && isJustBehind(reader.place(), place) && needsPage(reader)) {
                rearmost = reader.place();
            }
        }
        return rearmost;
    }

    private boolean needsPage(Reader reader) {
        for (int i = 0; i < pageReads.size(); i++) {
            if (isJustBehind(pageReads.get(i).from, reader.place())) {
                return false;
            }
        }
        return reader.coveredFrom != null
                && !isInRecent(reader)
                && !reader.place().isReachedFrom(live.place())
                && isReady(reader);
    }

    private static boolean isJustBehind(Place rear, Place front) {
        return !front.isBefore(rear) && front.position() - rear.position() <= SHARING_DISTANCE;
    }

    /** Reads blocks to the readers at {@code wanted}, and to any others whose places lie among them. */
    private void serve(
            Place wanted, Place start, DirectBuffer buffer, int first, int limit, Predicate<Reader> covered) {
        // Only the live stream settles attempts, so no reader may hear of an action before it has.
        int end = first;
        long lastPosition = start.position();
        for (long offset = start.offset();
                end < limit && offset < live.offset();
                end += EventBlock.length(buffer, end)) {
            lastPosition = EventBlock.lastCompletePosition(buffer, end);
            offset += EventBlock.span(buffer, end);
        }
        catchUp.seek(start);
        for (Reader reader : behind) {
            Place place = reader.place();
            boolean near = place.position() <= lastPosition || place.equals(wanted);
            if (near && covered.test(reader) && place.isReachedFrom(start) && isReady(reader)) {
                riders.add(reader);
                catchUp.join(reader);
            }
        }
        for (int block = first; block < end; block += EventBlock.length(buffer, block)) {
            catchUp.read(buffer, block);
        }
        for (Reader reader : riders) {
            if (!reader.backedUp) {
                catchUp.leave(reader);
            }
        }
        riders.clear();
        behind.removeIf(this::tryToGoLive);
        nextLookNs = 0;
    }

    private final class PageRead extends Query {
        private final Place from;

        PageRead(Place from) {
            this.from = from;
        }

        @Override
        void ask(ReplicaRequests replica, long id) {
            replica.readHistory(id, from.position() + 1, from.offset());
        }

        @Override
        void onHistoryPage(long historyOffset, DirectBuffer buffer, int first, int end) {
            if (first == end) {
                retryLater();
                return;
            }
            boolean continues = EventBlock.continuesGroup(buffer, first);
            if ((from.offset() != Place.NO_OFFSET && historyOffset != from.offset())
                    || (continues && from.group() == null)) {
                throw new MalformedDataException("a page is not the one that was asked for");
            }
            long version = Objects.requireNonNull(replica).filterVersion;
            finish();
            pageReads.remove(this);
            long position = EventBlock.position(buffer, first) - 1;
            var group = continues ? from.group() : null;
            serve(
                    from,
                    new Place(position, historyOffset, group),
                    buffer,
                    first,
                    end,
                    reader -> reader.version <= version);
        }

        @Override
        void onFailed(RejectCause cause) {
            retryLater();
        }
    }
}
