package halyard.floor;

import halyard.orders.Site;
import halyard.runtime.Link;
import halyard.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Passes its client's records to their primaries, and its local replicas' acks back. */
final class BareGateway extends Stage {
    private final Loop loop;
    private final Layout layout;
    private final Site site;
    private final List<Link> primaries = new ArrayList<>();
    private final List<Link> localReplicas = new ArrayList<>();
    private @Nullable Link client;

    BareGateway(Loop loop, Layout layout, Site site) {
        this.loop = loop;
        this.layout = layout;
        this.site = site;
    }

    @Override
    void open() {
        loop.listen(layout.gateway(site), Wire.RECORD_LENGTH, link -> {
            client = link;
            return this;
        });
    }

    @Override
    void connect() {
        for (int journal = 0; journal < layout.journals(); journal++) {
            Site home = Layout.primaryOf(journal);
            Link local = loop.connect(layout.replica(journal, site, site), Wire.RECORD_LENGTH, this);
            localReplicas.add(local);
            primaries.add(
                    home == site ? local : loop.connect(layout.replica(journal, site, home), Wire.RECORD_LENGTH, this));
        }
    }

    @Override
    boolean isConnected() {
        return primaries.stream().allMatch(Link::isOpen)
                && localReplicas.stream().allMatch(Link::isOpen);
    }

    @Override
    public void onOpen(Link link) {
        if (localReplicas.contains(link)) {
            link.claim(Wire.SUBSCRIBE_LENGTH);
            link.commit(Wire.SUBSCRIBE_LENGTH);
        }
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame, int length) {
        Link next = link == client ? primaries.get(frame.getInt(Wire.JOURNAL_OFFSET)) : Objects.requireNonNull(client);
        Wire.sendUnlessFull(next, frame, 0);
    }
}
