package halyard.runtime;

import io.netty.channel.socket.SocketChannel;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.DirectBuffer;

/** A thread that reads, writes and encrypts some of another loop's connections. */
@SuppressWarnings("FutureReturnValueIgnored") // Adding a listener can't fail.
final class Porter implements Duty {
    /** Past this it stops reading, and the senders' sockets fill as they would without it. */
    private static final int MAX_UNREAD_BYTES = 256 << 10;

    private static final long PAUSE_NS = 50_000;

    /** Waking for each frame would cost more than its read or write. */
    private static final long BEAT_NS = 300_000;

    private final NettyLoop owner;
    private final NettyLoop loop;
    private final Mail toOwner;
    private final Mail toPorter;
    private final Consumer<SocketChannel> greeter;
    private final AtomicInteger connections = new AtomicInteger();
    private final ArrayDeque<CarriedLink> unwritten = new ArrayDeque<>();

    Porter(NettyLoop owner, String name, Address address, int maxFrameLength, Function<Link, LinkHandler> acceptor) {
        this.owner = owner;
        loop = owner.newHelper(name, BEAT_NS);
        toOwner = new Mail(owner, (kind, link, bytes) -> link.hear(kind, bytes, acceptor));
        toPorter = new Mail(loop, this::deliver);
        greeter = loop.greeterOfClients(address, maxFrameLength, socket -> new Forwarder((NettyLink) socket));
        owner.atEndOfTurn(toPorter::send);
        loop.start(started -> this);
    }

    int connections() {
        return connections.get();
    }

    /** Takes a connection that was just accepted. */
    void adopt(SocketChannel channel) {
        connections.incrementAndGet();
        loop.execute(() -> {
            loop.sockets().adopt(channel, greeter);
            channel.closeFuture().addListener(closed -> connections.decrementAndGet());
        });
    }

    @Override
    public long work(long nowNs) {
        toOwner.send();
        boolean anyDrained = false;
        for (int left = unwritten.size(); left > 0; left--) {
            CarriedLink link = unwritten.remove();
            link.socket.flush();
            int backlog = link.socket.backlog();
            link.writtenBytes = link.deliveredBytes - backlog;
            link.awaitsWrite = backlog > 0;
            if (link.awaitsWrite) {
                unwritten.add(link);
            }
            anyDrained |= backlog == 0;
        }
        if (anyDrained) {
            owner.wake(); // A sender may be waiting on its backlog.
        }
        return Long.MAX_VALUE;
    }

    private void deliver(Mail.Kind kind, CarriedLink link, DirectBuffer frame) {
        if (kind == Mail.Kind.CLOSED) {
            link.socket.close();
            return;
        }
        int length = frame.capacity();
        link.socket.claim(length).putBytes(0, frame, 0, length);
        link.socket.commit(length);
        link.deliveredBytes += FrameReader.HEADER_LENGTH + length;
        if (!link.awaitsWrite) {
            link.awaitsWrite = true;
            unwritten.add(link);
        }
    }

    private final class Forwarder implements LinkHandler {
        private final CarriedLink link;

        Forwarder(NettyLink socket) {
            link = new CarriedLink(socket, toPorter);
            toOwner.post(Mail.Kind.OPENED, link);
        }

        @Override
        public void onFrame(Link socket, DirectBuffer frame, int length) {
            while (toOwner.unreadBytes() > MAX_UNREAD_BYTES && owner.isRunning()) {
                LockSupport.parkNanos(PAUSE_NS);
            }
            toOwner.claim(link, length).putBytes(0, frame, 0, length);
            toOwner.commit(Mail.Kind.FRAME, link, length);
        }

        @Override
        public void onOversizedFrame(Link socket, long length) {
            link.socket.awaitLastWord();
            toOwner.claim(link, Long.BYTES).putLong(0, length);
            toOwner.commit(Mail.Kind.OVERSIZED_FRAME, link, Long.BYTES);
        }

        @Override
        public void onClosed(Link socket) {
            toOwner.post(Mail.Kind.CLOSED, link);
        }
    }
}
