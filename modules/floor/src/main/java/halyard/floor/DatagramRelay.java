package halyard.floor;

import halyard.relay.Route;
import halyard.runtime.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Holds each datagram between North and South for 1 ms, as the relay does with TCP. It polls without rest. */
final class DatagramRelay implements Runnable {
    private static final long ONE_WAY_NS = 1_000_000;
    private static final int MAX_DATAGRAM = 8192;
    private static final int MAX_HELD = 4096;
    private static final int SOCKET_BUFFER = 2 << 20;

    private record Held(long dueNs, DatagramChannel via, SocketAddress to, ByteBuffer bytes) {}

    private final Selector selector = Selector.open();
    private final ArrayDeque<Held> held = new ArrayDeque<>();
    private final ArrayDeque<ByteBuffer> spare = new ArrayDeque<>();
    private final Consumer<SelectionKey> onReady = key -> ((Runnable) key.attachment()).run();

    private interface Onward {
        void hold(SocketAddress sender, ByteBuffer bytes) throws IOException;
    }

    DatagramRelay(List<Route> routes) throws IOException {
        for (Route route : routes) {
            DatagramChannel entrance = open(socketOf(route.entrance()));
            SocketAddress target = socketOf(route.target());
            Map<SocketAddress, DatagramChannel> exits = new HashMap<>();
            read(entrance, (sender, bytes) -> {
                DatagramChannel exit = exits.get(sender);
                if (exit == null) {
                    exit = open(new InetSocketAddress(route.entrance().host(), 0));
                    exits.put(sender, exit);
                    read(exit, (receiver, answer) -> hold(entrance, sender, answer));
                }
                hold(exit, target, bytes);
            });
        }
    }

    @Override
    public void run() {
        try {
            while (true) {
                selector.selectNow(onReady);
                while (!held.isEmpty() && held.element().dueNs <= System.nanoTime()) {
                    Held due = held.remove();
                    due.via.send(due.bytes, due.to);
                    spare.push(due.bytes);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void hold(DatagramChannel via, SocketAddress to, ByteBuffer bytes) {
        held.add(new Held(System.nanoTime() + ONE_WAY_NS, via, to, bytes));
    }

    private void read(DatagramChannel channel, Onward onward) throws IOException {
        channel.register(selector, SelectionKey.OP_READ, (Runnable) () -> {
            if (held.size() >= MAX_HELD) {
                return;
            }
            ByteBuffer bytes = spare.isEmpty() ? ByteBuffer.allocateDirect(MAX_DATAGRAM) : spare.pop();
            try {
                SocketAddress sender = channel.receive(bytes.clear());
                if (sender != null) {
                    onward.hold(sender, bytes.flip());
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private static DatagramChannel open(SocketAddress address) throws IOException {
        var channel = DatagramChannel.open().setOption(StandardSocketOptions.SO_RCVBUF, SOCKET_BUFFER);
        channel.bind(address).configureBlocking(false);
        return channel;
    }

    private static SocketAddress socketOf(Address address) {
        return new InetSocketAddress(address.host(), address.port());
    }
}
