package halyard.gateway.core;

import halyard.events.EventBlock;
import halyard.events.EventReader;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/** The gateway's side of one shard. It passes what the replicas say to the part that it concerns. */
final class Shard {
    final int index;
    final Replicas replicas;
    final Queries queries;
    final Router router;
    final Streams streams;
    final LatestSequences sequences;

    private final Context context;
    private final EventBlock blocks = new EventBlock();

    Shard(Context context, int index, Int2ObjectHashMap<Session> sessions, FeedUpdate update) {
        this.context = context;
        this.index = index;
        replicas = new Replicas(context, this);
        queries = new Queries(context, index, replicas);
        router = new Router(context, index, replicas, sessions);
        sequences = new LatestSequences(context, index, queries);
        streams = new Streams(context, queries, update, this::onLiveEvent, router::onLateAck);
    }

    /** Returns how long it can wait for its next turn. */
    long work() {
        replicas.work();
        router.work();
        queries.work();
        sequences.work(streams.position());
        long waitNs = streams.work();
        return Math.min(waitNs, queries.waitNs());
    }

    /** A replica's link, phase or epoch may have changed. */
    void onReplicaChanged(ReplicaLink replica) {
        // The stream must start before any attempt is sent, or an attempt could be sequenced unseen.
        if (!streams.isStarted() && replica.isServing()) {
            streams.start(replica.position, replica.historyOffset);
            sequences.start(replica.position);
        }
        replicas.choose();
        router.releaseHeld();
    }

    /** Takes whatever continues the stream, from any replica: the history is the same on all of them. */
    void onEvents(ReplicaLink from, long historyOffset, DirectBuffer buffer, int start, int end) {
        if (historyOffset > streams.offset()) {
            from.drop("it left a gap in the events");
            return;
        }
        int block = (int) Math.min(end, start + (streams.offset() - historyOffset));
        for (; block < end; block += EventBlock.length(buffer, block)) {
            if (!blocks.isIntact(buffer, block, end) || EventBlock.position(buffer, block) != streams.position() + 1) {
                from.drop("its events don't continue those already read");
                return;
            }
            int epoch = EventBlock.epoch(buffer, block);
            if (replicas.onStreamEpoch(epoch)) {
                router.onEpochStart(epoch);
            }
            streams.onLiveBlock(buffer, block);
        }
    }

    void log(String line) {
        context.loop().log("shard " + index + ": " + line);
    }

    private void onLiveEvent(EventReader event, DirectBuffer buffer, int start) {
        router.onEvent(event, buffer, start, streams);
        if (event.endsGroup) {
            sequences.onSequenced(event.action.instrument, event.result.sequence);
        }
    }
}
