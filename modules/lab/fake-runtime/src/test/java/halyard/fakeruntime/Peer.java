package halyard.fakeruntime;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.runtime.Address;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** A loop that records what its links hear. */
final class Peer implements LinkHandler {
    static final long MS = 1_000_000;
    static final Address ADDRESS = new Address("server", 1);
    static final int MAX_FRAME = 100;

    final FakeLoop loop;
    final List<String> heard = new ArrayList<>();
    final List<Link> links = new ArrayList<>();
    Consumer<DirectBuffer> onFrame = frame -> {};

    Peer(FakeWorld world, int zone) {
        loop = world.newLoop("zone" + zone, zone);
    }

    Peer listening() {
        loop.listen(ADDRESS, MAX_FRAME, link -> {
            links.add(link);
            return this;
        });
        return this;
    }

    Peer connecting() {
        links.add(loop.connect(ADDRESS, MAX_FRAME, this));
        return this;
    }

    Link link() {
        return links.get(0);
    }

    void send(String text) {
        link().commit(link().claim(text.length()).putStringWithoutLengthAscii(0, text));
    }

    @Override
    public void onOpen(Link link) {
        heard.add("open");
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame, int length) {
        assertThat(frame.capacity()).isEqualTo(length);
        heard.add(frame.getStringWithoutLengthAscii(0, length));
        onFrame.accept(frame);
    }

    @Override
    public void onOversizedFrame(Link link, long length) {
        send("too long: " + length);
    }

    @Override
    public void onClosed(Link link) {
        heard.add("closed");
    }
}
