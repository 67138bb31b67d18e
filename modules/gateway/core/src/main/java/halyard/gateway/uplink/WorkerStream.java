package halyard.gateway.uplink;

import halyard.events.EventBlock;
import halyard.events.SkippedBlocks;
import halyard.shardprotocol.LinkFilter;
import halyard.shardprotocol.sbe.Bool;
import halyard.shardprotocol.sbe.EventsDecoder;
import halyard.shardprotocol.sbe.EventsEncoder;
import halyard.shardprotocol.sbe.FilterDecoder;
import halyard.shardprotocol.sbe.FilteredDecoder;
import halyard.shardprotocol.sbe.FollowDecoder;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import halyard.shardprotocol.sbe.MessageHeaderEncoder;
import halyard.shardprotocol.sbe.ShardRulesDecoder;
import halyard.shardprotocol.sbe.UnfollowDecoder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The live events of one worker's channel. After its Follow the replica sends them on the channel itself, from wherever the
 * worker is. Once they have reached the {@link SharedStream}, they are cut from that one. The worker can't tell the two apart.
 * A worker that runs the uplink for others never shares: a replica cuts without reading the events, and the uplink would have to.
 */
final class WorkerStream {
    private static final int BLOCKS_AT =
            MessageHeaderEncoder.ENCODED_LENGTH + EventsEncoder.BLOCK_LENGTH + EventsEncoder.blocksHeaderLength();

    private enum State {
        STOPPED,
        /** Until its Filter is echoed, what comes is left over from an earlier Follow. */
        ASKED,
        /** The shared stream tells only of changes in the rules, so the worker must first have had them all. */
        AWAITS_RULES,
        ALONE,
        SHARING
    }

    /** It is among the {@link RestingWorkers}, and its offset may be behind. */
    boolean isResting;

    private final CarriedChannel channel;
    private final SharedStream shared;
    private final boolean mayShare;
    private final SkippedBlocks skipped = new SkippedBlocks();
    private final MessageHeaderEncoder headerOut = new MessageHeaderEncoder();
    private final EventsEncoder eventsOut = new EventsEncoder();
    private final EventsDecoder eventsIn = new EventsDecoder();
    private @Nullable LinkFilter filter;
    private State state = State.STOPPED;
    private long lastVersion;
    private long followedVersion;
    /** While it shares: the end of what the worker has been sent, and of the {@link #skipped} blocks behind that. */
    private long offset;

    WorkerStream(CarriedChannel channel, SharedStream shared, boolean mayShare) {
        this.mayShare = mayShare;
        this.channel = channel;
        this.shared = shared;
    }

    LinkFilter filter() {
        filter = filter == null ? shared.newFilter() : filter;
        return filter;
    }

    /** Sees each of the worker's frames before it goes. */
    void onRequest(MessageHeaderDecoder header, DirectBuffer frame) {
        switch (header.templateId()) {
            case FilterDecoder.TEMPLATE_ID -> onFilter(new FilterDecoder().wrapAndApplyHeader(frame, 0, header));
            case FollowDecoder.TEMPLATE_ID -> {
                shared.endRest(this);
                state = State.ASKED;
                followedVersion = lastVersion;
                if (mayShare) {
                    var follow = new FollowDecoder().wrapAndApplyHeader(frame, 0, header);
                    shared.add(this, follow.historyOffset(), follow.knownDefinitions());
                }
            }
            case UnfollowDecoder.TEMPLATE_ID -> leave();
            default -> {}
        }
    }

    /** Sees each of the replica's frames on the channel. Returns whether the worker should get it. */
    boolean passes(MessageHeaderDecoder header, DirectBuffer frame) {
        shared.endRest(this);
        tellSkipped(); // An answer may speak of the place in the stream at which it comes.
        int template = header.templateId();
        if (template == EventsDecoder.TEMPLATE_ID) {
            boolean isAlone = state == State.ALONE;
            if (isAlone && mayShare) {
                shareIfCaughtUp(eventsIn.wrapAndApplyHeader(frame, 0, header));
            }
            return isAlone;
        }
        if (state == State.ASKED
                && template == FilteredDecoder.TEMPLATE_ID
                && EventFilter.versionEchoedBy(header, frame) >= followedVersion) {
            state = State.AWAITS_RULES;
        } else if (state == State.AWAITS_RULES && template == ShardRulesDecoder.TEMPLATE_ID) {
            state = State.ALONE;
        }
        return true;
    }

    void leave() {
        shared.endRest(this);
        tellSkipped();
        state = State.STOPPED;
        if (filter != null) {
            filter.forEachTopic(shared::release);
            filter.leave();
            filter = null;
        }
        shared.remove(this);
    }

    void onRulesChanged(DirectBuffer frame, int length) {
        if (state == State.ALONE || state == State.SHARING) {
            channel.tell(frame, length);
        }
    }

    boolean lacksUpTo(long end) {
        return state == State.SHARING && offset < end;
    }

    /** Whether it has had the shared stream up to here, and wants only what all must have. */
    boolean canRestAt(long end) {
        return state == State.SHARING && offset == end && filter().isEmpty();
    }

    boolean isAt(long from) {
        return offset == from;
    }

    void takeWhole(DirectBuffer frame, int length, long upTo) {
        tellSkipped();
        channel.tell(frame, length);
        offset = upTo;
    }

    /** Of the piece that its filter's fan-out holds. */
    void takeExcerpts(long from, int pieceLength, long upTo) {
        tellSkipped();
        LinkFilter own = filter();
        commitEvents(own.eventFanOut.deal(own.bit, claimEvents(from, pieceLength), BLOCKS_AT), true);
        offset = upTo;
    }

    void takeEmptyExcerpt(DirectBuffer excerpt, int length, int span) {
        tellSkipped();
        claimEvents(offset, length).putBytes(BLOCKS_AT, excerpt, 0, length);
        commitEvents(length, false);
        offset += span;
    }

    /** They are of one epoch, since an epoch's start concerns every worker. */
    void skip(DirectBuffer blocks, int start, int end) {
        for (int block = start; block < end; block += EventBlock.length(blocks, block)) {
            if (!skipped.hasRoomFor(blocks, block)) {
                tellSkipped();
            }
            skipped.add(blocks, block);
            offset += EventBlock.span(blocks, block);
        }
    }

    void tellSkipped() {
        if (skipped.span() > 0) {
            MutableDirectBuffer frame = claimEvents(offset - skipped.span(), SkippedBlocks.MAX_EXCERPT_LENGTH);
            commitEvents(skipped.take(frame, BLOCKS_AT), false);
        }
    }

    private void onFilter(FilterDecoder change) {
        lastVersion = Math.max(lastVersion, change.version());
        if (!mayShare) {
            return;
        }
        shared.endRest(this);
        LinkFilter own = filter();
        for (FilterDecoder.AddedDecoder each : change.added()) {
            if (own.add(each.topic())) {
                shared.want(each.topic());
            }
        }
        for (FilterDecoder.RemovedDecoder each : change.removed()) {
            if (own.remove(each.topic())) {
                shared.release(each.topic());
            }
        }
        shared.sendTopics();
    }

    private void shareIfCaughtUp(EventsDecoder events) {
        int start = events.limit() + EventsDecoder.blocksHeaderLength();
        offset = events.historyOffset() + shared.spanOf(events.buffer(), start, start + events.blocksLength());
        if (shared.canContinue(offset)) {
            state = State.SHARING;
            channel.requests.stopEvents();
        }
    }

    private MutableDirectBuffer claimEvents(long from, int maxLength) {
        return eventsOut
                .wrapAndApplyHeader(channel.claim(BLOCKS_AT + maxLength), 0, headerOut)
                .historyOffset(from)
                .onlyTopics(Bool.NO)
                .buffer();
    }

    private void commitEvents(int length, boolean wakes) {
        eventsOut.buffer().putInt(eventsOut.limit(), length);
        channel.commit(BLOCKS_AT + length, wakes);
    }
}
