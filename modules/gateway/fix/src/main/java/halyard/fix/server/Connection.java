package halyard.fix.server;

import halyard.fix.resume.NameClaim;
import halyard.fix.session.Arrivals;
import halyard.fix.session.FixThread;
import halyard.fix.session.Logon;
import halyard.fix.wire.FieldWalk;
import halyard.fix.wire.Malformed;
import halyard.fix.wire.Message;
import halyard.fix.wire.MsgType;
import halyard.fix.wire.Outbox;
import halyard.fix.wire.Sender;
import halyard.fix.wire.Tag;
import halyard.gateway.directory.Login;
import halyard.gateway.directory.Logins;
import halyard.gateway.pool.PoolThread;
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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One client's socket. It takes the Logon, and hands every later message to its {@link FixSession}. */
public final class Connection extends ByteToMessageDecoder implements FixSession.Socket {
    /** What it needs of the server that accepted it. */
    public interface Acceptor {
        /** Runs the step once the gateway has heard enough to take a logon. */
        void awaitStart(boolean asksForGuard, Runnable step);

        /** Whether the firm is served on this thread. */
        boolean serves(Login login);

        /** Moves a connection to the thread that serves its firm. Returns false if the firm logs on too often. */
        boolean passOn(Login login, Logon logon, Supplier<DetachedChannel> detach);

        /** Returns false if there is no room for another session. */
        boolean admit(Connection connection, Login login);

        void forget(Connection connection);
    }

    private static final int MAX_GARBLED_BYTES = 64 << 10;
    private static final int MAX_BYTES_BEHIND_LOGON = 256 << 10;

    public final long acceptedNs;

    private final Acceptor server;
    private final ThreadShares shares;
    private final FixThread thread;
    private final Outbox outbox;
    private final Arrivals arrivals;
    private final SocketChannel channel;
    private final ReadGate gate;
    private @Nullable Sender sender;
    private @Nullable FixSession session;
    private @Nullable NameClaim claim;
    private boolean isDetached;
    private int garbledBytes;
    /** Still to come, of a message that was too long. */
    private @Nullable FieldWalk rest;

    /** Also once the channel has been detached. */
    private boolean closed;

    public Connection(Acceptor server, ThreadShares shares, SocketChannel channel) {
        this.server = server;
        this.channel = channel;
        this.shares = shares;
        thread = shares.thread();
        gate = ReadGate.of(channel);
        arrivals = new Arrivals(thread.loop, InputClock.of(channel));
        acceptedNs = thread.loop.nanoTime();
        outbox = new Outbox(channel, this::onOutput);
        Sockets.limitReadsPerTurn(channel);
        channel.pipeline().addLast(this);
    }

    @Override
    public void readOn() {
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

    @Override
    public void startAgain(Message message, Logon logon) {
        Objects.requireNonNull(session).onClosed();
        session = null;
        Objects.requireNonNull(sender).retire();
        sender = Logon.senderTo(message, thread, outbox);
        open(logon);
    }

    @Override
    public void logOut(String reason) {
        if (!closed) {
            if (sender == null) {
                sender = Logon.senderTo(null, thread, outbox);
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
        arrivals.onRead((isLoggingOn() || outOfTime) && input.isReadable());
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
            thread.loop.fail(cause);
        } else if (!(cause instanceof IOException || cause.getCause() instanceof IOException)) {
            // Netty wraps what a decoder throws.
            Throwable origin = cause instanceof DecoderException && cause.getCause() != null ? cause.getCause() : cause;
            thread.core.recoverFrom(
                    origin instanceof RuntimeException failure ? failure : new IllegalStateException(origin));
        }
        close();
    }

    private void onOutput(Outbox filled) {
        thread.flushSoon(filled);
        if (session != null) {
            session.wake();
        }
    }

    private boolean isLoggingOn() {
        return sender != null && (session == null || !session.isLoggedOn());
    }

    private boolean readMessage(ByteBuf input) {
        if (rest != null && !rest.passOver(input)) {
            return false;
        }
        Message message = thread.reader.next(input);
        rest = message == null ? null : thread.reader.rest();
        garbledBytes += thread.reader.garbledBytes();
        if (message != null) {
            arrivals.senderClock.onMessage(message);
        }
        if (session == null && garbledBytes > 0) {
            logOut("begin with a FIX.4.4 Logon; check BodyLength and CheckSum");
        } else if (thread.reader.sawAnotherVersion()) {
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

    private void onFirstMessage(Message message) {
        sender = Logon.senderTo(message, thread, outbox);
        try {
            Malformed flaw = thread.reader.flaw();
            if (flaw != null) {
                throw flaw;
            }
            Logon logon = Logon.read(message, null);
            byte[] frame = message.frame();
            server.awaitStart(logon.graceMs() != 0, () -> place(logon, frame));
        } catch (Malformed e) {
            logOut(e.text);
        }
    }

    private void place(Logon logon, byte[] frame) {
        Login login = admit(logon);
        if (closed || login == null) {
            return;
        }
        if (server.serves(login)) {
            open(logon);
        } else if (!server.passOn(login, logon, () -> detach(frame))) {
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
        Login login = thread.core.authenticate(logon.key());
        if (login == null) {
            logOut(thread.core.isSurelyBad(logon.key()) ? Logins.NO_SUCH_KEY : Logins.OUT_OF_TOUCH);
            return null;
        }
        String bar = logon.dropCopy() ? login.barToReading() : login.barToTrading();
        if (bar != null) {
            logOut(bar);
            return null;
        }
        return login;
    }

    private void open(Logon logon) {
        Login login = admit(logon);
        if (closed || login == null) {
            return;
        }
        if (!server.admit(this, login)) {
            logOut("this gateway has all the FIX sessions it can take");
        } else if (claim == null && NameClaim.isNeededFor(logon)) {
            claim = new NameClaim(thread, login, logon, found -> open(logon.withSession(found)), this::logOut);
        } else {
            gate.setOwner(login.firm().id());
            session = new FixSession(shares, this, arrivals, Objects.requireNonNull(sender), login, logon);
        }
    }
}
