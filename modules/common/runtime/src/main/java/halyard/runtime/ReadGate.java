package halyard.runtime;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.ChannelInputShutdownReadComplete;
import io.netty.channel.socket.SocketChannel;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an accepted socket is read: its protocol must want input, and it must have its {@link ReadTurns turn}.
 * It also charges the socket's work to its owner's {@link Share}, and keeps in order what there is no time for.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing more can be done if closing fails.
public final class ReadGate extends ChannelDuplexHandler {
    /** About what the system call took, which was over before the gate heard of it. */
    private static final long READ_COST_NS = 5000;

    private final ChannelLoop loop;
    private final ReadTurns turns;
    private final SocketChannel channel;
    private final InputClock clock;
    /** Input and steps that wait for the owner's time. The socket is not read meanwhile. */
    private final ArrayDeque<Object> deferred = new ArrayDeque<>(0);

    private @Nullable ChannelHandlerContext own;
    /** A member of the venue has none. */
    private @Nullable Share share;

    /** Null if the end of the input closes the socket. */
    private @Nullable Runnable afterInput;

    private boolean wanted = true;
    private boolean queued;
    private boolean waits;
    private boolean inLine;
    private boolean interrupted;
    private boolean working;
    private boolean discards;
    private boolean inputEnded;
    private int readsPerTurn = 1;
    private int allowances = 1;
    private long workBeganNs;
    /** Grows with the time that it has cost. */
    private long servedNs;

    private long rank;
    private long deferredBytes;
    private long protocolBytes;
    private long countedBytes;

    ReadGate(ChannelLoop loop, ReadTurns turns, SocketChannel channel, InputClock clock) {
        this.loop = loop;
        this.turns = turns;
        this.channel = channel;
        this.clock = clock;
    }

    /** Of a channel that {@link Sockets} has accepted, and that is still open. */
    public static ReadGate of(Channel accepted) {
        return accepted.pipeline().get(ReadGate.class);
    }

    /** From now on it shares its turns with that owner's other sockets. */
    public void setOwner(int owner) {
        Share next = turns.shareOf(owner);
        if (share != null) {
            share.recount(this, countedBytes, 0);
            leaveLine();
        }
        share = next;
        servedNs = 0;
        countedBytes = 0;
        recount();
        joinLine();
    }

    /** From now on it shares its turns with all who have shown no key. */
    public void setNoOwner() {
        setOwner(ReadTurns.STRANGERS);
    }

    /**
     * Keeps the socket open for output when its peer has no more to send. The task then runs, perhaps more than once,
     * after all the input has been passed on. Null has the socket closed at that point, as it is by default.
     */
    public void setAfterInput(@Nullable Runnable task) {
        afterInput = task;
        channel.config().setAllowHalfClosure(task != null || !deferred.isEmpty());
    }

    public void setWanted(boolean wanted) {
        this.wanted = wanted;
        apply();
    }

    /** Says how much memory its protocol holds for unfinished input. This, or another of the owner's, may be closed for it. */
    public void setKept(long bytes) {
        protocolBytes = bytes;
        recount();
    }

    /** Whether its owner has time left in this turn. */
    public boolean hasTime() {
        return share == null || share.leftNs() > (working ? loop.nanoTime() - workBeganNs : 0);
    }

    /** Whether new work may be done now, since there is time and none waits for it. */
    public boolean isFree() {
        return share == null || (!share.hasWaiting() && deferred.isEmpty() && hasTime());
    }

    /** Runs a step now, at the owner's cost. */
    public void charge(Runnable step) {
        perform(step);
    }

    /** Runs a step when the owner has time, unless the socket closes first. */
    public void defer(Runnable step) {
        if (!discards) {
            deferred.add(step);
            joinLine();
        }
    }

    /** Like {@link #defer}, for the rest of a read. It goes before all else of the owner's, so that such rests are few. */
    public void resume(Runnable rest) {
        if (!discards) {
            leaveLine();
            interrupted = true;
            deferred.addFirst(rest);
            joinLine();
        }
    }

    /** While turns are short. */
    void setReadsPerTurn(int reads) {
        readsPerTurn = reads;
        channel.config()
                .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
                .maxMessagesPerRead(reads * allowances);
    }

    /** TLS has its own end of input, which comes in the middle of a read. */
    static void onCloseNotify(Channel channel) {
        ReadGate gate = channel.pipeline().get(ReadGate.class);
        if (gate == null || gate.afterInput == null) {
            channel.close();
        } else {
            gate.defer(() -> gate.inputEnded = true);
        }
    }

    /** From now on input is only read so that the close is no reset. Its end closes the socket once all is sent. */
    void linger() {
        afterInput = () -> channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        wanted = true;
        discardInput();
    }

    private void discardInput() {
        discards = true;
        leaveLine();
        while (!deferred.isEmpty()) {
            ReferenceCountUtil.release(deferred.remove());
        }
        deferredBytes = 0;
        recount();
        onCaughtUp();
    }

    void abort() {
        afterInput = null;
        protocolBytes = 0;
        discardInput();
        Sockets.abort(channel);
    }

    /** Does all that is deferred, whatever the time. Returns whether the input has ended. */
    boolean drain() {
        while (!deferred.isEmpty()) {
            leaveLine();
            takeStep();
        }
        return inputEnded;
    }

    /** The end must not overtake deferred work. */
    void endInput() {
        inputEnded = true;
        if (deferred.isEmpty()) {
            onCaughtUp();
        }
    }

    long rank() {
        return rank;
    }

    /** Does the first of what is deferred. */
    void takeStep() {
        inLine = false;
        interrupted = false;
        loop.noteTime();
        Object step = deferred.remove();
        if (step instanceof ByteBuf input) {
            deferredBytes -= input.capacity();
            recount();
            perform(input);
            context().fireChannelReadComplete();
        } else {
            perform(step);
        }
        if (deferred.isEmpty()) {
            onCaughtUp();
        } else {
            joinLine();
        }
    }

    void onTurn() {
        queued = false;
        if (share != null && allowances != turns.allowances()) {
            allowances = turns.allowances();
            setReadsPerTurn(readsPerTurn);
        }
        if (waits) {
            waits = false;
            apply();
        }
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        own = context;
    }

    /** Its socket has closed or gone to another loop, and a turn that is still to come here must leave it alone. */
    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        waits = false;
        wanted = false;
        inputEnded = false;
        afterInput = null;
        protocolBytes = 0;
        discardInput();
        share = null;
    }

    /** A decoder that has passed nothing on asks for more, even while reading is paused. */
    @Override
    public void read(ChannelHandlerContext context) {
        if (!waits && deferred.isEmpty()) {
            context.read();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf input = (ByteBuf) message;
        boolean free = isFree();
        if (share != null) {
            share.charge(READ_COST_NS);
        }
        if (discards) {
            input.release();
        } else if (free) {
            perform(input);
        } else {
            ByteBuf kept = fitted(input);
            deferred.add(kept);
            deferredBytes += kept.capacity();
            joinLine();
            recount();
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (!clock.readMuch()) {
            turns.onQuietRead();
        } else if (share != null && !queued) {
            queued = true;
            waits = !turns.join(share.readers, this);
            apply();
        }
        context.fireChannelReadComplete();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent || event instanceof ChannelInputShutdownReadComplete) {
            endInput();
        } else {
            context.fireUserEventTriggered(event);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        discardInput();
        context.fireChannelInactive();
    }

    private void perform(Object step) {
        Share payer = working ? null : share;
        if (payer != null) {
            working = true;
            workBeganNs = loop.nanoTime();
        }
        try {
            if (step instanceof Runnable runnable) {
                runnable.run();
            } else {
                context().fireChannelRead(step);
            }
        } finally {
            if (payer != null) {
                working = false;
                pay(payer, loop.nanoTime() - workBeganNs);
            }
        }
    }

    /** A logon changes the owner on the way, and then both pay. */
    private void pay(Share payer, long spanNs) {
        payer.charge(spanNs);
        if (share != null) {
            if (!share.equals(payer)) {
                share.charge(spanNs);
            }
            servedNs = Math.max(servedNs, share.servedRank()) + spanNs;
        }
    }

    private void joinLine() {
        if (share != null && !inLine && !deferred.isEmpty()) {
            inLine = true;
            rank = interrupted ? Long.MIN_VALUE : Math.max(servedNs, share.servedRank());
            turns.defer(share, this);
            channel.config().setAllowHalfClosure(true);
            apply();
        }
    }

    private void leaveLine() {
        if (share != null && inLine) {
            inLine = false;
            share.remove(this);
        }
    }

    private void onCaughtUp() {
        if (channel.isOpen()) {
            channel.config().setAllowHalfClosure(afterInput != null);
            if (!inputEnded) {
                apply();
            } else if (afterInput != null) {
                afterInput.run();
            } else {
                channel.close();
            }
        }
    }

    private void recount() {
        long bytes = deferredBytes + protocolBytes;
        if (share != null && bytes != countedBytes) {
            long before = countedBytes;
            countedBytes = bytes;
            share.recount(this, before, bytes);
            if (bytes > before) {
                share.limitMemory();
            }
        }
    }

    private void apply() {
        channel.config().setAutoRead(wanted && !waits && deferred.isEmpty());
    }

    private ChannelHandlerContext context() {
        return Objects.requireNonNull(own);
    }

    /** A read's buffer is large however little came. */
    private ByteBuf fitted(ByteBuf input) {
        int length = input.readableBytes();
        if (length > input.capacity() / 2) {
            return input;
        }
        ByteBuf copy = channel.alloc().directBuffer(length).writeBytes(input);
        input.release();
        return copy;
    }
}
