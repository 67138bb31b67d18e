package halyard.replication;

import halyard.journal.Journal;
import halyard.orders.MalformedDataException;
import halyard.orders.Site;
import halyard.replication.sbe.MessageHeaderDecoder;
import halyard.replication.sbe.MessageHeaderEncoder;
import halyard.replication.sbe.PeerHelloDecoder;
import halyard.replication.sbe.PeerHelloEncoder;
import halyard.runtime.Address;
import halyard.runtime.Dials;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.venue.Venue;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Keeps one link to each peer. The earlier site dials, and a link that falls silent is replaced. */
final class PeerLinks {
    /** Hears the links' traffic. */
    interface Listener {
        void onFrame(Peer peer, DirectBuffer frame);

        /** Something came by a lane. It shows that the peer is there, while a full network holds its statuses up. */
        void onParcel(Peer peer, long nowNs);

        /** The link itself brings bytes, and no status. */
        void onBacklog(Peer peer, long nowNs);

        /** Its {@link Sentry} has spoken for it. */
        void onHeldUp(Peer peer, long nowNs);

        /** The link has opened, closed or been replaced, so nothing said on the last one holds. */
        void onLinkChanged(Peer peer);
    }

    /** Acks wait for what a peer sends, and taking it is cheap. So it must never queue, however long the turns are. */
    private static final int READ_PER_TURN = 1 << 20;

    private final Venue venue;
    private final Site site;
    private final boolean isFar;
    private final int shard;
    private final Tenancies tenancies;
    private final Loop loop;
    private final Timeouts timeouts;
    private final Parcels parcels;
    private final Journal journal;
    private final Listener listener;
    private final Line[] lines;

    PeerLinks(Venue venue, Standing self, int shard, Loop loop, Peer[] peers, Parcels parcels, Listener listener) {
        this.venue = venue;
        this.shard = shard;
        this.loop = loop;
        this.listener = listener;
        site = self.site;
        isFar = self.isFar;
        tenancies = self.tenancies;
        timeouts = new Timeouts(venue.tuning().takeoverTimeoutNs());
        this.parcels = parcels;
        journal = self.journal;
        lines = new Line[] {new Line(peers[0]), new Line(peers[1])};
    }

    /** Takes over a link whose first frame is a PeerHello. Throws if it comes from another venue or layout. */
    LinkHandler accept(Link link, DirectBuffer frame) {
        var hello = new PeerHelloDecoder().wrapAndApplyHeader(frame, 0, new MessageHeaderDecoder());
        boolean ours = hello.venueId() == venue.id() && hello.shardCount() == venue.shardCount();
        for (Line line : lines) {
            if (ours && hello.shard() == shard && hello.site() == line.peer.site.ordinal()) {
                if (tenancies.isFormer(line.peer.site, hello.tenancy())) {
                    throw new MalformedDataException("a former tenant of " + line.peer.site + "'s seat called");
                }
                return line.accept(link, hello.lane(), hello.linkNonce());
            }
        }
        throw new MalformedDataException("a replica of another venue, shard layout or shard called");
    }

    List<SentryLink> sentryLinks() {
        return List.of(lines[0].ownSentry, lines[1].ownSentry);
    }

    void work(long nowNs) {
        for (Line line : lines) {
            line.work(nowNs);
        }
    }

    void excuse(long pauseNs) {
        for (Line line : lines) {
            line.activeNs += pauseNs;
            line.order.excuse(pauseNs);
        }
    }

    void dropFormerTenants() {
        for (Line line : lines) {
            if (line.peer.heard && tenancies.isFormer(line.peer.site, line.peer.said.tenancy())) {
                loop.log("drops the link to " + line.peer.site + ": it is now a former tenant of that seat");
                line.replace(null, 0);
            }
        }
    }

    void closeAll() {
        for (Line line : lines) {
            line.replace(null, 0);
        }
    }

    /** All connections to one peer. */
    private final class Line {
        final Peer peer;
        private final Dials dials = new Dials(
                () -> loop.connect(address(), maxFrameLength(), new Connection(LaneOrder.LINK, null)),
                timeouts.redialNs(),
                timeouts.deadLinkNs());

        final SentryLink ownSentry;
        LaneOrder order;
        long activeNs = -Timeouts.FOREVER_NS;
        private final List<Connection> connections = new ArrayList<>();
        private @Nullable Link theirSentry;
        private long nonce;
        private long nextLaneUseNs;

        Line(Peer peer) {
            this.peer = peer;
            ownSentry = new SentryLink(address(), timeouts);
            order = newOrder();
        }

        LinkHandler accept(Link link, int lane, long linkNonce) {
            if (lane == LaneOrder.LINK) {
                replace(link, linkNonce);
                peer.transit.onLinked(0, activeNs);
            } else if (lane == SentryLink.LANE && peer.link != null && linkNonce == nonce) {
                replaceTheirSentry(link);
                return new TheirSentry();
            } else if (peer.link == null || linkNonce != nonce || !peer.lanes.add(lane, link)) {
                throw new MalformedDataException("it is a lane of a link that has ended");
            }
            var connection = new Connection(lane, peer.lanes);
            connection.watch(link);
            return connection;
        }

        void work(long nowNs) {
            order.work();
            for (int i = 0; i < connections.size(); i++) {
                connections.get(i).noticeBytes(nowNs);
            }
            if (peer.heard && !ownSentry.isWanted()) {
                long linkNonce = nonce;
                int tenancy = tenancies.own();
                ownSentry.follow(link -> sayHello(link, SentryLink.LANE, linkNonce, tenancy));
            }
            peer.parcelsArrived = order.parcelsArrived();
            peer.parcelsTaken = order.parcelsTaken();
            long delayNs = peer.transit.delayNs(timeouts);
            peer.lanes.onDelivery(peer.transit.lanesDeliveredNs());
            peer.lanes.watch(peer.said.parcelsArrived(), parcels, timeouts.takeoverNs() + delayNs, nowNs);
            long deadNs = timeouts.deadLinkNs(delayNs);
            if (isWorthDialling(nowNs)) {
                dials.work(nowNs);
            } else {
                dials.closeAll();
            }
            if (peer.link == null) {
                return;
            }
            if (nowNs - activeNs > deadNs || lanesStalledNs(nowNs) > 2 * deadNs) {
                if (peer.heard) {
                    loop.log("drops the link to " + peer.site + ": "
                            + (nowNs - activeNs > deadNs ? "it is silent" : "a lane has stalled"));
                }
                replace(null, 0);
            } else if (nowNs >= nextLaneUseNs) {
                nextLaneUseNs = nowNs + timeouts.settleNs();
                peer.lanes.keepInUse(parcels);
            }
        }

        /** A link that has brought nothing yet may be long, or its dial may only have waited out a cut. Another dial tells which. */
        private boolean isWorthDialling(long nowNs) {
            return site.compareTo(peer.site) < 0
                    && (peer.link == null || (!peer.heard && nowNs - activeNs > timeouts.deadLinkNs()));
        }

        /** How long the lanes have brought nothing, one way or the other, though a parcel was due. */
        private long lanesStalledNs(long nowNs) {
            return Math.max(Math.min(order.stalledNs(nowNs), nowNs - peer.parcelNs), peer.lanes.stalledNs(nowNs));
        }

        void replace(@Nullable Link link, long linkNonce) {
            if (peer.link != null) {
                peer.link.close();
            }
            dials.closeAll();
            ownSentry.follow(null);
            replaceTheirSentry(null);
            connections.clear();
            peer.lanes.close();
            peer.lanes = new Lanes();
            peer.link = link;
            if (link != null) {
                link.setReadPerTurn(READ_PER_TURN);
            }
            order = newOrder();
            nonce = linkNonce;
            activeNs = loop.nanoTime();
            dials.dialNextAt(activeNs + timeouts.redialNs());
            nextLaneUseNs = activeNs + timeouts.settleNs();
            listener.onLinkChanged(peer);
        }

        private void replaceTheirSentry(@Nullable Link link) {
            if (theirSentry != null) {
                theirSentry.close();
            }
            theirSentry = link;
        }

        private Address address() {
            return venue.route(site, venue.replicaAddress(shard, peer.site));
        }

        private LaneOrder newOrder() {
            Lanes bundle = peer.lanes;
            return new LaneOrder(
                    parcels,
                    () -> journal.appendLimit() - journal.end(),
                    step -> runIfCurrent(bundle, step),
                    frame -> listener.onFrame(peer, frame));
        }

        private void runIfCurrent(Lanes bundle, Runnable step) {
            try {
                if (bundle == peer.lanes) {
                    step.run();
                }
            } catch (MalformedDataException e) {
                drop(e);
            }
        }

        private void drop(MalformedDataException why) {
            loop.log("drops the link to " + peer.site + ": " + why.getMessage());
            replace(null, 0);
        }

        private int maxFrameLength() {
            return Math.max(parcels.maxLength(), Errands.MAX_FRAME_LENGTH);
        }

        private void onDialled(Link link, long dialledNs) {
            dials.remove(link);
            replace(link, loop.random().nextLong());
            peer.transit.onLinked(activeNs - dialledNs, activeNs);
            int lanes = isFar || peer.isFar ? Lanes.COUNT : Lanes.COUNT_WHEN_NEAR;
            for (int lane = 1; lane <= lanes; lane++) {
                peer.lanes.add(lane, loop.connectAlone(address(), maxFrameLength(), new Connection(lane, peer.lanes)));
            }
        }

        /** Safe from any thread. */
        private void sayHello(Link link, int lane, long linkNonce, int tenancy) {
            int length = MessageHeaderEncoder.ENCODED_LENGTH + PeerHelloEncoder.BLOCK_LENGTH;
            new PeerHelloEncoder()
                    .wrapAndApplyHeader(link.claim(length), 0, new MessageHeaderEncoder())
                    .venueId(venue.id())
                    .shardCount(venue.shardCount())
                    .shard(shard)
                    .site((short) site.ordinal())
                    .lane((short) lane)
                    .linkNonce(linkNonce)
                    .tenancy(tenancy);
            link.commit(length);
        }

        /** The link doesn't depend on it, and counts as silent whatever it says. */
        private final class TheirSentry implements LinkHandler {
            @Override
            public void onFrame(Link link, DirectBuffer frame, int length) {
                if (link.equals(theirSentry) && SentryLink.saysHeldUp(frame)) {
                    listener.onHeldUp(peer, loop.nanoTime());
                }
            }

            @Override
            public void onClosed(Link link) {}
        }

        /** The link or one of its lanes. If any of them ends, all do. */
        private final class Connection implements LinkHandler {
            private final int lane;
            /** Tells whether it belongs to the present link. A dial has none until it opens. */
            private @Nullable Lanes bundle;

            private final long madeNs = loop.nanoTime();
            private @Nullable Link watched;

            /** When it last brought a frame that speaks for itself, which batches don't. */
            private long spokeNs;

            private long noticedNs;

            Connection(int lane, @Nullable Lanes bundle) {
                this.lane = lane;
                this.bundle = bundle;
            }

            void watch(Link opened) {
                watched = opened;
                spokeNs = loop.nanoTime();
                connections.add(this);
            }

            /** On a slow network one frame can take many timeouts, and so can those of other shards ahead of it. */
            void noticeBytes(long nowNs) {
                long cameNs = Objects.requireNonNull(watched).lastByteNs();
                if (cameNs > Math.max(noticedNs, spokeNs + timeouts.overdueNs())) {
                    noticedNs = cameNs;
                    activeNs = nowNs;
                    if (lane == LaneOrder.LINK) {
                        listener.onBacklog(peer, nowNs);
                    } else {
                        listener.onParcel(peer, nowNs);
                    }
                }
            }

            @Override
            public void onOpen(Link link) {
                if (lane == LaneOrder.LINK) {
                    onDialled(link, madeNs);
                    bundle = peer.lanes;
                }
                watch(link);
                sayHello(link, lane, nonce, tenancies.own());
            }

            @Override
            public void onFrame(Link link, DirectBuffer frame, int length) {
                if (bundle != peer.lanes) {
                    return;
                }
                long nowNs = loop.nanoTime();
                spokeNs = lane == LaneOrder.LINK && Intake.isEntries(frame) ? spokeNs : nowNs;
                try {
                    if (order.onFrame(lane, frame, nowNs) && bundle == peer.lanes) {
                        activeNs = nowNs;
                        if (lane != LaneOrder.LINK) {
                            listener.onParcel(peer, nowNs);
                        }
                    }
                } catch (MalformedDataException e) {
                    drop(e);
                }
            }

            @Override
            public void onOversizedFrame(Link link, long length) {
                loop.log("drops the link to " + peer.site + ": a frame of " + length + " bytes is too long");
            }

            @Override
            public void onClosed(Link link) {
                if (bundle == peer.lanes) {
                    replace(null, 0);
                } else {
                    dials.remove(link);
                }
            }
        }
    }
}
