package halyard.gateway.reports;

import halyard.events.EventBlock;
import halyard.gateway.base.AwakeClock;
import halyard.gateway.queries.Queries;
import halyard.gateway.queries.Query;
import halyard.gateway.uplink.ReplicaRequests;
import halyard.orders.MalformedDataException;
import halyard.orders.RejectCause;
import halyard.runtime.FairShare;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/**
 * Fetches pages of older history from a replica, each with the topics of one replay. A firm may have only as many as places
 * are still free. A page that fails gives its place up, so that history which is slow to come shuts nobody out.
 */
final class Pages {
    private static final int MAX_PAGES = 8;

    private final AwakeClock clock;
    private final Queries queries;
    private final Scan live;
    private final Consumer<Replay> onEnded;
    private final Consumer<Replay> onFailed;
    private final Rotation<Replay> waiting = new Rotation<>();
    /** They failed or brought nothing, and keep their places for a moment. */
    private final ArrayDeque<Fetch> resting = new ArrayDeque<>();

    private final FairShare places = new FairShare(MAX_PAGES);
    private final ArrayDeque<ExpandableArrayBuffer> spareBuffers = new ArrayDeque<>();

    /** {@code onEnded} gets back each replay that was {@linkplain #fetchFor given}, with a page or without. */
    Pages(AwakeClock clock, Queries queries, Scan live, Consumer<Replay> onEnded, Consumer<Replay> onFailed) {
        this.clock = clock;
        this.queries = queries;
        this.live = live;
        this.onEnded = onEnded;
        this.onFailed = onFailed;
    }

    void fetchFor(Replay replay) {
        waiting.add(replay.firm, replay);
    }

    /** Drops its page, if it has one, whether or not that has come. */
    void release(Replay replay) {
        if (replay.page != null) {
            spareBuffers.add(replay.page.buffer);
            replay.page = null;
            places.release(replay.firm);
        }
    }

    void work() {
        while (!resting.isEmpty() && clock.nowNs() >= resting.element().dueNs) {
            Replay replay = resting.remove().replay;
            release(replay);
            onEnded.accept(replay);
        }
        while (places.free() > 0) {
            Replay replay = waiting.poll(places::hasRoomFor);
            if (replay == null) {
                return;
            }
            if (!replay.isEmpty()) {
                places.take(replay.firm);
                replay.page =
                        new Replay.Page(spareBuffers.isEmpty() ? new ExpandableArrayBuffer() : spareBuffers.remove());
                queries.start(new Fetch(replay, replay.page));
            }
        }
    }

    private final class Fetch extends Query {
        private final Replay replay;
        private final Replay.Page page;

        Fetch(Replay replay, Replay.Page page) {
            this.replay = replay;
            this.page = page;
        }

        @Override
        public boolean isAbandoned() {
            return replay.isEmpty();
        }

        @Override
        public void ask(ReplicaRequests replica, long id) {
            replica.readExcerpts(id, replay.place.position() + 1, replay.place.offset(), replay.topics());
        }

        @Override
        public void onHistoryPage(long historyOffset, DirectBuffer blocks, int first, int end) {
            if (first == end) {
                onFailed(RejectCause.UNREACHABLE); // The replica lacks what the live stream has passed.
                return;
            }
            if (historyOffset >= live.offset()) {
                rest();
                return;
            }
            Place from = replay.place;
            boolean continues = EventBlock.continuesGroup(blocks, first);
            if ((from.offset() != Place.NO_OFFSET && historyOffset != from.offset())
                    || (continues && from.group() == null)) {
                throw new MalformedDataException("a page is not the one that was asked for");
            }
            finish();
            page.buffer.putBytes(0, blocks, first, end - first);
            var start =
                    new Place(EventBlock.position(blocks, first) - 1, historyOffset, continues ? from.group() : null);
            // Only the live stream settles attempts, so no reader may hear of an action before it has.
            page.stretch = new Stretch(start, page.buffer, 0, end - first).before(live.offset());
            page.endOffset = page.stretch.endOffset();
            replay.isStuck = false;
            onEnded.accept(replay);
        }

        @Override
        public void onFailed(RejectCause cause) {
            rest();
            replay.isStuck = true;
            onFailed.accept(replay);
        }

        private void rest() {
            finish();
            resting.add(this);
        }
    }
}
