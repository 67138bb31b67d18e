package halyard.runtime;

import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.util.ArrayDeque;

/**
 * Spreads a client's TLS handshakes over its loop's turns. When hundreds of sessions move at once, their timers would otherwise
 * wait for all of them. Those that have begun go first, so a session's spare dials are mostly given up before they cost anything.
 */
final class HandshakePace {
    private final ChannelLoop loop;
    private final ArrayDeque<Gate> line = new ArrayDeque<>();

    HandshakePace(ChannelLoop loop) {
        this.loop = loop;
    }

    ChannelHandler inFrontOf(SslHandler tls) {
        return new Gate(tls);
    }

    private final class Gate extends ChannelInboundHandlerAdapter {
        private final SslHandler tls;
        private final ArrayDeque<Runnable> steps = new ArrayDeque<>(0);

        Gate(SslHandler tls) {
            this.tls = tls;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            line.addLast(this);
            defer(context::fireChannelActive);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object input) {
            if (tls.handshakeFuture().isDone()) {
                catchUp();
                context.fireChannelRead(input);
            } else {
                line.addFirst(this);
                defer(() -> context.fireChannelRead(input).fireChannelReadComplete());
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            catchUp();
            context.fireChannelInactive();
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            catchUp();
            context.fireExceptionCaught(cause);
        }

        private void defer(Runnable step) {
            steps.add(step);
            loop.admit(() -> line.remove().catchUp());
        }

        private void catchUp() {
            while (!steps.isEmpty()) {
                steps.remove().run();
            }
        }
    }
}
