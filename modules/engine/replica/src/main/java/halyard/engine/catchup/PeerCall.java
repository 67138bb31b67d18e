package halyard.engine.catchup;

import halyard.engine.matcher.MatcherParts;
import halyard.events.EventBlock;
import halyard.orders.Site;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.shardprotocol.ReplicaFrames;
import halyard.shardprotocol.sbe.HelloEncoder;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import halyard.shardprotocol.sbe.MessageHeaderEncoder;
import halyard.shardprotocol.sbe.Phase;
import halyard.shardprotocol.sbe.PingEncoder;
import halyard.shardprotocol.sbe.QueryFailedDecoder;
import halyard.shardprotocol.sbe.ReplicaStatusDecoder;
import halyard.shardprotocol.sbe.RestEncoder;
import halyard.venue.Venue;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** A link on which this replica asks a peer for stored data. It ends when the peer stops being useful. */
abstract class PeerCall implements LinkHandler {
    private static final int MAX_FRAME = 1 << 20;
    private static final int ROOM_FOR_REQUEST = 64;
    private static final long PING_INTERVAL_NS = 500_000_000;

    /** While replication's link shows the peer to be there, a silence is only this connection's bad luck. */
    private static final long MAX_EXCUSED_NS = 5_000_000_000L;

    private static final long MAX_IDLE_NS = 30_000_000_000L;

    final MatcherParts parts;
    final Site peer;
    final MessageHeaderEncoder header = new MessageHeaderEncoder();
    final MessageHeaderDecoder headerIn = new MessageHeaderDecoder();

    private final EventBlock checker = new EventBlock();
    private final long maxSilenceNs;
    private @Nullable Link link;
    private boolean ended;
    private long beganNs;
    private long heardNs;
    private long frameNs;
    private long excusedNs;
    private boolean isAskingOfPeer;
    private long usefulNs;
    private long pingNs;

    PeerCall(MatcherParts parts, Site peer) {
        this.parts = parts;
        this.peer = peer;
        maxSilenceNs = parts.timeouts().deadLinkNs();
    }

    static Site otherPeer(MatcherParts parts, Site peer) {
        return Site.at(Site.COUNT - parts.site().ordinal() - peer.ordinal());
    }

    /** Sends requests, and does whatever else is due. The link is open. */
    abstract void proceed(long nowNs);

    abstract void onMessage(int templateId, DirectBuffer frame);

    /** Whether nothing of it is left, on the network or on a worker. */
    boolean isOver() {
        return ended;
    }

    final void work(long nowNs) {
        if (link == null) {
            Venue venue = parts.venue();
            link = parts.loop()
                    .connect(venue.route(parts.site(), venue.replicaAddress(parts.shard(), peer)), MAX_FRAME, this);
            beganNs = nowNs;
            heardNs = nowNs;
            usefulNs = nowNs;
        }
        noticeBytes(link.lastByteNs());
        if (nowNs - Math.max(heardNs, excusedNs) > maxSilenceNs) {
            endUnlessPeerIsThere(nowNs);
        } else if (nowNs - usefulNs > MAX_IDLE_NS) {
            onIdle();
        } else if (link.isOpen() && !ended) {
            if (nowNs >= pingNs) {
                pingNs = nowNs + PING_INTERVAL_NS;
                send(new PingEncoder()
                        .wrapAndApplyHeader(claim(), 0, header)
                        .sentNs(nowNs)
                        .aheadNs(PingEncoder.aheadNsNullValue())
                        .limit());
                // One status for each ping. More would pile up behind a slow copy, and then look like a stall.
                send(new RestEncoder().wrapAndApplyHeader(claim(), 0, header).limit());
            }
            proceed(nowNs);
        }
    }

    /** Statuses are short and frequent, so bytes that have long ended no frame are of what was asked for. */
    private void noticeBytes(long cameNs) {
        heardNs = Math.max(heardNs, cameNs);
        if (frameNs > 0 && cameNs - frameNs > parts.timeouts().takeoverNs()) {
            usefulNs = Math.max(usefulNs, cameNs);
        }
    }

    private void endUnlessPeerIsThere(long nowNs) {
        if (nowNs - heardNs > Math.max(maxSilenceNs, MAX_EXCUSED_NS)) {
            end();
        } else if (!isAskingOfPeer) {
            isAskingOfPeer = true;
            parts.sequencer().askWhetherLinked(peer, nowNs - heardNs, isLinked -> {
                isAskingOfPeer = false;
                if (isLinked) {
                    excusedNs = nowNs;
                } else {
                    end();
                }
            });
        }
    }

    /** Ends a call to a peer that is there, but has long sent nothing that was asked for. */
    void onIdle() {
        end();
    }

    /** The peer can't read what was asked for, or not yet. */
    void onReadFailed() {
        end();
    }

    /** Says that the wait is not the peer's fault. */
    final void excuseWait(long nowNs) {
        usefulNs = nowNs;
    }

    /** Whether the peer has long sent nothing that was asked for. Another call would begin again, so an old one gets longer. */
    final boolean isStalled(long nowNs) {
        return link != null && nowNs - usefulNs > 2 * maxSilenceNs + (usefulNs - beganNs) / 4;
    }

    final MutableDirectBuffer claim() {
        return Objects.requireNonNull(link).claim(ROOM_FOR_REQUEST);
    }

    final void send(int length) {
        Objects.requireNonNull(link).commit(length);
    }

    final void end() {
        if (!ended && link != null) {
            link.close();
        }
        ended = true;
    }

    /** Whether the rest of a frame is whole, undamaged blocks. */
    final boolean holdsIntactBlocks(DirectBuffer frame, int from) {
        return from < frame.capacity() && checker.areIntact(frame, from, frame.capacity());
    }

    @Override
    public final void onOpen(Link opened) {
        send(new HelloEncoder()
                .wrapAndApplyHeader(claim(), 0, header)
                .venueId(parts.venue().id())
                .shardCount(parts.venue().shardCount())
                .shard(parts.shard())
                .limit());
    }

    @Override
    public final void onFrame(Link from, DirectBuffer frame, int length) {
        heardNs = parts.loop().nanoTime();
        frameNs = heardNs;
        if (!ReplicaFrames.isWellFormed(frame, headerIn)) {
            parts.loop().log("drops its call to " + peer + ", which sent a malformed frame");
            end();
            return;
        }
        int templateId = headerIn.templateId();
        if (templateId == QueryFailedDecoder.TEMPLATE_ID) {
            onReadFailed();
        } else if (templateId != ReplicaStatusDecoder.TEMPLATE_ID) {
            usefulNs = heardNs;
            onMessage(templateId, frame);
        } else {
            var status = new ReplicaStatusDecoder().wrapAndApplyHeader(frame, 0, headerIn);
            boolean isFormerTenant =
                    status.tenancy() < parts.tenancies().latest().get(peer.ordinal());
            if (isFormerTenant || status.phase() == Phase.STUCK || !isServedBy(status)) {
                end();
            }
        }
    }

    /** Whether a peer in this state can still give what is wanted. */
    boolean isServedBy(ReplicaStatusDecoder status) {
        return status.phase() != Phase.DIVERGED;
    }

    @Override
    public final void onClosed(Link closed) {
        ended = true;
    }
}
