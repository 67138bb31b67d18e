package halyard.gateway.queries;

import halyard.gateway.directory.Instruments;
import halyard.gateway.reports.Place;
import halyard.gateway.reports.StatusWatch;
import halyard.gateway.session.Session;
import halyard.gateway.session.Shard;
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
    private final Session session;
    private final Instruments instruments;
    private final int instrumentOrAll;
    private final List<Shard> shards;
    private final StatusListener listener;
    private final @Nullable StatusWatch watch;
    private final Map<Integer, InstrumentStatus> restricted = new HashMap<>();
    private int unread;
    private boolean over;

    TradingStatusQuery(
            Session session,
            Instruments instruments,
            int instrumentOrAll,
            List<Shard> shards,
            StatusListener listener,
            @Nullable StatusWatch watch) {
        this.session = session;
        this.instruments = instruments;
        this.instrumentOrAll = instrumentOrAll;
        this.shards = shards;
        this.listener = listener;
        this.watch = watch;
        unread = shards.size();
    }

    void start(long answerByNs) {
        session.pendingQueries++;
        shards.forEach(shard -> FreshQuery.start(session, shard, answerByNs, new ShardView(shard, answerByNs)));
    }

    /** Returns whether the listener is to hear of this end. */
    private boolean end() {
        if (over) {
            return false;
        }
        over = true;
        session.pendingQueries--;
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
        private final Shard shard;
        private Place place = Place.START;

        ShardView(Shard shard, long answerByNs) {
            super(instrumentOrAll == 0 ? Scope.noOrders() : Scope.noOrders(instrumentOrAll));
            this.shard = shard;
            this.answerByNs = answerByNs;
        }

        @Override
        public void onConfirmed(long position) {
            freshPosition = position;
            shard.queries.start(this, answerByNs);
        }

        @Override
        public void onUnconfirmed(RejectCause cause, @Nullable Site trySite) {
            if (end()) {
                listener.onFailed(cause, trySite);
            }
        }

        @Override
        public int firm() {
            return session.firmId();
        }

        @Override
        public boolean isPatient() {
            return false;
        }

        @Override
        public boolean isAbandoned() {
            return !session.isOpen();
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
