package halyard.relay;

import halyard.orders.Site;
import halyard.runtime.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.socket.SocketChannel;
import java.io.IOException;
import java.util.ArrayDeque;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/** One direction of a connection. It holds what it reads from its source until that is due at the other end. */
@SuppressWarnings("FutureReturnValueIgnored") // A channel's failures also reach its pipeline.
final class Pipe extends ChannelInboundHandlerAdapter {
    /** Small, so that bulk on one connection doesn't delay the next. */
    private static final int READ_SIZE = 32 * 1024;

    private static final int LEAST_READ_SIZE = 1460;

    /** A connection waits once its bytes have queued for this long, so all get a like share of a full link. */
    private static final long MAX_QUEUED_NS = 2_000_000;

    private static final int READS_PER_TURN = 2;

    /** Left to grow, the kernel's buffer would hide megabytes of back-pressure from the sender. */
    private static final int RECEIVE_BUFFER_SIZE = 256 * 1024;

    private static final long FIRST_RETRY_NS = 200_000_000;
    private static final long MAX_RETRY_NS = 8 * FIRST_RETRY_NS;

    private final Lane lane;
    private final Passage passage;
    private final Site from;
    private final Site to;
    private final Runnable onBusy;
    private final Window window;
    private final Pacer.Meter traffic;
    private final ArrayDeque<ByteBuf> chunks = new ArrayDeque<>();
    private final LongArrayQueue dueTimesNs = new LongArrayQueue();
    private @Nullable SocketChannel source;
    private boolean connected;
    private long holdUntilNs;
    private long mayReadNs;
    private boolean paused;
    private long endDueNs = Lane.NEVER;
    private boolean finished;

    Pipe(Lane lane, Passage passage, Site from, Runnable onBusy) {
        this.lane = lane;
        this.passage = passage;
        this.from = from;
        this.to = lane.settings().opposite(from);
        this.onBusy = onBusy;
        window = new Window(lane.settings().inFlightBytes());
        traffic = lane.pacer().new Meter();
    }

    void readFrom(SocketChannel socket) {
        source = socket;
        socket.config().setReceiveBufferSize(RECEIVE_BUFFER_SIZE).setRecvByteBufAllocator(new ReadsWithinWindow());
        socket.pipeline().addLast(this);
    }

    void holdDataUntil(long timeNs) {
        holdUntilNs = timeNs;
    }

    /** Delivers what is due to the source of the reverse pipe. Returns when something next will be due. */
    long advance(long nowNs, Pipe reverse) {
        if (finished || !(reverse.connected || reverse.hasEnded())) {
            return Lane.NEVER;
        }
        long nextNs = deliver(nowNs, reverse.source);
        if (chunks.isEmpty()) {
            nextNs = passage.arrivalNs(from, endDueNs);
            if (nowNs >= nextNs) {
                abandon();
                reverse.closeSource();
                return Lane.NEVER;
            }
        }
        return Math.min(nextNs, takeAcks(nowNs));
    }

    /** A closed socket's host goes on retransmitting, ever more slowly, so newer connections' bytes may come first. */
    void onHealed() {
        if (hasEnded() && !chunks.isEmpty()) {
            long nowNs = lane.loop().nanoTime();
            long retryNs = dueTimesNs.peekLong();
            for (long pauseNs = FIRST_RETRY_NS; retryNs < nowNs; pauseNs = Math.min(2 * pauseNs, MAX_RETRY_NS)) {
                retryNs += pauseNs;
            }
            holdUntilNs = Math.max(holdUntilNs, retryNs);
        }
    }

    void onEnd() {
        if (!hasEnded()) {
            endDueNs = lane.loop().nanoTime() + lane.drawCrossingNs();
            onBusy.run();
        }
    }

    boolean hasEnded() {
        return endDueNs != Lane.NEVER;
    }

    boolean isBusy() {
        return !finished && (!chunks.isEmpty() || hasEnded() || paused);
    }

    void abandon() {
        finished = true;
        chunks.forEach(ByteBuf::release);
        chunks.clear();
        dueTimesNs.clear();
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        connected = true;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        long nowNs = lane.loop().nanoTime();
        ByteBuf chunk = (ByteBuf) message;
        if (finished) {
            chunk.release();
            return;
        }
        traffic.onRead(nowNs);
        window.onSent(chunk.readableBytes());
        long leftNs = lane.send(from, chunk.readableBytes(), nowNs);
        chunks.add(trimmed(chunk));
        dueTimesNs.addLong(leftNs + lane.drawCrossingNs());
        mayReadNs = leftNs - MAX_QUEUED_NS;
        takeAcks(nowNs);
        onBusy.run();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        onEnd();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException)) {
            lane.loop().fail(cause);
        }
        context.close();
    }

    private long deliver(long nowNs, @Nullable SocketChannel sink) {
        SocketChannel live = sink != null && sink.isActive() ? sink : null;
        long bytes = 0;
        while (nowNs >= nextDueNs() && (live == null || live.isWritable())) {
            dueTimesNs.pollLong();
            ByteBuf chunk = chunks.remove();
            bytes += chunk.readableBytes();
            if (live == null) {
                chunk.release();
            } else {
                live.write(chunk, live.voidPromise());
            }
        }
        if (bytes > 0) {
            window.onDelivered(bytes, nowNs + lane.oneWayNs());
            if (live != null) {
                live.flush();
            }
        }
        // A full sink gives the lane a turn when it drains.
        return live == null || live.isWritable() || !live.isActive() ? nextDueNs() : Lane.NEVER;
    }

    private long nextDueNs() {
        return chunks.isEmpty() ? Lane.NEVER : passage.arrivalNs(from, Math.max(holdUntilNs, dueTimesNs.peekLong()));
    }

    /** Reads only while the window and the wire have room. Returns when that may next change. */
    private long takeAcks(long nowNs) {
        while (nowNs >= passage.arrivalNs(to, window.nextAckNs())) {
            window.takeAck();
        }
        paused = window.room() <= 0 || nowNs < mayReadNs;
        if (source != null && source.config().isAutoRead() == paused) {
            source.config().setAutoRead(!paused);
        }
        if (window.room() <= 0) {
            return passage.arrivalNs(to, window.nextAckNs());
        }
        return paused ? mayReadNs : Lane.NEVER;
    }

    private void closeSource() {
        abandon();
        if (source != null && source.isOpen()) {
            Sockets.closeGently(source);
        }
    }

    /** Otherwise each heartbeat in flight would keep a whole read buffer. */
    private static ByteBuf trimmed(ByteBuf chunk) {
        if (chunk.readableBytes() >= chunk.capacity() / 2) {
            return chunk;
        }
        ByteBuf copy = chunk.alloc().directBuffer(chunk.readableBytes()).writeBytes(chunk);
        chunk.release();
        return copy;
    }

    private final class ReadsWithinWindow extends DefaultMaxMessagesRecvByteBufAllocator {
        ReadsWithinWindow() {
            super(READS_PER_TURN);
        }

        @Override
        public ExtendedHandle newHandle() {
            return new MaxMessageHandle() {
                @Override
                public int guess() {
                    // Netty reads a closed peer's last bytes even when we have paused.
                    long share = Math.max(LEAST_READ_SIZE, Math.min(READ_SIZE, lane.bytesAMillisecond()));
                    return finished || window.room() <= 0 ? READ_SIZE : (int) Math.min(share, window.room());
                }
            };
        }
    }
}
