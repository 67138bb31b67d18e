package halyard.fakeruntime;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.runtime.Address;
import halyard.runtime.Dials;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

final class DialsTest {
    private static final long MS = 1_000_000;
    private static final Address SERVER = new Address("server", 1);
    private static final LinkHandler DEAF = new LinkHandler() {
        @Override
        public void onFrame(Link link, DirectBuffer frame, int length) {}

        @Override
        public void onClosed(Link link) {}
    };

    @Test
    void oneOpensThoughAHandshakeTakesLongerThanTheUsualLife() {
        var world = new FakeWorld(1);
        world.network().lengthen(0, 1, 600 * MS);
        world.newLoop("server", 1).listen(SERVER, 100, link -> DEAF);
        FakeLoop client = world.newLoop("client", 0);
        List<Link> dialled = new ArrayList<>();
        var dials = new Dials(
                () -> {
                    dialled.add(client.connect(SERVER, 100, DEAF));
                    return dialled.get(dialled.size() - 1);
                },
                60 * MS,
                960 * MS);
        client.start(started -> nowNs -> {
            dials.work(nowNs);
            return nowNs + 20 * MS;
        });

        assertThat(world.runUntil(() -> dialled.stream().anyMatch(Link::isOpen), 1_300 * MS))
                .isTrue();
    }
}
