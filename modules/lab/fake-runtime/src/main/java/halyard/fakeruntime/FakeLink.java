package halyard.fakeruntime;

import halyard.runtime.Address;
import halyard.runtime.Detached;
import halyard.runtime.ForwardingLoop;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Role;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** One end of a connection. */
final class FakeLink extends Inlet implements Link {
    private static final byte[] NOTHING = {};

    final Address address;
    int readPerTurn;
    IntConsumer peerReadWatcher = bytes -> {};

    private final FakeNetwork network;
    private final int maxFrameLength;
    private final Pipe out;
    private final ArrayDeque<UnsafeBuffer> queued = new ArrayDeque<>();
    private final ArrayDeque<Packet> received = new ArrayDeque<>();
    private final UnsafeBuffer claimView = new UnsafeBuffer(NOTHING);
    private FakeLoop loop;
    private Function<Link, LinkHandler> handlerSource;
    /** It goes there in its present loop's next turn. */
    private @Nullable FakeLoop destination;

    private byte @Nullable [] claimed;
    private @Nullable LinkHandler handler;
    private @Nullable FakeLink peer;
    private State state = State.CONNECTING;
    private int backlog;
    private long inputSinceNs;
    private long lastByteNs;
    private boolean flushesAtEndOfTurn;
    private boolean waitsForRoom;
    private boolean isDetached;

    private enum State {
        CONNECTING,
        OPEN,
        /** Closed, but the handler has not heard yet. */
        CLOSING,
        ENDED
    }

    private FakeLink(FakeLoop loop, Address address, int maxFrameLength, Function<Link, LinkHandler> handlerSource) {
        this.loop = loop;
        this.address = address;
        this.maxFrameLength = maxFrameLength;
        this.handlerSource = handlerSource;
        network = loop.world.network();
        out = new Pipe(network, this);
        loop.links.add(this);
    }

    @Override
    public boolean isFrom(Role role) {
        return peer == null || peer.loop.role == null || peer.loop.role == role;
    }

    static FakeLink dial(FakeLoop loop, Address address, int maxFrameLength, LinkHandler handler) {
        var link = new FakeLink(loop, address, maxFrameLength, self -> handler);
        if (loop.isAlive()) {
            link.out.signal(Packet.Kind.CONNECT);
        }
        return link;
    }

    @Override
    public boolean isOpen() {
        return state == State.OPEN;
    }

    @Override
    public long inputSinceNs() {
        return inputSinceNs;
    }

    @Override
    public long lastByteNs() {
        return lastByteNs;
    }

    @Override
    public void setReadPerTurn(int bytes) {
        readPerTurn = bytes;
    }

    @Override
    public MutableDirectBuffer claim(int maxLength) {
        loop.requireOwnThread();
        dropClaim();
        claimed = network.scratch.take(maxLength);
        claimView.wrap(claimed, 0, maxLength);
        return claimView;
    }

    @Override
    public void commit(int length) {
        if (claimed == null || length > claimView.capacity()) {
            throw new IllegalStateException("a commit of " + length + " bytes has no claim that covers it");
        }
        if (isOpen()) {
            queued.add(new UnsafeBuffer(Arrays.copyOf(claimed, length)));
            backlog += Packet.wireLength(queued.getLast());
            if (!flushesAtEndOfTurn) {
                flushesAtEndOfTurn = true;
                loop.flushAtEndOfTurn(this);
            }
        }
        releaseClaim(length);
    }

    @Override
    public void flush() {
        loop.requireOwnThread();
        dropClaim();
        if (!queued.isEmpty() && out.hasRoom()) {
            long arrivalNs = out.drawArrivalNs();
            do {
                UnsafeBuffer frame = queued.removeFirst();
                backlog -= Packet.wireLength(frame);
                out.sendFrame(frame, arrivalNs);
            } while (!queued.isEmpty() && out.hasRoom());
        }
        waitsForRoom = !queued.isEmpty();
    }

    @Override
    public int backlog() {
        return backlog;
    }

    @Override
    public void close() {
        if (state == State.CONNECTING || state == State.OPEN) {
            flush();
            hangUp();
        }
    }

    /** A dial that is still under way fails too, as a real one does at its handshake. */
    void onAddressMoved() {
        if (state == State.CONNECTING && peer == null) {
            hangUp();
        } else {
            reset();
        }
    }

    private void hangUp() {
        out.signal(Packet.Kind.CLOSE);
        enter(State.CLOSING);
        loop.post(this);
    }

    @Override
    public Detached<Function<Link, LinkHandler>> detach() {
        isDetached = true;
        return (to, acceptor) -> {
            handler = null;
            handlerSource = acceptor;
            moveTo(ForwardingLoop.unwrap(to, FakeLoop.class));
        };
    }

    void onChannelRead(int bytes) {
        Objects.requireNonNull(peer).peerReadWatcher.accept(bytes);
    }

    void moveTo(FakeLoop next) {
        destination = next;
        loop.post(this);
    }

    @Override
    public String toString() {
        return loop.name() + "'s link at " + address;
    }

    FakeLoop loop() {
        return loop;
    }

    int zone() {
        return loop.zone();
    }

    int windowBytes() {
        return Math.min(network.windowBytes(), loop.sendWindowBytes);
    }

    int peerZone() {
        if (peer != null) {
            return peer.zone();
        }
        Listener listener = network.listenerAt(address);
        return listener == null ? zone() : listener.loop().zone();
    }

    void endTurn() {
        flushesAtEndOfTurn = false;
        flush();
    }

    void reset() {
        if (peer != null) {
            breakOff();
            if (!network.isUnpowered(peer.loop)) {
                peer.breakOff();
            }
        }
    }

    /** The process is dead. Its kernel may still send what it had taken. */
    void abandon(boolean silently) {
        if (silently || network.dice.nextBoolean()) {
            out.loseTail();
        }
        if (!silently) {
            out.signal(Packet.Kind.CLOSE);
        }
        enter(State.ENDED);
    }

    /** A packet from this end has reached the other machine. */
    void carry(Packet packet) {
        if (packet.kind() == Packet.Kind.CONNECT) {
            knock();
        }
        if (peer != null) {
            peer.receive(packet);
        }
    }

    /** Some of a frame from this end has reached the other machine. */
    void carryPart() {
        if (peer != null) {
            peer.lastByteNs = peer.loop.nanoTime();
        }
    }

    @Override
    void deliver() {
        if (destination != null) {
            if (loop.links.remove(this)) {
                destination.links.add(this);
            }
            loop = destination;
            destination = null;
            isDetached = false;
            loop.post(this);
            return;
        }
        if (state == State.CLOSING) {
            end();
        }
        if (waitsForRoom) {
            flush();
        }
        while (!received.isEmpty() && !isDetached) {
            Packet packet = received.removeFirst();
            switch (packet.kind()) {
                case CONNECT -> {
                    enter(State.OPEN);
                    handler = handlerSource.apply(this);
                }
                case CONNECTED -> {
                    enter(State.OPEN);
                    handler().onOpen(this);
                }
                case FRAME -> read(packet);
                case CLOSE -> end();
            }
        }
    }

    private void knock() {
        Listener listener = network.listenerAt(address);
        if (listener != null && listener.accepts()) {
            peer = new FakeLink(listener.loop(), address, listener.maxFrameLength(), listener.acceptor());
            peer.peer = this;
            peer.out.signal(Packet.Kind.CONNECTED);
            network.accepted.add(peer);
        } else if (listener == null || !network.isUnpowered(listener.loop())) {
            // The refusal comes from that machine, if the way back is clear.
            if (!network.isBlocked(peerZone(), zone())) {
                var refusal = new Packet(Packet.Kind.CLOSE, out.drawArrivalNs(), new UnsafeBuffer());
                loop.world.at(refusal.arrivalNs(), () -> receive(refusal));
            }
        }
    }

    private void receive(Packet packet) {
        if (state == State.CONNECTING || state == State.OPEN) {
            inputSinceNs = received.isEmpty() && !loop.socketsFilled ? loop.nanoTime() : inputSinceNs;
            received.add(packet);
            loop.post(this);
        }
    }

    private void read(Packet packet) {
        UnsafeBuffer frame = packet.frame();
        int length = frame.capacity();
        lastByteNs = loop.nanoTime();
        if (length > maxFrameLength) {
            handler().onOversizedFrame(this, length);
            close();
        } else {
            handler().onFrame(this, frame, length);
        }
        if (isDetached) {
            received.addFirst(packet);
            return;
        }
        FakeLink sender = Objects.requireNonNull(peer);
        sender.out.onRead(frame);
        if (sender.waitsForRoom) {
            sender.loop.post(sender);
        }
        ScratchPool.spoil(frame.byteArray(), length);
    }

    private void breakOff() {
        out.loseTail();
        out.signal(Packet.Kind.CLOSE);
    }

    private void end() {
        enter(State.ENDED);
        handler().onClosed(this);
    }

    private void enter(State next) {
        state = next;
        if (next != State.OPEN) {
            queued.clear();
            received.clear();
            backlog = 0;
            waitsForRoom = false;
        }
        if (next == State.ENDED) {
            loop.links.remove(this);
            network.accepted.remove(this);
        }
    }

    private LinkHandler handler() {
        if (handler == null) {
            handler = handlerSource.apply(this);
        }
        return handler;
    }

    private void dropClaim() {
        releaseClaim(claimView.capacity());
    }

    private void releaseClaim(int usedLength) {
        if (claimed != null) {
            network.scratch.give(claimed, usedLength);
            claimed = null;
            claimView.wrap(NOTHING);
        }
    }
}
