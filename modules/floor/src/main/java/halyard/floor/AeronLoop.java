package halyard.floor;

import halyard.runtime.Address;
import halyard.runtime.Duty;
import halyard.runtime.ForwardingLoop;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import io.aeron.Aeron;
import io.aeron.ExclusivePublication;
import io.aeron.Subscription;
import io.aeron.driver.MediaDriver;
import io.aeron.driver.ThreadingMode;
import io.aeron.logbuffer.FragmentHandler;
import io.aeron.logbuffer.Header;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableDirectByteBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.AgentInvoker;
import org.agrona.concurrent.BusySpinIdleStrategy;
import org.agrona.concurrent.SleepingIdleStrategy;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Carries a stage's links to other nodes over Aeron, with a driver of its own. The driver runs in the stage's turn if
 * HALYARD_AERON is "inline", and on one more thread if it is "thread". Clients still come by TCP.
 */
final class AeronLoop implements ForwardingLoop {
    static final String MODE = Objects.requireNonNullElse(System.getenv("HALYARD_AERON"), "");

    /** Nothing wakes a reader of Aeron, so one that sleeps must look this often. */
    private static final long NAP_NS = 20_000;

    /** No hop merges datagrams, as TCP does with small writes. Without a gap, the relay drowned in them. */
    private static final long SEND_GAP_NS = 25_000;

    private static final int STREAM = 1;
    private static final int MTU = 8192;
    private static final int MAX_MESSAGE = MTU - 64;
    private static final int WINDOW = 1 << 20;

    private final Loop loop;
    private final Address own;
    private final Address siteGateway;
    private final long napNs;
    private final Aeron aeron;
    private final @Nullable AgentInvoker inline;
    private final Subscription input;
    private final List<Stream> outgoing = new ArrayList<>();
    private final Int2ObjectHashMap<Stream> incoming = new Int2ObjectHashMap<>();
    private final FragmentHandler onMessage = this::onMessage;
    private final UnsafeBuffer view = new UnsafeBuffer();
    private @Nullable Function<Link, LinkHandler> acceptor;

    AeronLoop(Loop loop, Address own, Address siteGateway, boolean spins) {
        this.loop = loop;
        this.own = own;
        this.siteGateway = siteGateway;
        napNs = spins ? 0 : NAP_NS;
        long parent = ProcessHandle.current().parent().orElseThrow().pid();
        MediaDriver driver = MediaDriver.launch(new MediaDriver.Context()
                .aeronDirectoryName(
                        folderOf(parent).resolve("port-" + own.port()).toString())
                .threadingMode(MODE.equals("inline") ? ThreadingMode.INVOKER : ThreadingMode.SHARED)
                .sharedIdleStrategy(spins ? BusySpinIdleStrategy.INSTANCE : new SleepingIdleStrategy(NAP_NS))
                .termBufferSparseFile(false)
                .publicationTermBufferLength(4 * WINDOW)
                .mtuLength(MTU)
                .initialWindowLength(WINDOW)
                .socketRcvbufLength(2 * WINDOW)
                .socketSndbufLength(2 * WINDOW));
        inline = driver.sharedAgentInvoker();
        aeron = Aeron.connect(new Aeron.Context()
                .aeronDirectoryName(driver.aeronDirectoryName())
                .useConductorAgentInvoker(true)
                .driverAgentInvoker(inline)
                .preTouchMappedMemory(true));
        input = aeron.addSubscription(channelTo(own), STREAM);
    }

    static Path folderOf(long runPid) {
        return Path.of("/dev/shm/halyard-aeron-" + runPid);
    }

    @Override
    public Loop loop() {
        return loop;
    }

    @Override
    public void listen(Address address, int maxFrameLength, Function<Link, LinkHandler> onAccept) {
        if (address.equals(siteGateway)) {
            loop.listen(address, maxFrameLength, onAccept);
        } else {
            acceptor = onAccept;
        }
    }

    @Override
    public Link connect(Address address, int maxFrameLength, LinkHandler handler) {
        if (own.equals(siteGateway)) {
            acceptor = link -> handler;
        }
        var stream = new Stream(address);
        stream.handler = handler;
        stream.open();
        return stream;
    }

    Duty around(Duty duty) {
        return nowNs -> {
            driveInline();
            aeron.conductorAgentInvoker().invoke();
            int read = input.poll(onMessage, 64);
            long dueNs = duty.work(nowNs);
            boolean sent = false;
            for (int i = 0; i < outgoing.size(); i++) {
                sent |= outgoing.get(i).send(nowNs);
            }
            if (sent) {
                driveInline();
            }
            return Math.min(dueNs, read > 0 || sent ? nowNs : loop.nanoTime() + napNs);
        };
    }

    private void driveInline() {
        if (inline != null) {
            inline.invoke();
        }
    }

    private void onMessage(DirectBuffer buffer, int offset, int length, Header header) {
        Stream from = incoming.get(header.sessionId());
        if (from == null) {
            // On the bare path, only the site's own gateway is ever answered.
            from = new Stream(siteGateway);
            from.handler = Objects.requireNonNull(acceptor).apply(from);
            incoming.put(header.sessionId(), from);
        }
        for (int at = offset; at < offset + length; at += 1 + view.capacity()) {
            view.wrap(buffer, at + 1, buffer.getByte(at));
            if (view.capacity() == Wire.SUBSCRIBE_LENGTH) {
                from.open();
            }
            Objects.requireNonNull(from.handler).onFrame(from, view, view.capacity());
        }
    }

    private static String channelTo(Address address) {
        return "aeron:udp?endpoint=" + address;
    }

    /** Packs a turn's frames into as few messages as hold them, each frame behind a byte with its length. */
    private final class Stream implements Link {
        private final Address target;
        private final ExpandableDirectByteBuffer queued = new ExpandableDirectByteBuffer(WINDOW);
        private final UnsafeBuffer claimed = new UnsafeBuffer();
        private @Nullable ExclusivePublication publication;
        private @Nullable LinkHandler handler;
        private boolean announced;
        private long nextSendNs;
        private int start;
        private int end;

        Stream(Address target) {
            this.target = target;
        }

        void open() {
            publication = aeron.addExclusivePublication(channelTo(target), STREAM);
            outgoing.add(this);
        }

        boolean send(long nowNs) {
            if (!announced && isOpen()) {
                announced = true;
                Objects.requireNonNull(handler).onOpen(this);
            }
            if (start == end || nowNs < nextSendNs) {
                return false;
            }
            nextSendNs = nowNs + SEND_GAP_NS;
            flush();
            return true;
        }

        @Override
        public boolean isOpen() {
            return publication != null && publication.isConnected();
        }

        @Override
        public MutableDirectBuffer claim(int maxLength) {
            queued.checkLimit(end + 1 + maxLength);
            claimed.wrap(queued.addressOffset() + end + 1, maxLength);
            return claimed;
        }

        @Override
        public void commit(int length) {
            queued.putByte(end, (byte) length);
            end += 1 + length;
        }

        @Override
        public void flush() {
            while (start < end) {
                int to = start;
                while (to < end && to + 1 + queued.getByte(to) - start <= MAX_MESSAGE) {
                    to += 1 + queued.getByte(to);
                }
                if (Objects.requireNonNull(publication).offer(queued, start, to - start) < 0) {
                    return;
                }
                start = to;
            }
            start = 0;
            end = 0;
        }

        @Override
        public int backlog() {
            return end - start;
        }

        @Override
        public void close() {
            Objects.requireNonNull(publication).close();
        }
    }
}
