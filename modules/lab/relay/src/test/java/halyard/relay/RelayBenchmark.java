package halyard.relay;

import halyard.fakeruntime.FreePorts;
import halyard.orders.Site;
import halyard.runtime.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * The near link's CPU time under traffic like a venue's. A lane that polls always takes a whole core, so its work shows only
 * on fewer than 16 cores. docs/scenarios.md has the command.
 */
public final class RelayBenchmark {
    /** Four journals, and four gateways' links to two remote primaries each. */
    private static final int CONNECTIONS = 12;

    private static final long WARM_UP_NS = 2_000_000_000L;
    private static final long MEASURED_NS = 3_000_000_000L;
    private static final LongAdder BYTES = new LongAdder();
    private static final LongAdder WRITES = new LongAdder();

    private RelayBenchmark() {}

    /** The arguments are megabytes a second, both ways together, and the microseconds between an end's writes. */
    public static void main(String[] arguments) throws IOException {
        long gapNs = 1000 * Long.parseLong(arguments[1]);
        int length = (int) (Long.parseLong(arguments[0]) * gapNs / 1000 / (2 * CONNECTIONS));
        ServerSocketChannel server =
                ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        var target = new Address("127.0.0.1", server.socket().getLocalPort());
        var routes = new ArrayList<Route>();
        for (int i = 0; i < CONNECTIONS; i++) {
            routes.add(new Route(Site.NORTH, FreePorts.one(), target));
        }
        new Relay(RelaySettings.between(Site.NORTH, Site.SOUTH, FreePorts.one()), System.err::println).start(routes);
        for (Route route : routes) {
            var entrance = new InetSocketAddress(
                    route.entrance().host(), route.entrance().port());
            List<SocketChannel> ends = List.of(SocketChannel.open(entrance), server.accept());
            new Thread(() -> exchange(ends, length, gapNs)).start();
        }

        LockSupport.parkNanos(WARM_UP_NS);
        BYTES.reset();
        WRITES.reset();
        long beforeNs = lanesCpuNs();
        LockSupport.parkNanos(MEASURED_NS);
        double tookNs = lanesCpuNs() - beforeNs;
        System.out.printf(
                Locale.ROOT,
                "carried %.0f MB/s in %,.0f writes/s on %.2f cores%n",
                BYTES.sum() * 1e3 / MEASURED_NS,
                WRITES.sum() * 1e9 / MEASURED_NS,
                tookNs / MEASURED_NS);
        System.exit(0);
    }

    private static void exchange(List<SocketChannel> ends, int length, long gapNs) {
        ByteBuffer buffer = ByteBuffer.allocateDirect(1 << 20);
        try {
            for (SocketChannel end : ends) {
                end.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
            }
            for (long dueNs = System.nanoTime(); ; LockSupport.parkNanos(dueNs - System.nanoTime())) {
                // Like a node, an end that is late writes more at once.
                long turns = 1 + Math.max(0, System.nanoTime() - dueNs) / gapNs;
                dueNs += turns * gapNs;
                for (SocketChannel end : ends) {
                    end.write(buffer.clear().limit((int) Math.min(buffer.capacity(), turns * length)));
                    WRITES.increment();
                    BYTES.add(end.read(buffer.clear()));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long lanesCpuNs() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        return Arrays.stream(threads.getThreadInfo(threads.getAllThreadIds()))
                .filter(Objects::nonNull)
                .filter(thread -> thread.getThreadName().startsWith("link-"))
                .mapToLong(thread -> threads.getThreadCpuTime(thread.getThreadId()))
                .sum();
    }
}
