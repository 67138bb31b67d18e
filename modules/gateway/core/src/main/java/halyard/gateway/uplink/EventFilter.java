package halyard.gateway.uplink;

import halyard.shardprotocol.sbe.FilteredDecoder;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.IntHashSet;

/**
 * The topics that a core wants of one shard, and which of them the live stream covers. Each change has a version,
 * which the replica echoes at the point of the stream from which it holds.
 */
public final class EventFilter {

    private static final class Wish {
        /** The first version that has the topic. */
        final long version;

        int readers;

        Wish(long version) {
            this.version = version;
        }
    }

    private final Int2ObjectHashMap<Wish> wishes = new Int2ObjectHashMap<>();
    private final IntArrayList added = new IntArrayList();
    private final IntHashSet unwanted = new IntHashSet();
    private long sent;
    /** The version with which the present source was asked to follow. */
    private long followed;

    private long covered;

    static long versionEchoedBy(MessageHeaderDecoder header, DirectBuffer filtered) {
        return new FilteredDecoder().wrapAndApplyHeader(filtered, 0, header).version();
    }

    /** Keeps topics until each is {@link #release}d. Returns the first version that has them all. */
    public long add(int[] topics) {
        long version = 1;
        for (int topic : topics) {
            Wish wish = wishes.get(topic);
            if (wish == null) {
                wish = new Wish(sent + 1);
                wishes.put(topic, wish);
                added.addInt(topic);
            }
            wish.readers++;
            unwanted.remove(topic);
            version = Math.max(version, wish.version);
        }
        return version;
    }

    public boolean covers(long version) {
        return version <= covered;
    }

    public void release(int topic) {
        if (--wishes.get(topic).readers == 0) {
            unwanted.add(topic);
        }
    }

    /** The version that a session's attempts must wait for, or 0 if the stream will show them. */
    long awaitedBy(int session) {
        Wish wish = covered == sent && added.isEmpty() ? null : wishes.get(session);
        return wish == null || wish.version <= covered ? 0 : wish.version;
    }

    /** Tells a new source all the topics. Call it just before asking it to follow. */
    void sendAll(LinkRequests source) {
        forgetUnwanted();
        added.clear();
        wishes.forEachInt((topic, wish) -> added.addInt(topic));
        send(source, new IntArrayList());
        followed = sent;
    }

    void sendChanges(LinkRequests source) {
        if (!added.isEmpty() || !unwanted.isEmpty()) {
            send(source, forgetUnwanted());
        }
    }

    /** Whether events behind that echo have all that counts as covered. An earlier source's may not. */
    public boolean accepts(long echoed) {
        return echoed >= followed;
    }

    /** Returns whether the stream covers more from here on. */
    public boolean onEcho(long version) {
        if (!accepts(version) || version <= covered || version > sent) {
            return false;
        }
        covered = version;
        return true;
    }

    private void send(LinkRequests source, IntArrayList removed) {
        source.filter(++sent, added, removed);
        added.clear();
    }

    private IntArrayList forgetUnwanted() {
        var removed = new IntArrayList();
        unwanted.forEachInt(topic -> {
            wishes.remove(topic);
            removed.addInt(topic);
        });
        unwanted.clear();
        return removed;
    }
}
