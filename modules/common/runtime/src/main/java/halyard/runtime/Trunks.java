package halyard.runtime;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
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
    /** A link to some address goes through the trunk that is dialled at {@code trunk}, to the listener with a number. */
    public record Way(Address trunk, int listener) {}

    private record Destination(Address address, int maxFrameLength) {}

    record Listener(int maxFrameLength, Function<Link, LinkHandler> acceptor) {}

    private final Loop loop;
    private final Function<Address, @Nullable Way> ways;
    private final long timeoutNs;
    private final long dialGapNs;
    private final Map<Integer, Listener> listeners = new HashMap<>();
    private final Map<Destination, TrunkDialler> diallers = new HashMap<>();
    private final List<TrunkDialler> busyDiallers = new ArrayList<>();
    private final ArrayDeque<Runnable> deferred = new ArrayDeque<>();
    private final ArrayDeque<Trunk> unflushed = new ArrayDeque<>();

    /**
     * @param ways is asked at each connect; an address without one gets a connection of its own
     * @param timeoutNs several times the longest silence of a healthy link
     * @param dialGapNs between unanswered dials
     */
    public Trunks(Loop loop, Function<Address, @Nullable Way> ways, long timeoutNs, long dialGapNs) {
        this.dialGapNs = dialGapNs;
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
        Way way = ways.apply(address);
        if (way == null) {
            return loop.connect(address, maxFrameLength, handler);
        }
        TrunkDialler dialler = diallers.computeIfAbsent(
                new Destination(way.trunk, maxFrameLength),
                absent -> new TrunkDialler(this, way.trunk, maxFrameLength, timeoutNs, dialGapNs));
        if (!busyDiallers.contains(dialler)) {
            busyDiallers.add(dialler);
        }
        loop.wake();
        return dialler.add(new Strand(this, way.listener, maxFrameLength, handler));
    }

    @Override
    public Link connectAlone(Address address, int maxFrameLength, LinkHandler handler) {
        return loop.connect(address, maxFrameLength, handler);
    }

    /** Takes plain links and trunks at the address, and the strands that name the number in any of the trunks. */
    public void listenAs(int number, Address address, int maxFrameLength, Function<Link, LinkHandler> acceptor) {
        listeners.put(number, new Listener(maxFrameLength, acceptor));
        loop.listen(
                address,
                maxFrameLength + Trunk.HEADER_LENGTH,
                link -> new Arrival(acceptor.apply(link), maxFrameLength));
    }

    /** The duty to give the loop. */
    public Duty around(Duty duty) {
        return nowNs -> {
            for (int count = deferred.size(); count > 0; count--) {
                deferred.remove().run();
            }
            for (int i = busyDiallers.size() - 1; i >= 0; i--) {
                if (!busyDiallers.get(i).work(nowNs)) {
                    busyDiallers.remove(i);
                }
            }
            long deadlineNs = duty.work(nowNs);
            flush();
            return busyDiallers.isEmpty() ? deadlineNs : Math.min(deadlineNs, nowNs + timeoutNs / 4);
        };
    }

    /** Hands all that the strands have queued to the network now. */
    public void flush() {
        while (!unflushed.isEmpty()) {
            unflushed.remove().finishTurn();
        }
    }

    @Nullable
    Listener listener(int number) {
        return listeners.get(number);
    }

    /** Runs a step once the frames that have come are delivered. */
    void defer(Runnable step) {
        deferred.add(step);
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
