package halyard.gateway.uplink;

import halyard.events.EventBlock;
import halyard.orders.MalformedDataException;
import halyard.shardprotocol.EventFanOut;
import halyard.shardprotocol.LinkFilter;
import halyard.shardprotocol.sbe.Bool;
import halyard.shardprotocol.sbe.EventsDecoder;
import halyard.shardprotocol.sbe.FilteredDecoder;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import halyard.shardprotocol.sbe.ShardRulesDecoder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The one stream of events that a replica sends this gateway, with the topics of all the workers that follow it. It begins
 * where the first of them did, and each {@link WorkerStream} takes from it once that has caught up.
 */
final class SharedStream {
    /** A worker that has nothing in the blocks hears how far they have come this often at most. */
    private static final long SKIPS_INTERVAL_NS = 1_000_000;
    /** One that has no topics at all takes a turn only at its ticks. */
    private static final long RESTING_INTERVAL_NS = 10_000_000;

    /** A worker further ahead than this would wait too long for the stream to reach it. */
    private static final int NEAR_BYTES = 256 << 10;

    private static final long UNKNOWN = -1;

    private final LinkRequests replica;
    private final EventFilter allTopics = new EventFilter();
    private final List<WorkerStream> followers = new ArrayList<>();

    // Each follower is in one of these two.
    private final List<WorkerStream> active = new ArrayList<>();
    private final RestingWorkers resting = new RestingWorkers();

    private final EventsDecoder events = new EventsDecoder();
    private final EventBlock blocks = new EventBlock();
    /** Made late, since most links are never followed. */
    private @Nullable EventFanOut fanOut;

    private long filterVersion;
    private long offset;
    private long position;
    private boolean hasSkips;
    private long nextSkipsNs;
    private long nextRestingNs;

    SharedStream(LinkRequests replica) {
        this.replica = replica;
    }

    LinkFilter newFilter() {
        fanOut = fanOut == null ? new EventFanOut() : fanOut;
        return new LinkFilter(fanOut);
    }

    void want(int topic) {
        allTopics.add(new int[] {topic});
    }

    void release(int topic) {
        allTopics.release(topic);
    }

    /** Call it before a worker's own Filter goes, so that the echo of that one holds for this stream too. */
    void sendTopics() {
        if (!followers.isEmpty()) {
            allTopics.sendChanges(replica);
        }
    }

    void add(WorkerStream follower, long from, long knownDefinitions) {
        if (followers.isEmpty()) {
            offset = from;
            position = UNKNOWN;
            allTopics.sendAll(replica);
            replica.follow(from, knownDefinitions);
        }
        if (!followers.contains(follower)) {
            followers.add(follower);
            active.add(follower);
        }
    }

    /** Call it before a follower's place or topics matter. */
    void endRest(WorkerStream follower) {
        if (follower.isResting) {
            resting.giveBack(follower, active);
        }
    }

    void remove(WorkerStream follower) {
        active.remove(follower);
        if (followers.remove(follower) && followers.isEmpty()) {
            replica.unfollow();
        }
        sendTopics();
    }

    boolean canContinue(long workersOffset) {
        return workersOffset >= offset && workersOffset - offset <= NEAR_BYTES;
    }

    /** How much of the history some blocks stand for. Throws if any is damaged. */
    int spanOf(DirectBuffer frame, int start, int end) {
        int span = 0;
        for (int block = start; block < end; block += EventBlock.length(frame, block)) {
            if (!blocks.isIntact(frame, block, end)) {
                throw new MalformedDataException("its events are damaged");
            }
            span += EventBlock.span(frame, block);
        }
        return span;
    }

    /** Takes a well-formed frame that came outside any channel. Throws {@link MalformedDataException}. */
    void onFrame(MessageHeaderDecoder header, DirectBuffer frame, int length) {
        if (header.templateId() == FilteredDecoder.TEMPLATE_ID) {
            filterVersion = Math.max(filterVersion, EventFilter.versionEchoedBy(header, frame));
        } else if (!allTopics.accepts(filterVersion)) {
            return; // It is left over from an earlier Follow.
        } else if (header.templateId() == EventsDecoder.TEMPLATE_ID) {
            int start = events.wrapAndApplyHeader(frame, 0, header).limit() + EventsDecoder.blocksHeaderLength();
            onEvents(
                    events.historyOffset(),
                    frame,
                    start,
                    start + events.blocksLength(),
                    events.onlyTopicsRaw() == Bool.YES.value());
        } else if (header.templateId() == ShardRulesDecoder.TEMPLATE_ID) {
            followers.forEach(follower -> follower.onRulesChanged(frame, length));
        }
    }

    /** Returns the next deadline. */
    long work(long nowNs) {
        if (hasSkips && nowNs >= nextSkipsNs) {
            hasSkips = false;
            nextSkipsNs = nowNs + SKIPS_INTERVAL_NS;
            for (int i = 0; i < active.size(); i++) {
                active.get(i).tellSkipped();
            }
        }
        if (nowNs >= nextRestingNs) {
            nextRestingNs = nowNs + RESTING_INTERVAL_NS;
            resting.takeFrom(active, offset);
        }
        return hasSkips ? nextSkipsNs : resting.areBehind() ? nextRestingNs : Long.MAX_VALUE;
    }

    private void onEvents(long from, DirectBuffer frame, int start, int end, boolean onlyTopics) {
        if (from != offset || end - start > EventFanOut.MAX_PIECE) {
            throw new MalformedDataException("it left a gap in the events, or sent too many at once");
        }
        offset += spanOf(frame, start, end);
        requireNextPositions(frame, start, end);
        if (onlyTopics) {
            resting.skip(frame, start, end);
        } else {
            resting.giveAllBack(active);
        }
        EventFanOut loaded = null;
        long concerned = 0;
        for (int i = 0; i < active.size(); i++) {
            WorkerStream follower = active.get(i);
            if (!follower.lacksUpTo(offset)) {
                continue;
            }
            LinkFilter filter = follower.filter();
            if (filter.wantsEverything() || followers.size() == 1) {
                follower.takeWhole(frame, end, offset);
                continue;
            }
            if (!filter.eventFanOut.equals(loaded)) {
                loaded = filter.eventFanOut;
                loaded.load(from, frame, start, end - start);
                concerned = loaded.seatsConcerned();
            }
            if ((concerned & filter.bit) == 0 && follower.isAt(from)) {
                follower.skip(frame, start, end);
                hasSkips = true;
            } else {
                follower.takeExcerpts(from, end - start, offset);
            }
        }
    }

    /** A worker can't check this for the blocks that it skips. */
    private void requireNextPositions(DirectBuffer frame, int start, int end) {
        for (int block = start; block < end; block += EventBlock.length(frame, block)) {
            if (position != UNKNOWN && EventBlock.position(frame, block) != position + 1) {
                throw new MalformedDataException("its events don't continue those already read");
            }
            position = EventBlock.lastCompletePosition(frame, block);
        }
    }
}
