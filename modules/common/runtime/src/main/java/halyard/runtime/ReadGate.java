package halyard.runtime;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Decides whether an accepted socket is read: its protocol must want input, and it must have its {@link ReadTurns turn}. */
public final class ReadGate extends ChannelDuplexHandler {
    private final ReadTurns turns;
    private final Channel channel;
    private final InputClock clock;
    private @Nullable ArrayDeque<ReadGate> queue;
    private boolean wanted = true;
    private boolean queued;
    private boolean waits;

    ReadGate(ReadTurns turns, Channel channel, InputClock clock) {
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
        queue = turns.queueOf(owner);
    }

    public void setWanted(boolean wanted) {
        this.wanted = wanted;
        apply();
    }

    void onTurn() {
        queued = false;
        if (waits) {
            waits = false;
            apply();
        }
    }

    /** Its socket has gone to another loop, and a turn that is still to come here must leave it alone. */
    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        waits = false;
    }

    /** A decoder that has passed nothing on asks for more, even while reading is paused. */
    @Override
    public void read(ChannelHandlerContext context) {
        if (!waits) {
            context.read();
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (queue != null && !queued && clock.readMuch()) {
            queued = true;
            waits = !turns.join(queue, this);
            apply();
        }
        context.fireChannelReadComplete();
    }

    private void apply() {
        channel.config().setAutoRead(wanted && !waits);
    }
}
