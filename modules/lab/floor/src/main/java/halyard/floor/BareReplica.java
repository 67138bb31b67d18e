package halyard.floor;

import halyard.orders.Site;
import halyard.runtime.Link;
import halyard.runtime.Loop;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One site's copy of a journal. The primary ships each record while its own disk syncs. Each side tells the other what
 * it has synced, and acks to its own site's gateway what both have.
 */
final class BareReplica extends Stage {
    private final Loop loop;
    private final Layout layout;
    private final int number;
    private final Site site;
    private final boolean isPrimary;
    private final BareJournal journal;
    private @Nullable Link toPeer;
    private @Nullable Link gateway;
    private long announced;
    private long peerSynced;
    private long acked;

    BareReplica(Loop loop, Layout layout, int number, Site site, BareJournal journal) {
        this.loop = loop;
        this.layout = layout;
        this.number = number;
        this.site = site;
        this.isPrimary = Layout.primaryOf(number) == site;
        this.journal = journal;
    }

    @Override
    void open() {
        loop.listen(layout.replica(number, site, site), Wire.RECORD_LENGTH, link -> this);
    }

    @Override
    void connect() {
        toPeer = loop.connect(layout.replica(number, site, site.nearest()), Wire.RECORD_LENGTH, this);
    }

    @Override
    boolean isConnected() {
        return toPeer != null && toPeer.isOpen() && gateway != null;
    }

    @Override
    public void onFrame(Link link, DirectBuffer frame, int length) {
        if (length == Wire.SUBSCRIBE_LENGTH) {
            gateway = link;
        } else if (length == Wire.SYNCED_LENGTH) {
            peerSynced = frame.getLong(0);
        } else if (!isPrimary) {
            journal.append(frame);
        } else if (journal.appended() - acked < BareJournal.CAPACITY / 2) {
            // The other half is for the standby, which may not yet have acked what we have.
            journal.append(frame);
            Wire.send(Objects.requireNonNull(toPeer), frame, 0);
        }
    }

    @Override
    public long work(long nowNs) {
        journal.startWrites();
        if (toPeer != null && journal.synced() > announced) {
            announced = journal.synced();
            toPeer.claim(Wire.SYNCED_LENGTH).putLong(0, announced);
            toPeer.commit(Wire.SYNCED_LENGTH);
        }
        for (long safe = Math.min(journal.synced(), peerSynced); gateway != null && acked < safe; acked++) {
            int offset = BareJournal.offsetOf(acked);
            if (journal.records().getInt(offset + Wire.SITE_OFFSET) == site.ordinal()) {
                Wire.sendUnlessFull(gateway, journal.records(), offset);
            }
        }
        return Long.MAX_VALUE;
    }
}
