package halyard.gateway.uplink;

import halyard.gateway.base.AwakeClock;
import halyard.orders.MalformedDataException;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.Dials;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.shardprotocol.ChannelLink;
import halyard.shardprotocol.ReplicaFrames;
import halyard.shardprotocol.sbe.CreditDecoder;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import halyard.shardprotocol.sbe.OnChannelDecoder;
import halyard.shardprotocol.sbe.Phase;
import halyard.shardprotocol.sbe.PingEncoder;
import halyard.shardprotocol.sbe.RefusalDecoder;
import halyard.shardprotocol.sbe.ReplicaStatusDecoder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Keeps the gateway's one link to a replica up, and hands what comes on it to the workers' channels. */
final class SharedLink implements LinkHandler {
    // The listings of a million instruments come in one frame.
    private static final int MAX_FRAME_LENGTH = 80 << 20;
    private static final long MAX_PING_INTERVAL_NS = 300_000_000;
    private static final long UNKNOWN = PingEncoder.aheadNsNullValue();
    private static final String SILENT = "it is silent";
    private static final String CLOSED = "it closed";

    /** What lasts as long as one connection. */
    private record Open(Link socket, SharedStream stream, CreditPool orders, CreditPool urgent) {}

    private final Uplink uplink;
    private final Loop loop;
    private final AwakeClock clock;
    private final int shard;
    private final Site site;
    /** Drawn at random, so that the replica can tell this gateway's links from others'. */
    private final long dialer;

    private final Dials dials;
    private final LinkRequests requests = new LinkRequests();
    private final List<CarriedChannel> channels = new ArrayList<>();
    private final Int2ObjectHashMap<CarriedChannel> channelsByNumber = new Int2ObjectHashMap<>();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final ReplicaStatusDecoder status = new ReplicaStatusDecoder();
    private final CreditDecoder credit = new CreditDecoder();
    private final UnsafeBuffer inner = new UnsafeBuffer();
    private @Nullable Open open;
    private int generation;
    private int lastNumber;
    private long heardNs;
    /** On the loop's own clock, since a replica counts this gateway's long turns as silence. */
    private long pingedNs;
    /** How far the replica's clock is ahead of this loop's, at least. */
    private long aheadNs = UNKNOWN;

    private Phase phase = Phase.RECOVERING;
    private int epoch;
    private String lastTrouble = "";
    private volatile int backlog;

    SharedLink(Uplink uplink, Loop loop, AwakeClock clock, int shard, Site site) {
        this.uplink = uplink;
        this.loop = loop;
        this.clock = clock;
        this.shard = shard;
        this.site = site;
        dialer = loop.random().nextLong();
        Address address = uplink.venue.route(uplink.site, uplink.venue.replicaAddress(shard, site));
        dials = new Dials(
                () -> loop.connect(address, MAX_FRAME_LENGTH, this), 2 * clock.timeoutNs(), 8 * clock.timeoutNs());
    }

    static long pingIntervalNs(AwakeClock clock) {
        return Math.min(MAX_PING_INTERVAL_NS, clock.timeoutNs() / 3);
    }

    /** As of the last turn. From any thread. */
    int backlog() {
        return backlog;
    }

    void add(CarriedChannel channel) {
        channels.add(channel);
        if (open != null) {
            carry(channel, open);
        }
    }

    void remove(CarriedChannel channel, int number) {
        channels.remove(channel);
        channelsByNumber.remove(number, channel);
    }

    /** Returns the next deadline, apart from the clock's ticks. */
    long work(long nowNs) {
        if (open == null) {
            dials.work(clock.nowNs());
            return Long.MAX_VALUE;
        }
        if (clock.since(heardNs) > 5 * clock.timeoutNs()) {
            drop(SILENT);
            return Long.MAX_VALUE;
        }
        int unsent = open.socket.backlog();
        if (unsent != backlog) {
            backlog = unsent;
        }
        if (nowNs - pingedNs >= pingIntervalNs(clock)) {
            ping();
        }
        return open.stream.work(nowNs);
    }

    @Override
    public void onOpen(Link socket) {
        if (dials.remove(socket)) {
            dials.closeAll();
            heardNs = clock.nowNs();
            requests.use(socket);
            requests.hello(uplink.venue, shard);
            requests.identify(dialer, generation);
            ping(); // By it, the replica can tell whether the first attempt was held up.
            int window = uplink.creditWith(site);
            var opened = new Open(socket, new SharedStream(requests), new CreditPool(window), new CreditPool(window));
            open = opened;
            channels.forEach(channel -> carry(channel, opened));
        }
    }

    @Override
    public void onClosed(Link closed) {
        if (open != null && closed.equals(open.socket)) {
            drop(CLOSED);
        } else if (dials.remove(closed)) {
            dialSoon();
        }
    }

    @Override
    public void onFrame(Link from, DirectBuffer frame, int length) {
        if (open == null || !from.equals(open.socket)) {
            return;
        }
        heardNs = clock.nowNs();
        try {
            switch (check(frame)) {
                case RefusalDecoder.TEMPLATE_ID -> drop(ReplicaFrames.reasonOfRefusal(frame, header));
                case OnChannelDecoder.TEMPLATE_ID -> onChannel(ChannelLink.unwrap(frame, length, inner));
                case ReplicaStatusDecoder.TEMPLATE_ID -> onStatus(frame, length);
                case CreditDecoder.TEMPLATE_ID -> {
                    open.orders.onReleased(
                            credit.wrapAndApplyHeader(frame, 0, header).orders());
                    open.urgent.onReleased(credit.urgent());
                }
                default -> open.stream.onFrame(header, frame, length);
            }
        } catch (MalformedDataException e) {
            drop(String.valueOf(e.getMessage()));
        } catch (RuntimeException failure) {
            loop.survive("drops a link", failure);
            drop("the gateway had an internal error");
        }
    }

    /** Leaves the header on the frame, and returns its template. */
    private int check(DirectBuffer frame) {
        if (!ReplicaFrames.isWellFormed(frame, header)) {
            throw new MalformedDataException("it does not speak the shard protocol");
        }
        return header.templateId();
    }

    private void onChannel(int number) {
        boolean isRefusal = check(inner) == RefusalDecoder.TEMPLATE_ID;
        CarriedChannel channel = channelsByNumber.get(number);
        if (channel != null && !isRefusal) {
            channel.onAnswer(header, inner, loop.recentNanoTime());
        } else if (channel != null && channel.cutOff()) {
            loop.log("shard " + shard + ": the replica in " + site + " refused a worker's query: "
                    + ReplicaFrames.reasonOfRefusal(inner, header));
        }
    }

    private void onStatus(DirectBuffer frame, int length) {
        status.wrapAndApplyHeader(frame, 0, header);
        long readNs = loop.nanoTime();
        boolean isFirst = aheadNs == UNKNOWN;
        aheadNs = status.clockNs() - readNs;
        if (isFirst) {
            ping(); // Ahead of any attempt, whose deadline it makes true.
        }
        boolean hasChanged = status.phase() != phase || status.epoch() != epoch;
        phase = status.phase();
        epoch = status.epoch();
        lastTrouble = isAbsence(lastTrouble) ? "" : lastTrouble;
        for (int i = 0; i < channels.size(); i++) {
            channels.get(i).tellStatus(frame, length, readNs, hasChanged);
        }
    }

    private void carry(CarriedChannel channel, Open on) {
        channelsByNumber.put(++lastNumber, channel);
        channel.open(on.socket, lastNumber, on.stream, on.orders, on.urgent);
    }

    private void ping() {
        pingedNs = clock.turnNs();
        requests.ping(loop.nanoTime(), aheadNs);
    }

    /** Gives the link up, and every channel in it. Another is tried soon. */
    private void drop(String trouble) {
        boolean stillAway = !lastTrouble.isEmpty() && isAbsence(trouble);
        if (!trouble.equals(lastTrouble) && !stillAway) {
            lastTrouble = trouble;
            loop.log("shard " + shard + ": dropped the link to the replica in " + site + ": " + trouble);
        }
        if (open != null) {
            open.socket.close();
        }
        open = null;
        requests.use(null);
        channels.forEach(CarriedChannel::onLinkLost);
        channels.clear();
        channelsByNumber.clear();
        generation++;
        aheadNs = UNKNOWN;
        backlog = 0;
        dialSoon();
    }

    private void dialSoon() {
        dials.dialNextAt(clock.nowNs() + clock.timeoutNs() / 2);
    }

    /** While a site is away, each new dial fails in one of these ways. Only the first is worth a line. */
    private static boolean isAbsence(String trouble) {
        return trouble.equals(SILENT) || trouble.equals(CLOSED);
    }
}
