package halyard.gateway.session;

import halyard.gateway.base.AwakeClock;
import halyard.gateway.queries.Query;
import halyard.gateway.uplink.ReplicaLink;
import halyard.gateway.uplink.ReplicaRequests;
import halyard.gateway.uplink.Replicas;
import halyard.orders.Control;
import halyard.orders.MarketControl.PullQuotes;
import halyard.orders.Notice;
import halyard.orders.RejectCause;
import halyard.orders.TripLog;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Offers each primary the other shards' trips that it has yet to obey, for as long as that takes. It asks each shard once
 * for what that has stored, and hears the rest on the live stream.
 */
final class TripCarrier {
    private static final long RETRY_NS = 50_000_000;

    private record Offer(int epoch, long lastTrip, long sentNs) {}

    private final AwakeClock clock;
    private final List<Known> shards;

    /** One core of a gateway does. The others only keep track. */
    private final boolean offers;

    /** It lasts until any of the shards is replaced, since a resumed one may owe again what it had obeyed. */
    TripCarrier(AwakeClock clock, Shard[] all, boolean offers) {
        this.clock = clock;
        this.offers = offers;
        shards = Arrays.stream(all).map(shard -> new Known(shard, all.length)).toList();
        for (Shard shard : all) {
            shard.orders.quoteDates.isOwedATrip = account -> owes(shard.index, account);
        }
    }

    /** For each control in a shard's live stream. */
    void onControl(Shard shard, Control control) {
        shards.get(shard.index).hear(control);
        if (control instanceof Notice.Freeze freeze) {
            shards.forEach(each -> each.shard.orders.quoteDates.onTrip(freeze.account()));
        }
    }

    /** Whether the shard has yet to obey a trip of this account. */
    private boolean owes(int shard, int account) {
        Known target = shards.get(shard);
        for (int source = 0; target.isWhole && source < shards.size(); source++) {
            if (source != shard && shards.get(source).trips.latestOf(account) > target.obeyed[source]) {
                return true;
            }
        }
        return false;
    }

    void work() {
        for (int i = 0; i < shards.size(); i++) {
            Known source = shards.get(i);
            source.askOnce();
            if (source.isWhole && source.trips.last() != 0) {
                carryFrom(source);
            }
        }
    }

    private void carryFrom(Known source) {
        long obeyedByAll = Long.MAX_VALUE;
        for (Known target : shards) {
            if (target.shard.index != source.shard.index) {
                obeyedByAll = Math.min(obeyedByAll, target.obeyed[source.shard.index]);
                offer(source, target);
            }
        }
        source.trips.dropThrough(obeyedByAll);
    }

    /** It starts right after what is final, so a primary that takes any beginning of it skips no trip. */
    private void offer(Known source, Known target) {
        int from = source.shard.index;
        long obeyed = target.obeyed[from];
        ReplicaLink primary = target.shard.replicas.primary();
        Offer last = target.offers[from];
        if (!offers
                || primary == null
                || !target.isWhole
                || obeyed >= source.trips.last()
                || (last.epoch == primary.epoch && obeyed < last.lastTrip && clock.since(last.sentNs) < RETRY_NS)) {
            return;
        }
        List<PullQuotes> pulls = source.trips
                .after(obeyed)
                .limit(TripLog.MAX_IN_A_MESSAGE)
                .map(freeze -> new PullQuotes(freeze.account(), from, freeze.trip()))
                .toList();
        primary.requests.carryTrips(primary.epoch, pulls);
        target.offers[from] =
                new Offer(primary.epoch, pulls.get(pulls.size() - 1).trip(), clock.nowNs());
    }

    /** One shard's trips, made and obeyed, and the query that fetches those from before the stream. */
    private static final class Known extends Query {
        final Shard shard;
        final TripLog trips = new TripLog();

        // By source.
        final long[] obeyed;
        final Offer[] offers;

        boolean isWhole;
        private boolean isAsked;
        private long fetchedThrough;

        Known(Shard shard, int shardCount) {
            this.shard = shard;
            obeyed = new long[shardCount];
            offers = new Offer[shardCount];
            Arrays.fill(offers, new Offer(0, 0, 0));
        }

        void askOnce() {
            if (!isAsked && shard.streams.isStarted()) {
                isAsked = true;
                freshPosition = shard.streams.position();
                shard.queries.start(this);
            }
        }

        void hear(Control control) {
            if (control instanceof Notice.Freeze freeze && freeze.trip() != 0) {
                trips.add(freeze);
            } else if (control instanceof PullQuotes pull && pull.source() < obeyed.length) {
                obeyed[pull.source()] = Math.max(obeyed[pull.source()], pull.trip());
            }
        }

        @Override
        public @Nullable ReplicaLink addressee(Replicas replicas) {
            return replicas.source();
        }

        @Override
        public void ask(ReplicaRequests to, long id) {
            to.queryTrips(id, fetchedThrough);
        }

        @Override
        public void onTrips(List<Control> stored) {
            int count = 0;
            for (Control control : stored) {
                hear(control);
                if (control instanceof Notice.Freeze freeze) {
                    fetchedThrough = freeze.trip();
                    count++;
                }
            }
            isWhole = count < TripLog.MAX_IN_A_MESSAGE;
            if (isWhole) {
                finish();
            } else {
                retryLater();
                dueNs = Long.MIN_VALUE;
            }
        }

        @Override
        public void onFailed(RejectCause cause) {
            retryLater();
        }
    }
}
