package halyard.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import halyard.adapter.WarmUpScript;
import halyard.orders.Action;
import halyard.venue.Instrument;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Plays a script at a text port. It keeps little unanswered, or cold code would only learn to reject. */
final class WarmUpClient extends SimpleChannelInboundHandler<ByteBuf> {
    private static final int WINDOW = 64;

    private final WarmUpScript script;
    private final Iterator<String> greetings;
    private final StringBuilder unsent = new StringBuilder();
    private @Nullable Channel channel;
    private boolean isGreeted;
    private boolean hasEnded;
    private int unanswered;
    private int answers;

    WarmUpClient(WarmUpScript script) {
        this.script = script;
        greetings = script.greetings().iterator();
    }

    boolean isReady() {
        return isGreeted || hasEnded;
    }

    boolean hasHadItsTurn() {
        return hasEnded || answers > 0;
    }

    int unanswered() {
        return hasEnded ? 0 : unanswered;
    }

    int answers() {
        return answers;
    }

    /** Returns false if it has no room. */
    boolean submit(Action action, Instrument instrument, boolean resubmission) {
        boolean hasRoom = isGreeted && !hasEnded && unanswered < WINDOW;
        if (hasRoom) {
            unanswered++;
            unsent.append(script.request(action, instrument, resubmission));
        }
        return hasRoom;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A channel's failures also reach its pipeline.
    void flush() {
        if (channel != null && !unsent.isEmpty()) {
            channel.writeAndFlush(
                    Unpooled.wrappedBuffer(unsent.toString().getBytes(ISO_8859_1)), channel.voidPromise());
            unsent.setLength(0);
        }
    }

    void end() {
        hasEnded = true;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        channel = context.channel();
        greet();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {
        if (!isGreeted) {
            greet();
            return;
        }
        String heard = input.toString(ISO_8859_1);
        String mark = script.markOfAnswers();
        for (int at = heard.indexOf(mark); at >= 0 && unanswered > 0; at = heard.indexOf(mark, at + 1)) {
            unanswered--;
            answers++;
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        end();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        end();
    }

    private void greet() {
        isGreeted = !greetings.hasNext();
        if (!isGreeted) {
            unsent.append(greetings.next());
            flush();
        }
    }
}
