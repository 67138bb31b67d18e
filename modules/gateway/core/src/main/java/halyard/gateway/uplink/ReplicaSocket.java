package halyard.gateway.uplink;

import halyard.gateway.base.AwakeClock;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.Dials;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.shardprotocol.ReplicaFrames;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import halyard.shardprotocol.sbe.PingEncoder;
import halyard.shardprotocol.sbe.RefusalDecoder;
import halyard.venue.Venue;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Keeps a core's connection to one replica up: it dials, pings, and passes on only frames that are safe to decode. */
final class ReplicaSocket implements LinkHandler {
    interface Reader {
        void onOpen(Link link);

        /** The header is on the frame. */
        void onFrame(MessageHeaderDecoder header, DirectBuffer frame);

        void onLost();
    }

    // The listings of a million instruments come in one frame.
    private static final int MAX_FRAME_LENGTH = 80 << 20;
    private static final long MAX_PING_INTERVAL_NS = 300_000_000;
    /** A replica wants two a second. */
    private static final long RESTING_PING_INTERVAL_NS = 400_000_000;

    private static final long UNKNOWN = PingEncoder.aheadNsNullValue();
    private static final String SILENT = "it is silent";
    private static final String CLOSED = "it closed";

    final long pingIntervalNs;

    private final CoreLinks core;
    private final Loop loop;
    private final AwakeClock clock;
    private final long pingPhaseNs;
    private final int shard;
    private final Site site;
    private final Dials dials;
    private final LinkRequests requests = new LinkRequests();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();

    private @Nullable Reader reader;
    private @Nullable Link link;
    private long heardNs;
    private long noticedNs;
    private long backlogCameNs;
    /** On the loop's own clock, since a replica counts this gateway's long turns as silence. */
    private long nextPingNs;
    /** How far the replica's clock is ahead of this loop's, at least. */
    private long aheadNs = UNKNOWN;

    private boolean rests;
    private String lastTrouble = "";

    ReplicaSocket(CoreLinks core, int shard, Site site) {
        this.core = core;
        this.shard = shard;
        this.site = site;
        loop = core.context.loop();
        clock = core.context.clock();
        pingIntervalNs = Math.min(MAX_PING_INTERVAL_NS, clock.timeoutNs() / 3);
        pingPhaseNs = Math.floorMod(core.dialer, RESTING_PING_INTERVAL_NS);
        Venue venue = core.uplink.venue;
        Address address = venue.route(core.uplink.site, venue.replicaAddress(shard, site));
        dials = new Dials(
                () -> core.connect(address, MAX_FRAME_LENGTH, this), 2 * clock.timeoutNs(), 8 * clock.timeoutNs());
    }

    void deliverTo(Reader own) {
        reader = own;
    }

    /** When its last frame, or part of a slow one, came, on the {@link AwakeClock}. */
    long heardNs() {
        return heardNs;
    }

    /** When bytes last came that its frames had to wait for. */
    long backlogCameNs() {
        return backlogCameNs;
    }

    /** Whether it gets a status only for each of its rare pings, or for a change. */
    boolean rests() {
        return rests;
    }

    void setRests(boolean wanted) {
        if (wanted != rests && link != null && aheadNs != UNKNOWN) {
            rests = wanted;
            ping();
        }
    }

    /** Another core hears its replica. */
    void takeAsHeard() {
        heardNs = clock.nowNs();
    }

    /** Returns how long it can wait, apart from the clock's ticks. */
    long work() {
        if (link == null) {
            dials.work(clock.nowNs());
            return clock.tickNs();
        }
        noticeBytes(link.lastByteNs());
        if (clock.since(heardNs) > 5 * clock.timeoutNs() + (rests ? RESTING_PING_INTERVAL_NS : 0)) {
            drop(SILENT);
        } else if (clock.turnNs() >= nextPingNs) {
            ping();
        }
        return Math.max(0, nextPingNs - clock.turnNs());
    }

    /** On a slow network one frame can take many timeouts. Whatever was given up for that would only be sent again. */
    private void noticeBytes(long cameNs) {
        if (cameNs > noticedNs && clock.since(heardNs) > clock.timeoutNs() / 2) {
            heardNs = clock.nowNs();
            backlogCameNs = heardNs;
        }
        noticedNs = cameNs;
    }

    /** A status has shown the replica's clock. */
    void onStatus(long replicaNs, long readNs) {
        boolean isFirst = aheadNs == UNKNOWN;
        aheadNs = replicaNs - readNs;
        if (isFirst) {
            ping(); // Ahead of any attempt, whose deadline it makes true.
        }
        lastTrouble = isAbsence(lastTrouble) ? "" : lastTrouble;
    }

    /** Gives the connection up. Another is tried soon. */
    void drop(String trouble) {
        // Every core sees a site go. While it is away, each new dial fails too.
        boolean isKnown = isAbsence(trouble) && (!lastTrouble.isEmpty() || !core.context.isFirst());
        if (!trouble.equals(lastTrouble) && !isKnown) {
            lastTrouble = trouble;
            loop.log("shard " + shard + ": dropped the link to the replica in " + site + ": " + trouble);
        }
        close();
        dialSoon();
        reader().onLost();
    }

    /** Its reader hears nothing of this. */
    void close() {
        dials.closeAll();
        if (link != null) {
            link.close();
        }
        link = null;
        rests = false;
        requests.use(null);
        aheadNs = UNKNOWN;
    }

    @Override
    public void onOpen(Link opened) {
        if (dials.remove(opened)) {
            dials.closeAll();
            link = opened;
            heardNs = clock.nowNs();
            requests.use(opened);
            requests.hello(core.uplink.venue, shard);
            requests.identify(core.dialer, core.nextGeneration());
            ping(); // By it, the replica can tell whether the first attempt was held up.
            reader().onOpen(opened);
        }
    }

    @Override
    public void onClosed(Link closed) {
        if (closed.equals(link)) {
            try {
                drop(CLOSED);
            } catch (RuntimeException failure) {
                core.onFailure.accept(failure);
            }
        } else if (dials.remove(closed)) {
            dialSoon();
        }
    }

    @Override
    public void onFrame(Link from, DirectBuffer frame, int length) {
        if (!from.equals(link)) {
            return;
        }
        heardNs = clock.nowNs();
        try {
            if (!ReplicaFrames.isWellFormed(frame, header)) {
                drop("it does not speak the shard protocol");
            } else if (header.templateId() == RefusalDecoder.TEMPLATE_ID) {
                drop(ReplicaFrames.reasonOfRefusal(frame, header));
            } else {
                reader().onFrame(header, frame);
            }
        } catch (RuntimeException failure) {
            core.onFailure.accept(failure);
        }
    }

    /** All of a core's links ping in the same turn, so those in one socket share a packet. Other cores' do at other times. */
    private void ping() {
        long intervalNs = rests ? RESTING_PING_INTERVAL_NS : pingIntervalNs;
        nextPingNs = ((clock.turnNs() + pingPhaseNs) / intervalNs + 1) * intervalNs - pingPhaseNs;
        requests.ping(loop.nanoTime(), aheadNs);
        if (rests) {
            requests.rest();
        }
    }

    private void dialSoon() {
        dials.dialNextAt(clock.nowNs() + clock.timeoutNs() / 2);
    }

    private Reader reader() {
        return Objects.requireNonNull(reader);
    }

    private static boolean isAbsence(String trouble) {
        return trouble.equals(SILENT) || trouble.equals(CLOSED);
    }
}
