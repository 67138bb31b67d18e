package halyard.gateway.uplink;

import halyard.orders.Action;
import halyard.runtime.Link;
import halyard.shardprotocol.sbe.FilterEncoder;
import halyard.shardprotocol.sbe.FollowEncoder;
import halyard.shardprotocol.sbe.GatewayLinkEncoder;
import halyard.shardprotocol.sbe.HelloEncoder;
import halyard.shardprotocol.sbe.MessageHeaderEncoder;
import halyard.shardprotocol.sbe.PingEncoder;
import halyard.shardprotocol.sbe.RestEncoder;
import halyard.shardprotocol.sbe.UnfollowEncoder;
import halyard.venue.Venue;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Encodes the requests that run a link and its events. Without a link, they are dropped. */
class LinkRequests {
    static final int ROOM = 64 + Action.MAX_ENCODED_LENGTH;
    private static final int MAX_TOPICS_IN_A_MESSAGE = 16_384;

    final MessageHeaderEncoder header = new MessageHeaderEncoder();

    @Nullable
    Link link;

    private final PingEncoder ping = new PingEncoder();

    void use(@Nullable Link open) {
        link = open;
    }

    boolean isOpen() {
        return link != null;
    }

    void hello(Venue venue, int shard) {
        commit(new HelloEncoder()
                .wrapAndApplyHeader(claim(ROOM), 0, header)
                .venueId(venue.id())
                .shardCount(venue.shardCount())
                .shard(shard)
                .limit());
    }

    void identify(long dialer, int generation) {
        commit(new GatewayLinkEncoder()
                .wrapAndApplyHeader(claim(ROOM), 0, header)
                .dialer(dialer)
                .generation(generation)
                .limit());
    }

    void ping(long sentNs, long aheadNs) {
        commit(ping.wrapAndApplyHeader(claim(ROOM), 0, header)
                .sentNs(sentNs)
                .aheadNs(aheadNs)
                .limit());
    }

    void rest() {
        commit(new RestEncoder().wrapAndApplyHeader(claim(ROOM), 0, header).limit());
    }

    void filter(long version, IntArrayList added, IntArrayList removed) {
        int nextAdded = 0;
        int nextRemoved = 0;
        int left = added.size() + removed.size();
        do {
            int count = Math.min(left, MAX_TOPICS_IN_A_MESSAGE);
            int addedCount = Math.min(count, added.size() - nextAdded);
            left -= count;
            var message = new FilterEncoder()
                    .wrapAndApplyHeader(claim(ROOM + count * Integer.BYTES), 0, header)
                    .version(left == 0 ? version : 0);
            var adds = message.addedCount(addedCount);
            for (int i = 0; i < addedCount; i++) {
                adds.next().topic(added.getInt(nextAdded++));
            }
            var removals = message.removedCount(count - addedCount);
            for (int i = addedCount; i < count; i++) {
                removals.next().topic(removed.getInt(nextRemoved++));
            }
            commit(message.limit());
        } while (left > 0);
    }

    void follow(long historyOffset, long knownDefinitions) {
        commit(new FollowEncoder()
                .wrapAndApplyHeader(claim(ROOM), 0, header)
                .historyOffset(historyOffset)
                .knownDefinitions(knownDefinitions)
                .limit());
    }

    void unfollow() {
        commit(new UnfollowEncoder().wrapAndApplyHeader(claim(ROOM), 0, header).limit());
    }

    void pass(DirectBuffer frame, int length) {
        claim(length).putBytes(0, frame, 0, length);
        commit(length);
    }

    MutableDirectBuffer claim(int length) {
        return link == null ? new ExpandableArrayBuffer(length) : link.claim(length);
    }

    void commit(int length) {
        if (link != null) {
            link.commit(length);
        }
    }
}
