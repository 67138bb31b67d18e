package halyard.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A bare link on a loop of its own, which keeps the frames that it hears. */
final class Wire implements LinkHandler {
    final ArrayDeque<DirectBuffer> heard = new ArrayDeque<>();
    boolean closed;

    private final FakeLoop loop;
    private final Link link;

    Wire(FakeWorld world, Site site, Address address) {
        loop = world.newLoop("wire", site.ordinal());
        loop.start(unused -> nowNs -> Long.MAX_VALUE);
        link = loop.connect(address, 1 << 20, this);
        assertThat(world.runUntil(link::isOpen, FuzzedVenue.SECOND)).isTrue();
    }

    void send(byte[] frame) {
        link.claim(frame.length).putBytes(0, frame);
        link.commit(frame.length);
    }

    void end() {
        loop.kill();
    }

    @Override
    public void onFrame(Link from, DirectBuffer frame, int length) {
        byte[] bytes = new byte[length];
        frame.getBytes(0, bytes);
        heard.add(new UnsafeBuffer(bytes));
    }

    @Override
    public void onClosed(Link from) {
        closed = true;
    }
}
