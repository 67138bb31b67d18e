package halyard.runtime;

import java.util.Objects;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** A {@link Link} inside a {@link Trunk}. It opens and closes by itself, and has a backlog of its own. A claim lasts only until the next call on any strand of the trunk. */
final class Strand implements Link {
    final int listener;
    /** The trunk keeps it. */
    long backlog;

    private final Trunks trunks;
    private final int maxFrameLength;
    private @Nullable LinkHandler handler;
    private @Nullable Trunk trunk;
    private int number;
    private boolean ended;

    Strand(Trunks trunks, int listener, int maxFrameLength, @Nullable LinkHandler handler) {
        this.trunks = trunks;
        this.listener = listener;
        this.maxFrameLength = maxFrameLength;
        this.handler = handler;
    }

    boolean hasEnded() {
        return ended;
    }

    void onDialled(Trunk carrier, int given) {
        trunk = carrier;
        number = given;
        handler().onOpen(this);
    }

    void onAccepted(Trunk carrier, int given, Function<Link, LinkHandler> acceptor) {
        trunk = carrier;
        number = given;
        handler = acceptor.apply(this);
    }

    void deliver(DirectBuffer frame) {
        if (frame.capacity() > maxFrameLength) {
            handler().onOversizedFrame(this, frame.capacity());
            close();
        } else {
            handler().onFrame(this, frame, frame.capacity());
        }
    }

    /** The other end has closed it, or the trunk has gone. */
    void onEnded() {
        if (!ended) {
            ended = true;
            announceClosed();
        }
    }

    private void announceClosed() {
        handler().onClosed(this);
    }

    @Override
    public boolean isOpen() {
        return !ended && trunk != null && trunk.isOpen();
    }

    @Override
    public boolean isFrom(Role role) {
        return trunk != null && trunk.link().isFrom(role);
    }

    @Override
    public String memberName() {
        return trunk == null ? "" : trunk.link().memberName();
    }

    @Override
    public long inputSinceNs() {
        return trunk().link().inputSinceNs();
    }

    @Override
    public long lastByteNs() {
        return trunk == null ? 0 : trunk.link().lastByteNs();
    }

    @Override
    public MutableDirectBuffer claim(int maxLength) {
        return trunk == null ? new UnsafeBuffer(new byte[maxLength]) : trunk.claim(maxLength);
    }

    @Override
    public void commit(int length) {
        if (isOpen()) {
            trunk().commit(this, number, length);
        }
    }

    /** It holds for the whole trunk, whose strands are all of a kind. */
    @Override
    public void setReadPerTurn(int bytes) {
        trunk().link().setReadPerTurn(bytes);
    }

    @Override
    public void flush() {
        if (isOpen()) {
            trunk().flushIfWorthAPacket();
        }
    }

    @Override
    public int backlog() {
        if (backlog == 0 || !isOpen()) {
            return 0;
        }
        trunk().refreshBacklogs();
        return (int) Math.min(backlog, Integer.MAX_VALUE);
    }

    @Override
    public void close() {
        if (!ended) {
            ended = true;
            trunks.defer(this::announceClosed);
            if (trunk != null) {
                trunk.close(number);
            }
        }
    }

    private Trunk trunk() {
        return Objects.requireNonNull(trunk);
    }

    private LinkHandler handler() {
        return Objects.requireNonNull(handler);
    }
}
