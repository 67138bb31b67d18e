package halyard.load;

import halyard.clientprotocol.sbe.Bool;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import halyard.clientprotocol.sbe.OpenOrdersDecoder;
import halyard.clientprotocol.sbe.SnapshotPartDecoder;
import halyard.orders.Sharding;
import halyard.runtime.Address;
import halyard.venue.Firm;
import halyard.venue.GatewayNode;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** One firm's readers of feeds and snapshots at one gateway on loopback. Each has a blocking socket, and its own pace. */
public final class PlainReaders implements AutoCloseable {
    private static final int READ_BYTES = 64 << 10;
    private static final long PING_NS = 500_000_000;
    private static final int ANSWER_LIMIT_MS = 3000;

    private interface Request {
        int write(PlainFrames frames, MutableDirectBuffer frame);
    }

    private final Address address;
    private final Firm firm;
    private final String key;
    private final int shards;
    private final List<Thread> threads = new ArrayList<>();
    private final AtomicLong bytesRead = new AtomicLong();
    private final AtomicInteger dropped = new AtomicInteger();
    private volatile boolean closed;

    public PlainReaders(LoadSettings settings, Firm firm, GatewayNode gateway) {
        this.firm = firm;
        address = gateway.address();
        key = settings.keys.apply(firm);
        shards = settings.venue.shardCount();
    }

    /** Starts readers of the whole feed from its start, at full speed. */
    public void replay(int count) {
        start(count, (frames, frame) -> frames.wholeFeedFromTheStart(frame, shards), Double.POSITIVE_INFINITY);
    }

    public void readSnapshots(int count, int instrument, double bytesPerSecond) {
        start(count, (frames, frame) -> frames.snapshot(frame, instrument), bytesPerSecond);
    }

    /** How long a new connection waits for a whole snapshot, or infinity if it gets none in 3 s. */
    public double timeSnapshotMs(int instrument) {
        return timeMs((frames, frame) -> frames.snapshot(frame, instrument), frame -> {
            var header = new MessageHeaderDecoder().wrap(frame, 0);
            if (header.templateId() != SnapshotPartDecoder.TEMPLATE_ID) {
                return false;
            }
            var part = new SnapshotPartDecoder().wrapAndApplyHeader(frame, 0, header);
            return part.last() == Bool.YES && part.shard() == Sharding.shardOf(instrument, shards);
        });
    }

    /** The same for a list of open orders. A reject is no list. */
    public double timeOpenOrdersMs(int instrument) {
        return timeMs((frames, frame) -> frames.openOrders(frame, firm.firstAccount(), instrument), frame -> {
            var header = new MessageHeaderDecoder().wrap(frame, 0);
            return header.templateId() == OpenOrdersDecoder.TEMPLATE_ID
                    && new OpenOrdersDecoder()
                                    .wrapAndApplyHeader(frame, 0, header)
                                    .last()
                            == Bool.YES;
        });
    }

    public long bytesRead() {
        return bytesRead.get();
    }

    /** The readers whose connection ended before {@link #close}. */
    public int dropped() {
        return dropped.get();
    }

    @Override
    public void close() {
        closed = true;
        try {
            for (Thread thread : threads) {
                thread.join();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void start(int count, Request request, double bytesPerSecond) {
        for (int i = 0; i < count; i++) {
            var thread = new Thread(() -> read(request, bytesPerSecond), "reader-" + threads.size());
            thread.setDaemon(true);
            threads.add(thread);
            thread.start();
        }
    }

    private void read(Request request, double bytesPerSecond) {
        var bytes = new byte[READ_BYTES];
        try (Socket socket = ask(request)) {
            for (long pingedNs = System.nanoTime(); !closed; ) {
                int length = socket.getInputStream().read(bytes);
                if (length < 0) {
                    dropped.incrementAndGet();
                    return;
                }
                bytesRead.addAndGet(length);
                LockSupport.parkNanos((long) (length * 1e9 / bytesPerSecond));
                if (System.nanoTime() - pingedNs > PING_NS) {
                    pingedNs = System.nanoTime();
                    send(socket, PlainFrames::ping);
                }
            }
        } catch (IOException e) {
            dropped.incrementAndGet();
        }
    }

    private double timeMs(Request request, Predicate<DirectBuffer> isEnd) {
        long startNs = System.nanoTime();
        try (Socket socket = ask(request)) {
            var in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
            while (System.nanoTime() - startNs < ANSWER_LIMIT_MS * 1e6) {
                var frame = new byte[Integer.reverseBytes(in.readInt())];
                in.readFully(frame);
                if (isEnd.test(new UnsafeBuffer(frame))) {
                    return (System.nanoTime() - startNs) / 1e6;
                }
            }
            return Double.POSITIVE_INFINITY;
        } catch (IOException e) {
            return Double.POSITIVE_INFINITY;
        }
    }

    private Socket ask(Request request) throws IOException {
        var socket = new Socket(address.host(), address.port());
        try {
            socket.setTcpNoDelay(true);
            socket.setSoTimeout(ANSWER_LIMIT_MS);
            send(socket, (frames, frame) -> frames.logon(frame, key, 0));
            send(socket, request);
            return socket;
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    private static void send(Socket socket, Request request) throws IOException {
        var bytes = new byte[Integer.BYTES + PlainFrames.ROOM];
        int length = request.write(new PlainFrames(), new UnsafeBuffer(bytes, Integer.BYTES, PlainFrames.ROOM));
        new UnsafeBuffer(bytes).putInt(0, length, ByteOrder.LITTLE_ENDIAN);
        socket.getOutputStream().write(bytes, 0, Integer.BYTES + length);
    }
}
