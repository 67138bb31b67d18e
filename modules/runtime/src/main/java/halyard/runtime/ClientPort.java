package halyard.runtime;

import io.netty.channel.socket.SocketChannel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A port whose links all belong to one loop, however many threads carry their bytes. A socket's read and write cost ten
 * times what the loop does with an action, so past the first few, connections go to {@link Porter}s.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Adding a listener can't fail.
final class ClientPort {
    /** Without spare cores, porters would only add work. */
    static final int OWN_CONNECTIONS = Runtime.getRuntime().availableProcessors() < 4 ? Integer.MAX_VALUE : 64;

    /** Another porter starts when each has this many. */
    private static final int CONNECTIONS_A_PORTER = 128;

    private static final int MOST_PORTERS = 2;

    private final NettyLoop loop;
    private final Address address;
    private final int maxFrameLength;
    private final int maxOwnConnections;
    private final Function<Link, LinkHandler> acceptor;
    private final Consumer<SocketChannel> greeter;
    private final List<Porter> porters = new ArrayList<>();
    private int ownConnections;

    ClientPort(
            NettyLoop loop,
            Address address,
            int maxFrameLength,
            Function<Link, LinkHandler> acceptor,
            int maxOwnConnections) {
        this.loop = loop;
        this.maxOwnConnections = maxOwnConnections;
        this.address = address;
        this.maxFrameLength = maxFrameLength;
        this.acceptor = acceptor;
        greeter = loop.greeterOfClients(address, maxFrameLength, acceptor);
    }

    void listen() {
        loop.sockets().accept(address, loop.sockets().doorkeeper().clientGapNs(address), this::onAccepted);
    }

    private void onAccepted(SocketChannel channel) {
        if (ownConnections < maxOwnConnections) {
            ownConnections++;
            loop.sockets().adopt(channel, greeter);
            channel.closeFuture().addListener(closed -> ownConnections--);
        } else {
            loop.guard(() -> leastBusyPorter().adopt(channel));
        }
    }

    private Porter leastBusyPorter() {
        Porter best = porters.stream()
                .min(Comparator.comparingInt(Porter::connections))
                .orElse(null);
        if (best == null || (best.connections() >= CONNECTIONS_A_PORTER && porters.size() < MOST_PORTERS)) {
            best = new Porter(loop, "porter-" + (porters.size() + 1), address, maxFrameLength, acceptor);
            porters.add(best);
        }
        return best;
    }
}
