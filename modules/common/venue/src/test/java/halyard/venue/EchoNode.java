package halyard.venue;

import halyard.runtime.Address;
import halyard.runtime.BlockingLink;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.NettyLoop;
import halyard.runtime.Role;
import halyard.runtime.Security;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A loop that listens, and answers each frame with its name, the caller's roles and the frame. */
final class EchoNode implements LinkHandler, AutoCloseable {
    static final int MAX_FRAME = 1 << 20;
    static final Duration LIMIT = Duration.ofSeconds(20);

    final AtomicInteger accepted = new AtomicInteger();
    final List<String> notices = new CopyOnWriteArrayList<>();

    /** Whoever holds it stops the loop, while the operating system goes on taking connections. */
    final Semaphore freezer = new Semaphore(1);

    private final String name;
    private final NettyLoop loop;

    EchoNode(String name, Security security, Address address, boolean forClients) {
        this.name = name;
        loop = new NettyLoop(name, 0, failure -> notices.add("failed: " + failure));
        loop.secureWith(security, notices::add);
        loop.start(started -> {
            if (forClients) {
                started.listenForClients(address, MAX_FRAME, this::accept);
            } else {
                started.listen(address, MAX_FRAME, this::accept);
            }
            return nowNs -> {
                freezer.acquireUninterruptibly();
                freezer.release();
                return nowNs + 10_000_000;
            };
        });
    }

    static BlockingLink dial(Security security, Address address) throws IOException {
        return BlockingLink.open(security, address, MAX_FRAME, LIMIT);
    }

    static String ask(Security security, Address address, String text) throws IOException {
        try (BlockingLink link = dial(security, address)) {
            return ask(link, text);
        }
    }

    static String ask(BlockingLink link, String text) throws IOException {
        link.send(new UnsafeBuffer(text.getBytes(StandardCharsets.US_ASCII)), text.length());
        DirectBuffer answer = link.receive(LIMIT);
        return answer.getStringWithoutLengthAscii(0, answer.capacity());
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame, int length) {
        String answer = name + " "
                + Arrays.stream(Role.values()).filter(link::isFrom).toList() + " "
                + frame.getStringWithoutLengthAscii(0, length);
        link.commit(link.claim(answer.length()).putStringWithoutLengthAscii(0, answer));
    }

    @Override
    public void onClosed(Link link) {}

    @Override
    public void close() {
        loop.close();
    }

    private LinkHandler accept(Link link) {
        accepted.incrementAndGet();
        return this;
    }
}
