package halyard.gateway.feed;

import halyard.gateway.queries.View;
import halyard.gateway.queries.ViewPart;
import halyard.gateway.reports.Place;
import halyard.gateway.reports.Reader;
import halyard.gateway.reports.ShardReports;
import halyard.orders.ByteReader;
import halyard.orders.InstrumentStatus;
import halyard.orders.OpenOrder;
import halyard.orders.RejectCause;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends a subscriber one shard's books, and then starts its feed from that very position. */
final class SnapshotView extends View {

    private final ShardReports shard;
    private final Reader reader;
    private final FeedListener client;
    /** Those of its subscription, itself included. */
    private final List<SnapshotView> all;

    private Place place = Place.after(0);

    SnapshotView(ShardReports shard, Reader reader, FeedListener client, List<SnapshotView> all) {
        super(scopeOf(reader.instruments));
        this.all = all;
        this.shard = shard;
        this.reader = reader;
        this.client = client;
        shard.streams.expect(reader);
    }

    /** Like a query's answer, it must hold all that was acked before now. */
    void start() {
        shard.fresh.await(reader::hasEnded, position -> {
            freshPosition = position;
            shard.queries.start(this);
        });
    }

    private static Scope scopeOf(int @Nullable [] instruments) {
        if (instruments != null && instruments.length == 0) {
            return Scope.noOrders();
        }
        return new Scope(1, Integer.MAX_VALUE, instruments == null ? new int[0] : instruments);
    }

    @Override
    public int firm() {
        return reader.caller.firmId();
    }

    @Override
    public boolean isAbandoned() {
        return reader.hasEnded();
    }

    /** One at a time, or a slow reader would leave each without a request for so long that its replica drops it. */
    @Override
    public boolean isReady() {
        return reader.caller.outflow.hasRoom() && (isUnderWay() || all.stream().noneMatch(SnapshotView::isUnderWay));
    }

    private boolean isUnderWay() {
        return state == State.ASKED || state == State.PAUSED;
    }

    @Override
    public void onViewStart(ViewPart part, long position, long historyOffset, ByteReader sequences) {
        place = new Place(position, historyOffset, null);
        boolean wantsNone = wantsNone();
        boolean first = true;
        do {
            part.readSequences(sequences);
            if (wantsNone) {
                part.clear();
            }
            send(part, first, false);
            first = false;
        } while (!wantsNone && sequences.hasMore());
    }

    @Override
    public void onViewStatuses(List<InstrumentStatus> restricted) {
        if (!wantsNone()) {
            SnapshotStatuses.send(client, shard.index, place.position(), restricted);
        }
    }

    @Override
    public void onViewPage(ViewPart part, boolean last, ByteReader orders) {
        do {
            part.readOrders(orders, SnapshotView::keepShownPart);
            send(part, false, last && !orders.hasMore());
        } while (orders.hasMore());
        if (last) {
            shard.streams.addAt(reader, place);
        }
    }

    @Override
    public void onFailed(RejectCause cause) {
        retryLater();
    }

    /** Returns whether there is one. */
    private static boolean keepShownPart(OpenOrder order) {
        order.openQuantity = order.details.shownOf(order.openQuantity);
        return order.openQuantity > 0;
    }

    private boolean wantsNone() {
        return reader.instruments != null && reader.instruments.length == 0;
    }

    private void send(ViewPart part, boolean first, boolean last) {
        part.position = place.position();
        part.era = shard.era();
        part.first = first;
        part.last = last;
        client.onSnapshot(part);
    }
}
