package halyard.fix.session;

import com.paritytrading.philadelphia.FIXMessage;
import halyard.fix.FixServer;
import halyard.fix.resume.NameClaim;
import halyard.fix.wire.Malformed;
import halyard.fix.wire.MsgType;
import halyard.fix.wire.Outbox;
import halyard.fix.wire.Sender;
import halyard.fix.wire.Tag;
import halyard.gateway.base.Deadline;
import halyard.gateway.directory.Login;
import halyard.gateway.directory.Logins;
import halyard.gateway.pool.PoolThread;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.SocketQueue;
import halyard.runtime.DetachedChannel;
import halyard.runtime.InputClock;
import halyard.runtime.ReadGate;
import halyard.runtime.Sockets;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One client's socket. It takes the Logon, and hands every later message to its {@link FixSession}. */
public final class Connection extends ByteToMessageDecoder {
    private static final int MAX_GARBLED_BYTES = 64 << 10;
    private static final int MAX_BYTES_BEHIND_LOGON = 256 << 10;

    public final long acceptedNs;
    public final Outbox outbox;
    final SenderClock senderClock;

    private final FixServer server;
    private final SocketChannel channel;
    private final InputClock inputClock;
    private final ReadGate gate;
    private final SocketQueue queue = SocketQueue.ofText();
    private @Nullable Sender sender;
    private @Nullable FixSession session;
    private @Nullable NameClaim claim;
    private boolean isDetached;
    private int garbledBytes;
    /** Still to come, of a message that was too long. */
    private int excessBytes;

    private long heldSinceNs = Long.MAX_VALUE;

    /** Also once the channel has been detached. */
    private boolean closed;

    public Connection(FixServer server, SocketChannel channel) {
        this.server = server;
        this.channel = channel;
        inputClock = InputClock.of(channel);
        gate = ReadGate.of(channel);
        senderClock = new SenderClock(server.loop);
        acceptedNs = server.loop.nanoTime();
        outbox = new Outbox(channel, this::onOutput);
        Sockets.limitReadsPerTurn(channel);
        channel.pipeline().addLast(this);
    }

    Sender sender() {
        return Objects.requireNonNull(sender);
    }

    /** What is being read now came no earlier than this. */
    long inputSinceNs() {
        return Math.min(heldSinceNs, inputClock.sinceNs());
    }

    /** For the message that is being read now. */
    Deadline newDeadline(FIXMessage message) {
        boolean isShed = queue.sheds(inputClock.sinceNs(), server.loop.awakeNs());
        var deadline = new Deadline().stamp(inputSinceNs(), server.loop.recentNanoTime(), isShed);
        return deadline.expireAt(Math.min(deadline.expiresNs(), senderClock.expiryNs(message)));
    }

    /** For an order that has just been shed. One that was sent a moment ago shows that the queue is short. */
    void logOutIfOverrun(FIXMessage order) {
        long expiryNs = senderClock.expiryNs(order);
        boolean isFresh = expiryNs != Long.MAX_VALUE && expiryNs > server.loop.nanoTime();
        if (!isFresh && queue.isOverrun(server.loop.awakeNs())) {
            logOut(SocketQueue.OVERRUN);
        }
    }

    /** For a message from before the Logon. The gateway asked for it, and the next logon would only ask again. */
    void excuseResend() {
        queue.excuseUpTo(server.loop.awakeNs());
    }

    /** Reads what came behind the Logon, which has now been answered. */
    void readOn() {
        ChannelHandlerContext own = channel.pipeline().context(this);
        if (own == null) {
            return;
        }
        // Not from the head of the pipeline, where TLS would swallow a read of nothing.
        try {
            super.channelRead(own, Unpooled.EMPTY_BUFFER);
        } catch (Exception e) {
            exceptionCaught(own, e);
        }
    }

    /** A reset of the numbers is a new logon, since unanswered requests and marks go by the old ones. */
    void startAgain(FIXMessage message, Logon logon, GatewayCore core) {
        Objects.requireNonNull(session).onClosed();
        session = null;
        sender().retire();
        sender = Logon.senderTo(message, server, outbox);
        open(logon, core);
    }

    public void logOut(String reason) {
        if (!closed) {
            if (sender == null) {
                sender = Logon.senderTo(null, server, outbox);
            }
            sender.begin(MsgType.LOGOUT).put(Tag.TEXT, reason);
            sender.send();
            close();
        }
    }

    public void close() {
        if (!closed) {
            closed = true;
            server.forget(this);
            if (claim != null) {
                claim.close();
            }
            if (session != null) {
                session.onClosed();
            }
            outbox.handOver();
            Sockets.closeGently(channel);
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> nothing) {
        boolean more = true;
        boolean outOfTime = false;
        while (more && !closed && !isLoggingOn()) {
            outOfTime = !gate.hasTime();
            if (outOfTime) {
                gate.resume(this::readOn);
                break;
            }
            more = readMessage(input);
        }
        if (isDetached) {
            return;
        }
        heldSinceNs = (isLoggingOn() || outOfTime) && input.isReadable()
                ? Math.min(heldSinceNs, inputClock.sinceNs())
                : Long.MAX_VALUE;
        if (isLoggingOn() && input.readableBytes() > MAX_BYTES_BEHIND_LOGON) {
            logOut("too much came before the Logon was answered");
        }
        if (closed) {
            input.skipBytes(input.readableBytes());
        }
        gate.setKept(input.isReadable() ? input.capacity() : 0);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        close();
        super.channelInactive(context);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof Error) {
            server.loop.fail(cause);
        } else if (!(cause instanceof IOException || cause.getCause() instanceof IOException)) {
            // Netty wraps what a decoder throws.
            Throwable origin = cause instanceof DecoderException && cause.getCause() != null ? cause.getCause() : cause;
            server.text.core.recoverFrom(
                    origin instanceof RuntimeException failure ? failure : new IllegalStateException(origin));
        }
        close();
    }

    private void onOutput(Outbox filled) {
        server.flushSoon(filled);
        if (session != null) {
            session.wake();
        }
    }

    private boolean isLoggingOn() {
        return sender != null && (session == null || !session.isLoggedOn());
    }

    private boolean readMessage(ByteBuf input) {
        int skipped = Math.min(excessBytes, input.readableBytes());
        excessBytes -= skipped;
        FIXMessage message = server.reader.next(input.skipBytes(skipped));
        excessBytes += message == null ? 0 : server.reader.excessBytes();
        garbledBytes += server.reader.garbledBytes();
        if (message != null) {
            senderClock.onMessage(message);
        }
        if (session == null && garbledBytes > 0) {
            logOut("begin with a FIX.4.4 Logon; check BodyLength and CheckSum");
        } else if (server.reader.sawAnotherVersion()) {
            logOut("BeginString must be FIX.4.4");
        } else if (garbledBytes > MAX_GARBLED_BYTES) {
            logOut("over " + MAX_GARBLED_BYTES + " bytes were garbled");
        } else if (message != null && session != null) {
            session.onMessage(message);
        } else if (message != null) {
            onFirstMessage(message);
        }
        return message != null;
    }

    private void onFirstMessage(FIXMessage message) {
        sender = Logon.senderTo(message, server, outbox);
        try {
            Malformed flaw = server.reader.flaw();
            if (flaw != null) {
                throw flaw;
            }
            Logon logon = Logon.read(message, null);
            byte[] frame = server.reader.frame();
            server.text.awaitStart(logon.graceMs() != 0, () -> place(logon, frame));
        } catch (Malformed e) {
            logOut(e.text);
        }
    }

    private void place(Logon logon, byte[] frame) {
        Login login = admit(logon);
        if (closed || login == null) {
            return;
        }
        PoolThread<FixServer> worker = server.thread.workerOfFirm(login);
        if (worker.equals(server.thread)) {
            open(logon, server.text.core);
            return;
        }
        Consumer<SocketChannel> acceptor = arrived -> worker.server().accept(arrived);
        if (!server.thread.passLogon(login.firm().id(), logon.senderCompId(), () -> detach(frame), worker, acceptor)) {
            logOut(PoolThread.TOO_OFTEN);
        }
    }

    private DetachedChannel detach(byte[] logonFrame) {
        closed = true;
        isDetached = true;
        server.forget(this);
        return DetachedChannel.withLogon(channel, this, Unpooled.wrappedBuffer(logonFrame));
    }

    /** Logs out a key that may not have the session. */
    private @Nullable Login admit(Logon logon) {
        Login login = server.text.core.authenticate(logon.key());
        if (login == null) {
            logOut(server.text.core.isSurelyBad(logon.key()) ? Logins.NO_SUCH_KEY : Logins.OUT_OF_TOUCH);
            return null;
        }
        String bar = logon.dropCopy() ? login.barToReading() : login.barToTrading();
        if (bar != null) {
            logOut(bar);
            return null;
        }
        return login;
    }

    private void open(Logon logon, GatewayCore core) {
        Login login = admit(logon);
        if (closed || login == null) {
            return;
        }
        if (!server.admit(this, core, login)) {
            logOut("this gateway has all the FIX sessions it can take");
        } else if (claim == null && NameClaim.isNeededFor(logon)) {
            claim = new NameClaim(server, this, core, login, logon, found -> open(logon.withSession(found), core));
        } else {
            gate.setOwner(login.firm().id());
            session = new FixSession(server, this, core, login, logon);
        }
    }
}
