package halyard.gateway.reports;

import halyard.gateway.base.EndCause;
import halyard.gateway.base.Waitlist;
import halyard.gateway.directory.ShardRules;
import halyard.gateway.queries.FreshRounds;
import halyard.gateway.reports.FirstLogon.Origin;
import halyard.gateway.uplink.Replicas;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Places the reports and feeds that have no cursor for a shard: at a fresh position that it gives after they asked, or where
 * an earlier logon was placed. Either lies before anything that the connection itself has sent since it asked.
 */
public final class Starts {

    private final ShardRules rules;
    private final Replicas replicas;
    private final FreshRounds fresh;
    private final Streams streams;
    private final KnownCuts cuts;
    private final Consumer<Reader> onPlaced;

    /** Their positions are found, but the stream may yet show one of their own actions before those. */
    private final Waitlist<Reader> awaitingStream = new Waitlist<>(this::tryToPlace);

    /** Each is for a logon of an earlier era, and returns whether it is done. */
    private final Waitlist<BooleanSupplier> awaitingCuts = new Waitlist<>(BooleanSupplier::getAsBoolean);

    Starts(ShardRules rules, FreshRounds fresh, Streams streams, KnownCuts cuts, Consumer<Reader> onPlaced) {
        this.rules = rules;
        this.fresh = fresh;
        this.streams = streams;
        replicas = rules.replicas;
        this.cuts = cuts;
        this.onPlaced = onPlaced;
    }

    static String unheardEra(int shard, int era) {
        return "this gateway has yet to hear of shard " + shard + "'s era " + era;
    }

    public void begin(Reader reader, boolean isDeferred, Runnable whenPlaced) {
        reader.doubted = true;
        long turn = reader.recipient.requests.nextTurn(replicas.shard);
        reader.start = new Start(replicas.shard, turn, isDeferred, () -> place(reader, whenPlaced));
        reader.recipient.await(reader.start);
        reader.place = Place.after(0);
        if (!isDeferred) {
            fresh.await(reader::hasEnded, position -> onFound(reader, position));
        }
    }

    public void endDeferral(Reader reader, Origin origin) {
        if (reader.start != null && reader.start.isDeferred) {
            // The era is known by then, and a made-up position shows.
            fresh.await(reader::hasEnded, position -> startFrom(reader, origin, position));
        }
    }

    public Origin originOf(Reader reader) {
        long position = reader.start == null ? reader.place().position() : reader.start.latest;
        return position == Long.MAX_VALUE ? Origin.LATE : new Origin(replicas.era(), position);
    }

    void work() {
        awaitingCuts.look();
        awaitingStream.look();
    }

    private void startFrom(Reader reader, Origin origin, long now) {
        if (reader.ended) {
            return;
        }
        if (origin.equals(Origin.LATE)) {
            onFound(reader, now);
        } else if (origin.era() < replicas.era()) {
            awaitingCuts.add(() -> reader.ended || startBeforeCuts(reader, origin));
        } else if (origin.era() == replicas.era() && origin.position() <= now) {
            onFound(reader, origin.position());
        } else if (origin.era() == replicas.era() || replicas.allServe()) {
            reader.caller.end(EndCause.BAD_CURSOR, FirstLogon.FOREIGN);
        } else {
            reader.caller.end(EndCause.OUTDATED, unheardEra(replicas.shard, origin.era()));
        }
    }

    /** Positions after a cut are given out again, and all of those came after the logon. */
    private boolean startBeforeCuts(Reader reader, Origin origin) {
        if (!rules.areCurrent() || !cuts.includeAllAfter(origin.era())) {
            return false;
        }
        var cursor = new Cursor(replicas.shard, origin.position(), 0, origin.era(), origin.position());
        onFound(reader, Rewind.of(cursor, cuts.soFar()).map(Rewind::position).orElse(origin.position()));
        return true;
    }

    private void onFound(Reader reader, long position) {
        Start start = reader.start;
        if (start != null) {
            start.isDeferred = false;
            start.latest = Math.min(start.latest, position);
            if (!tryToPlace(reader)) {
                awaitingStream.add(reader);
            }
        }
    }

    private boolean tryToPlace(Reader reader) {
        Start start = reader.start;
        boolean awaitsAnswers = reader.recipient.requests.awaitsAnswers(replicas.shard);
        if (start != null && (!awaitsAnswers || streams.position() >= start.latest)) {
            start.place.run();
        }
        return reader.start == null || reader.ended;
    }

    private void place(Reader reader, Runnable whenPlaced) {
        Start start = Objects.requireNonNull(reader.start);
        reader.recipient.forget(start);
        reader.start = null;
        reader.place = Place.after(start.latest);
        onPlaced.accept(reader);
        whenPlaced.run();
    }
}
