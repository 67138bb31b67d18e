package halyard.gateway.feed;

import halyard.gateway.directory.Instruments;
import halyard.gateway.queries.Asker;
import halyard.gateway.queries.FreshQuery;
import halyard.gateway.queries.Freshness;
import halyard.gateway.queries.Queries;
import halyard.gateway.queries.View;
import halyard.gateway.queries.ViewPart;
import halyard.gateway.reports.Place;
import halyard.orders.ByteReader;
import halyard.orders.InstrumentStatus;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import halyard.venue.Instrument;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the trading status of one instrument, or of all, at a fresh position of each shard concerned. */
final class TradingStatusQuery {
    private final Asker asker;
    private final Instruments instruments;
    private final int instrumentOrAll;
    private final List<Queries> shards;
    private final StatusListener listener;
    private final @Nullable StatusWatch watch;
    private final Map<Integer, InstrumentStatus> restricted = new HashMap<>();
    private int unread;
    private boolean over;

    TradingStatusQuery(
            Asker asker,
            Instruments instruments,
            int instrumentOrAll,
            List<Queries> shards,
            StatusListener listener,
            @Nullable StatusWatch watch) {
        this.asker = asker;
        this.instruments = instruments;
        this.instrumentOrAll = instrumentOrAll;
        this.shards = shards;
        this.listener = listener;
        this.watch = watch;
        unread = shards.size();
    }

    /** Its asker has counted it. */
    void start(long answerByNs) {

        shards.forEach(shard -> FreshQuery.start(asker.caller, shard, answerByNs, new ShardView(shard, answerByNs)));
    }

    /** Returns whether the listener is to hear of this end. */
    private boolean end() {
        if (over) {
            return false;
        }
        over = true;
        asker.onAnswered();
        return watch == null || !watch.hasEnded();
    }

    private void answer(Place place) {
        Stream<Integer> asked =
                instrumentOrAll == 0 ? instruments.all().stream().map(Instrument::id) : Stream.of(instrumentOrAll);
        List<InstrumentStatus> statuses = asked.map(
                        id -> restricted.getOrDefault(id, InstrumentStatus.unrestricted(id)))
                .toList();
        listener.onStatuses(statuses);
        if (watch != null) {
            watch.follow(place, statuses);
        }
    }

    private final class ShardView extends View implements Freshness {
        private final Queries shard;
        private final long beginByNs;
        private Place place = Place.START;

        ShardView(Queries shard, long answerByNs) {
            super(instrumentOrAll == 0 ? Scope.noOrders() : Scope.noOrders(instrumentOrAll), asker.caller);
            this.shard = shard;
            beginByNs = answerByNs;
        }

        @Override
        public void onConfirmed(long position) {
            freshPosition = position;
            shard.start(this, beginByNs);
        }

        @Override
        public void onUnconfirmed(RejectCause cause, @Nullable Site trySite) {
            if (end()) {
                listener.onFailed(cause, trySite);
            }
        }

        @Override
        public void onViewStart(ViewPart part, long position, long historyOffset, ByteReader sequences) {
            place = new Place(position, historyOffset, null);
        }

        @Override
        public void onViewStatuses(List<InstrumentStatus> statuses) {
            statuses.forEach(status -> restricted.put(status.instrument(), status));
        }

        @Override
        public void onViewPage(ViewPart part, boolean last, ByteReader orders) {
            if (last && --unread == 0 && end()) {
                answer(place);
            }
        }

        @Override
        public void onFailed(RejectCause cause) {
            finish();
            onUnconfirmed(cause, null);
        }
    }
}
