package halyard.gateway.core.streams;

import halyard.events.EventBlock;
import halyard.gateway.core.AwakeClock;
import halyard.gateway.core.queries.Queries;
import halyard.gateway.core.queries.Query;
import halyard.gateway.core.uplink.ReplicaRequests;
import halyard.orders.MalformedDataException;
import halyard.orders.RejectCause;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Pages of older history, fetched from a replica for readers that are far behind, and kept while any can use them. A
 * firm may have only as many as places are still free. A page that fails gives its place up, so that readers whose
 * history is slow to come shut nobody out.
 */
final class Pages {
    private static final int MAX_PAGES = 8;
    // A reader waits for others of its firm that are up to this many positions behind it, and then travels with them.
    private static final long SHARING_DISTANCE = 100_000;

    private final AwakeClock clock;
    private final Queries queries;
    private final List<Reader> behind;
    private final Scan live;
    private final Predicate<Reader> wantsPage;
    private final Runnable onArrival;
    private final List<Page> pages = new ArrayList<>();
    private final ArrayDeque<ExpandableArrayBuffer> spareBuffers = new ArrayDeque<>();
    private int rotation;

    Pages(
            AwakeClock clock,
            Queries queries,
            List<Reader> behind,
            Scan live,
            Predicate<Reader> wantsPage,
            Runnable onArrival) {
        this.clock = clock;
        this.queries = queries;
        this.behind = behind;
        this.live = live;
        this.wantsPage = wantsPage;
        this.onArrival = onArrival;
    }

    /** One that has come, and has what the reader lacks next. */
    @Nullable
    Page heldFor(Reader reader) {
        for (int i = 0; i < pages.size(); i++) {
            if (pages.get(i).serves(reader)) {
                return pages.get(i);
            }
        }
        return null;
    }

    /** Drops what nobody can use now, and asks for more. Readers take turns, so that one far back delays nobody. */
    void work() {
        for (int i = pages.size() - 1; i >= 0; i--) {
            Page page = pages.get(i);
            if (page.stretch == null ? page.hasRestedAfterFailing() : !page.isWanted()) {
                spareBuffers.add(pages.remove(i).buffer);
            }
        }
        for (int tried = 0; tried < behind.size() && pages.size() < MAX_PAGES; tried++) {
            rotation = (rotation + 1) % behind.size();
            Reader reader = behind.get(rotation);
            if (needsPage(reader)) {
                var page = new Page(rearmostNear(reader));
                pages.add(page);
                queries.start(page);
            }
        }
    }

    private Reader rearmostNear(Reader front) {
        Reader rearmost = front;
        for (Reader reader : behind) {
            if (reader.session.firmId() == front.session.firmId()
                    && reader.place().isBefore(rearmost.place())
                    && isJustBehind(reader.place(), front.place())
                    && !reader.isStuck()
                    && needsPage(reader)) {
                rearmost = reader;
            }
        }
        return rearmost;
    }

    private boolean needsPage(Reader reader) {
        int held = 0;
        for (int i = 0; i < pages.size(); i++) {
            Page page = pages.get(i);
            boolean own = page.firm == reader.session.firmId();
            if (page.serves(reader) || (own && page.isWorthAwaitingFrom(reader.place()))) {
                return false;
            }
            held += own ? 1 : 0;
        }
        return held < MAX_PAGES - pages.size() && wantsPage.test(reader);
    }

    private static boolean isJustBehind(Place rear, Place front) {
        return !front.isBefore(rear) && front.position() - rear.position() <= SHARING_DISTANCE;
    }

    final class Page extends Query {
        private final int firm;
        private final Place from;
        private final boolean failedBefore;
        private final ExpandableArrayBuffer buffer =
                spareBuffers.isEmpty() ? new ExpandableArrayBuffer() : spareBuffers.remove();
        private @Nullable Stretch stretch;
        private Place finish = Place.START;
        private long version;

        private Page(Reader reader) {
            firm = reader.session.firmId();
            from = reader.place();
            failedBefore = reader.isStuck();
        }

        Stretch stretch() {
            return Objects.requireNonNull(stretch);
        }

        boolean serves(Reader reader) {
            Place place = reader.place();
            return stretch != null
                    && stretch.end() > 0
                    && reader.version <= version
                    && place.offset() < finish.offset()
                    && (place.position() <= finish.position() || place.equals(from))
                    && place.isReachedFrom(stretch.start());
        }

        private boolean isWorthAwaitingFrom(Place place) {
            return failedBefore ? from.equals(place) : isJustBehind(from, place);
        }

        private boolean hasRestedAfterFailing() {
            return state == State.DONE && clock.nowNs() >= dueNs;
        }

        private boolean isWanted() {
            for (int i = 0; i < behind.size(); i++) {
                if (serves(behind.get(i)) && wantsPage.test(behind.get(i))) {
                    return true;
                }
            }
            return false;
        }

        @Override
        public void ask(ReplicaRequests replica, long id) {
            replica.readHistory(id, from.position() + 1, from.offset());
        }

        @Override
        public void onHistoryPage(long historyOffset, DirectBuffer blocks, int first, int end) {
            if (first == end) {
                finish();
                return;
            }
            boolean continues = EventBlock.continuesGroup(blocks, first);
            if ((from.offset() != Place.NO_OFFSET && historyOffset != from.offset())
                    || (continues && from.group() == null)) {
                throw new MalformedDataException("a page is not the one that was asked for");
            }
            version = Objects.requireNonNull(replica).filterVersion;
            finish();
            buffer.putBytes(0, blocks, first, end - first);
            var start =
                    new Place(EventBlock.position(blocks, first) - 1, historyOffset, continues ? from.group() : null);
            // Only the live stream settles attempts, so no reader may hear of an action before it has.
            stretch = new Stretch(start, buffer, 0, end - first).before(live.offset());
            finish = stretch.finish();
            onArrival.run();
        }

        @Override
        public void onFailed(RejectCause cause) {
            finish();
            behind.stream()
                    .filter(reader -> from.equals(reader.place))
                    .toList()
                    .forEach(reader -> reader.onUnreadable(from.position() + 1, clock.nowNs()));
        }
    }
}
