package halyard.runtime;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A view of a loop whose links to one other thread share a connection, so that a turn costs one packet for all of them.
 * The connection is a {@link Trunk}, and each link in it a {@link Strand}. Its listeners take plain links too. The
 * loop's duty must be run {@linkplain #around inside} this.
 */
public final class Trunks implements ForwardingLoop {
    /** A link to some address goes through the trunk that is dialled at {@code trunk}, to the listener on a port. */
    public record Way(Address trunk, int port) {}

    record Listener(int maxFrameLength, Function<Link, LinkHandler> acceptor) {}

    private final Loop loop;
    private final Map<Address, Way> ways;
    private final long timeoutNs;
    private final Map<Integer, Listener> listenersByPort = new HashMap<>();
    private final Map<Address, TrunkDialler> diallers = new LinkedHashMap<>();
    private final List<TrunkDialler> busyDiallers = new ArrayList<>();
    private final ArrayDeque<Strand> closed = new ArrayDeque<>();
    private final ArrayDeque<Trunk> unflushed = new ArrayDeque<>();

    /**
     * @param ways an address that is not among them gets a connection of its own
     * @param timeoutNs several times the longest silence of a healthy link
     */
    public Trunks(Loop loop, Map<Address, Way> ways, long timeoutNs) {
        this.loop = loop;
        this.ways = ways;
        this.timeoutNs = timeoutNs;
    }

    @Override
    public Loop loop() {
        return loop;
    }

    @Override
    public Link connect(Address address, int maxFrameLength, LinkHandler handler) {
        Way way = ways.get(address);
        if (way == null) {
            return loop.connect(address, maxFrameLength, handler);
        }
        TrunkDialler dialler = diallers.computeIfAbsent(
                way.trunk, absent -> new TrunkDialler(this, absent, maxFrameLength, timeoutNs));
        if (!busyDiallers.contains(dialler)) {
            busyDiallers.add(dialler);
        }
        loop.wake();
        return dialler.add(new Strand(this, way.port, maxFrameLength, handler));
    }

    @Override
    public void listen(Address address, int maxFrameLength, Function<Link, LinkHandler> acceptor) {
        listenersByPort.put(address.port(), new Listener(maxFrameLength, acceptor));
        loop.listen(
                address,
                maxFrameLength + Trunk.HEADER_LENGTH,
                link -> new Arrival(acceptor.apply(link), maxFrameLength));
    }

    /** The duty to give the loop. */
    public Duty around(Duty duty) {
        return nowNs -> {
            for (int count = closed.size(); count > 0; count--) {
                closed.remove().announceClosed();
            }
            for (int i = busyDiallers.size() - 1; i >= 0; i--) {
                if (!busyDiallers.get(i).work(nowNs)) {
                    busyDiallers.remove(i);
                }
            }
            long deadlineNs = duty.work(nowNs);
            while (!unflushed.isEmpty()) {
                unflushed.remove().finishTurn();
            }
            return busyDiallers.isEmpty() ? deadlineNs : Math.min(deadlineNs, nowNs + timeoutNs / 4);
        };
    }

    @Nullable
    Listener listenerAt(int port) {
        return listenersByPort.get(port);
    }

    void announceLater(Strand strand) {
        closed.add(strand);
        loop.wake();
    }

    void flushLater(Trunk trunk) {
        unflushed.add(trunk);
    }

    /** An accepted connection, which is a plain link unless its first frame opens a strand. */
    private final class Arrival implements LinkHandler {
        private LinkHandler handler;
        private int maxFrameLength;
        private boolean heard;

        Arrival(LinkHandler plain, int maxFrameLength) {
            handler = plain;
            this.maxFrameLength = maxFrameLength;
        }

        @Override
        public void onFrame(Link link, DirectBuffer frame, int length) {
            if (!heard && Trunk.opensStrand(frame)) {
                handler.onClosed(link);
                handler = Trunk.accepted(Trunks.this, link);
                maxFrameLength = Integer.MAX_VALUE;
            }
            heard = true;
            if (length > maxFrameLength) {
                handler.onOversizedFrame(link, length);
                link.close();
            } else {
                handler.onFrame(link, frame, length);
            }
        }

        @Override
        public void onOversizedFrame(Link link, long length) {
            handler.onOversizedFrame(link, length);
        }

        @Override
        public void onClosed(Link link) {
            handler.onClosed(link);
        }
    }
}
