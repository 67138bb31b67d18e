package halyard.web.net;

import halyard.adapter.TextCore;
import halyard.gateway.base.Deadline;
import halyard.gateway.directory.Login;
import halyard.gateway.session.SocketQueue;
import halyard.runtime.ChannelLoop;
import halyard.runtime.DetachedChannel;
import halyard.runtime.InputClock;
import halyard.runtime.ReadGate;
import halyard.runtime.Sockets;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One client's socket: its unsent bytes, its silence and its end. It is the last handler of the pipeline. */
@SuppressWarnings("FutureReturnValueIgnored") // A channel's failures also reach its pipeline.
public final class Peer extends ChannelInboundHandlerAdapter {
    /** What is spoken on the socket. */
    public interface Protocol {
        /** The message is released afterwards. */
        void onMessage(Object message);

        /** Comes at the end of a turn, outside any core, after {@link #markDue} or when the socket has drained. */
        default void onTurn() {}

        /** Comes within half a second of any output, and else after {@link #restNs}. */
        void onSweep();

        /** How long it needs no sweep from now, if it sends nothing. */
        default long restNs() {
            return 0;
        }

        /** The bytes could not be decoded. It must close the peer. */
        void onMalformed(DecoderException problem);

        void onClosed();

        /** The memory that it holds for input that is not yet a whole message. */
        int keptBytes();
    }

    /** All the sockets of its thread, which have limits in common. */
    interface Group {
        /** Counts it as one of that firm's, if there is room. */
        boolean admit(Peer peer, Login login);

        void forget(Peer peer);

        void sweepAt(Peer peer, long loopNs);

        void markDue(Peer peer);

        void addBacklog(Peer peer, long bytes);

        /** It may close this one, or others. */
        void limitBacklog(Peer grown);

        void recoverFrom(RuntimeException failure);
    }

    static final long NEVER = Long.MAX_VALUE;

    private static final long SWEEP_NS = 500_000_000;
    private static final int BYTES_A_MESSAGE = 512;
    private static final long STALL_LIMIT_NS = 10_000_000_000L;

    /** The latest key that it showed of the firm that it counts for. */
    @Nullable
    Login login;

    public final long serial;
    long sweepNs = NEVER;

    private final Group peers;
    private final ChannelLoop loop;
    private final SocketChannel channel;
    private final SendBuffer unsent;
    private final InputClock inputClock;
    private final ReadGate gate;
    private final SocketQueue queue = SocketQueue.ofText();
    /** Messages, and failures to decode, that came while it could not handle them. They are those of one read. */
    private final ArrayDeque<Object> unhandled = new ArrayDeque<>(0);

    private final Runnable chargedTurn;
    private @Nullable Protocol protocol;
    private boolean handling = true;
    private boolean awaitsStart;
    private boolean resuming;
    private boolean ending;
    private boolean open = true;
    private boolean due;
    private boolean bearsStalls;
    private long held;
    private long counted;
    private long handlingChangedNs;
    /** How long handling was last off. */
    private long unhandledForNs;

    private long heardNs;
    private long drainedNs;

    Peer(Group peers, ChannelLoop loop, SocketChannel channel, long serial) {
        this.serial = serial;
        this.peers = peers;
        this.loop = loop;
        this.channel = channel;
        inputClock = InputClock.of(channel);
        gate = ReadGate.of(channel);
        unsent = new SendBuffer(channel);
        Runnable turn = () -> Objects.requireNonNull(protocol).onTurn();
        chargedTurn = () -> gate.charge(turn);
        Sockets.limitReadsPerTurn(channel);
        heardNs = loop.nanoTime();
        drainedNs = heardNs;
    }

    /** The end of the client's input ends the connection. */
    public void speak(Protocol next) {
        speak(next, null);
    }

    /** With {@code afterInput}, the protocol hears of that end, and closes the peer once it has answered. */
    public void speak(Protocol next, @Nullable Runnable afterInput) {
        protocol = next;
        sweepSoon();
        gate.setAfterInput(afterInput == null ? null : () -> runUnlessStarting(afterInput));
    }

    public SocketChannel channel() {
        return channel;
    }

    public boolean isOpen() {
        return open;
    }

    /** Whether it has yet to show a key. */
    public boolean isStranger() {
        return login == null;
    }

    /** The firm that it counts for, or 0. */
    public int firm() {
        return login == null ? 0 : login.firm().id();
    }

    public Login loginOrPublic() {
        return login == null ? Login.PUBLIC : login;
    }

    /** Counts it as a firm's connection. Returns false if that firm, or the gateway, has too many. */
    public boolean admit(Login shown) {
        if (login == null && peers.admit(this, shown)) {
            gate.setOwner(shown.firm().id());
        } else if (firm() == shown.firm().id()) {
            login = shown;
        }
        return login != null;
    }

    /** While it is off, the protocol is given no message, not even of those that have been read. */
    public void setHandling(boolean on) {
        if (awaitsStart) {
            return;
        }
        if (on != handling) {
            unhandledForNs = on ? loop.nanoTime() - handlingChangedNs : 0;
            handlingChangedNs = loop.nanoTime();
        }
        handling = on;
        setReading(on);
        resumeSoon();
    }

    /** Returns whether the gateway is starting. Nothing is then handled until it has, not even the end of the input. */
    public boolean waitsForStart(TextCore text, boolean isHurried) {
        if (!text.isGatewayStarting(isHurried)) {
            return false;
        }
        setHandling(false);
        awaitsStart = true;
        // In a later turn, since the channel may have yet to be registered.
        text.awaitStart(isHurried, () -> text.later(this::onStarted));
        return true;
    }

    /** Runs a step at its firm's cost: now if that has time left in this turn, or else later unless it has closed. */
    public void inShare(Runnable step) {
        if (gate.isFree()) {
            gate.charge(step);
        } else {
            gate.defer(() -> guard(step));
        }
    }

    /** Runs a step of this connection from outside any core. A failure closes the connection. */
    public void guard(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException failure) {
            peers.recoverFrom(failure);
            close();
        }
    }

    public void setReading(boolean reading) {
        gate.setWanted(reading);
    }

    /** Only a whole request counts, so that a trickle of bytes keeps no connection alive. */
    public void markHeard() {
        heardNs = loop.nanoTime();
    }

    public long silenceNs() {
        return loop.nanoTime() - heardNs;
    }

    /** The clock that deadlines are given in. */
    public long clockNs() {
        return loop.nanoTime();
    }

    /** What is being read now came no earlier than this. */
    public long inputSinceNs() {
        return inputClock.sinceNs();
    }

    /** For one that has come from another thread, where its first message was {@linkplain #dueToBeReadNs due} then. */
    public void wasDueAt(long dueNs) {
        handlingChangedNs = loop.nanoTime();
        unhandledForNs = handlingChangedNs - dueNs;
    }

    /** When what is being read now would have been read, had handling not been off. */
    public long dueToBeReadNs() {
        return loop.nanoTime() - (inputClock.sinceNs() < handlingChangedNs ? unhandledForNs : 0);
    }

    /** For the request that is being read now. */
    public Deadline newDeadline() {
        long sinceNs = inputSinceNs();
        return new Deadline().stamp(sinceNs, dueToBeReadNs(), queue.sheds(sinceNs, loop.awakeNs()));
    }

    /** For a new order that is being shed: whether what lies behind it may get no answer in time. */
    public boolean isOverrun() {
        return queue.isOverrun(loop.awakeNs());
    }

    /** Whether it is so far behind that its orders have lately been shed. */
    public boolean isBehind() {
        return queue.stands(loop.awakeNs());
    }

    /** Now, on the clock that {@link #isOverrun} goes by. */
    public long stamp() {
        return loop.awakeNs();
    }

    /** Reading has waited for the client since this {@link #stamp}. */
    public void excusePauseSince(long stamp) {
        queue.excusePause(stamp, loop.awakeNs());
    }

    /** What is unread was sent after this {@link #stamp}. */
    public void excuseUpTo(long stamp) {
        queue.excuseUpTo(Math.min(stamp, loop.awakeNs()));
    }

    /** For a protocol that bounds its own output: it stays open however long nothing is read. */
    public void bearStalls() {
        bearsStalls = true;
    }

    public void markDue() {
        if (!due) {
            due = true;
            peers.markDue(this);
        }
    }

    /** Queues a message of about that many bytes. It leaves by the end of the turn. */
    public void write(Object message, int length) {
        if (open) {
            unsent.write(message, length);
            onQueued();
        }
    }

    /** Like {@link #write}, for a message that is encoded. One buffer for a turn costs far less than one for each. */
    public void append(byte[] head, int headLength, byte[] body) {
        append(head, headLength, body, body.length);
    }

    public void append(byte[] head, int headLength, byte[] body, int bodyLength) {
        if (open) {
            unsent.append(head, headLength, body, bodyLength);
            onQueued();
        }
    }

    public void allowDirectWrites() {
        unsent.allowDirectWrites();
    }

    /** Counts a request or answer that waits for its turn, or with a negative length, no longer does. */
    public void hold(int length) {
        held += length;
        if (length > 0) {
            recount();
        }
    }

    /** Bytes that the operating system has not yet taken. */
    public int backlog() {
        return open ? unsent.backlog() : 0;
    }

    /** Sends what is queued, and then closes. The protocol hears of it in a later turn. */
    public void close() {
        if (open) {
            leave();
            while (!unhandled.isEmpty()) {
                ReferenceCountUtil.release(unhandled.remove());
            }
            Sockets.closeGently(channel);
            loop.execute(() -> guard(this::announceClosed));
        }
    }

    /** Gives what it has not handled to the one that has taken its place. The protocol hears no more. */
    public DetachedChannel detach(DetachedChannel standIn) {
        leave();
        while (!unhandled.isEmpty()) {
            standIn.keep(unhandled.remove());
        }
        return standIn;
    }

    /** Turns handling off, and keeps the message in hand to be the first when it is on again. */
    public void putBack(Object message) {
        unhandled.addFirst(ReferenceCountUtil.retain(message));
        setHandling(false);
    }

    /** Drops what is queued. */
    void abort() {
        Sockets.abort(channel);
        close();
    }

    void onKeyRevoked() {
        login = null;
        gate.setNoOwner();
    }

    long countedBacklog() {
        return counted;
    }

    void finishTurn() {
        if (open && protocol != null) {
            guard(chargedTurn);
        }
        due = false;
        if (open) {
            sweepSoon();
            flush();
        }
    }

    void sweep() {
        recount();
        if (open && !bearsStalls && loop.nanoTime() - drainedNs > STALL_LIMIT_NS) {
            abort();
        } else if (open && protocol != null) {
            guard(protocol::onSweep);
        }
        if (open) {
            peers.sweepAt(this, loop.nanoTime() + Math.max(SWEEP_NS, protocol == null ? 0 : protocol.restNs()));
        }
    }

    void sweepSoon() {
        long soonNs = loop.nanoTime() + SWEEP_NS;
        if (open && soonNs < sweepNs) {
            peers.sweepAt(this, soonNs);
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (!open || (handling && unhandled.isEmpty() && gate.hasTime())) {
            handle(message);
        } else {
            unhandled.add(message);
            resumeSoon();
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        countInput();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        markDue();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        handleTheRest();
        close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (open
                && protocol != null
                && cause instanceof DecoderException problem
                && !(cause.getCause() instanceof IOException)) {
            channelRead(context, problem);
        } else if (open) {
            handleTheRest();
            abort();
        }
    }

    private void onStarted() {
        awaitsStart = false;
        setHandling(true);
    }

    /** The gate tells of the end again once what has waited is handled. */
    private void runUnlessStarting(Runnable afterInput) {
        if (!awaitsStart || unhandled.isEmpty()) {
            afterInput.run();
        }
    }

    private void leave() {
        open = false;
        unsent.passGathered();
        peers.addBacklog(this, -counted);
        counted = 0;
        peers.forget(this);
        peers.sweepAt(this, NEVER);
    }

    private void handle(Object message) {
        try {
            if (open && protocol != null && message instanceof DecoderException problem) {
                protocol.onMalformed(problem);
            } else if (open && protocol != null) {
                protocol.onMessage(message);
            }
        } catch (RuntimeException failure) {
            peers.recoverFrom(failure);
            close();
        } catch (Error failure) {
            loop.fail(failure);
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    /** A firm may leave right behind its cancels. It pays in later turns for what it had no time for in this one. */
    private void handleTheRest() {
        if (!isStranger() && !ending) {
            ending = true;
            gate.charge(() -> {
                while (open && handling && !unhandled.isEmpty()) {
                    handle(unhandled.remove());
                }
            });
        }
    }

    private void resumeSoon() {
        if (handling && !resuming && !unhandled.isEmpty()) {
            resuming = true;
            gate.resume(this::resume);
        }
    }

    private void resume() {
        resuming = false;
        while (handling && !unhandled.isEmpty() && gate.hasTime()) {
            handle(unhandled.remove());
        }
        resumeSoon();
        countInput();
    }

    private void countInput() {
        if (open && protocol != null) {
            gate.setKept(protocol.keptBytes() + (long) BYTES_A_MESSAGE * unhandled.size());
        }
    }

    private void announceClosed() {
        if (protocol != null) {
            protocol.onClosed();
        }
    }

    private void onQueued() {
        markDue();
        if (unsent.needsFlush()) {
            flush();
        }
    }

    private void flush() {
        if (unsent.flush()) {
            drainedNs = loop.nanoTime();
        }
        recount();
    }

    private void recount() {
        if (!open) {
            return;
        }
        long now = backlog() + held;
        if (now < counted || now == held) {
            drainedNs = loop.nanoTime();
        }
        peers.addBacklog(this, now - counted);
        counted = now;
        peers.limitBacklog(this);
    }
}
