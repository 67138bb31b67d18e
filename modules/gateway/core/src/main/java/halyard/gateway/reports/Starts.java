package halyard.gateway.reports;

import halyard.gateway.base.EndCause;
import halyard.gateway.reports.FirstLogon.Origin;
import halyard.gateway.session.Session;
import halyard.gateway.session.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Places the reports and feeds that have no cursor for a shard: at a fresh position that it gives after they asked, or where
 * an earlier logon was placed. Either lies before anything that the connection itself has sent since it asked.
 */
public final class Starts {

    static final String FOREIGN_LOGON = "the first logon is not one that this venue gave";

    /** A start that is still to be found. */
    static final class Start {
        private final Runnable whenPlaced;

        /** Requests with a later turn were sent behind the one for this start. */
        private final long turn;

        /** Its client has yet to name the earlier logon, or that has yet to be found in the history. */
        private boolean isDeferred;

        /** The reports after this position are owed. */
        private long latest = Long.MAX_VALUE;

        private Start(boolean isDeferred, long turn, Runnable whenPlaced) {
            this.isDeferred = isDeferred;
            this.turn = turn;
            this.whenPlaced = whenPlaced;
        }
    }

    private final Shard shard;
    private final KnownCuts cuts;
    private final Consumer<Reader> onPlaced;

    /** Their positions are found, but the stream may yet show one of their own actions before those. */
    private final List<Reader> awaitingStream = new ArrayList<>();

    /** Each is for a logon of an earlier era, and returns whether it is done. */
    private final List<BooleanSupplier> awaitingCuts = new ArrayList<>();

    Starts(Shard shard, KnownCuts cuts, Consumer<Reader> onPlaced) {
        this.shard = shard;
        this.cuts = cuts;
        this.onPlaced = onPlaced;
    }

    void begin(Reader reader, boolean isDeferred, Runnable whenPlaced) {
        reader.doubted = true;
        reader.start = new Start(isDeferred, shard.sessionOrderQueue.nextTurn(), whenPlaced);
        reader.place = Place.after(0);
        if (!isDeferred) {
            shard.fresh.await(reader, position -> onFound(reader, position));
        }
    }

    void endDeferral(Reader reader, Origin origin) {
        if (reader.start != null && reader.start.isDeferred) {
            // The era is known by then, and a made-up position shows.
            shard.fresh.await(reader, fresh -> startFrom(reader, origin, fresh));
        }
    }

    Origin originOf(Reader reader) {
        long position = reader.start == null ? reader.place().position() : reader.start.latest;
        return position == Long.MAX_VALUE ? Origin.LATE : new Origin(shard.era(), position);
    }

    /** Whether a session's reports or feed have yet to be placed on this shard. */
    public boolean areAwaitedBy(Session session) {
        Reader feed = session.feed(shard.index);
        return session.reports(shard.index).start != null || (feed != null && feed.start != null);
    }

    /** The live stream shows something that the session's own connection sent. What came before it is fresh too. */
    public void onOwnRequest(Session session, long turn, long position) {
        placeBefore(session.reports(shard.index), turn, position);
        Reader feed = session.feed(shard.index);
        if (feed != null) {
            placeBefore(feed, turn, position);
        }
    }

    void work() {
        if (!awaitingCuts.isEmpty()) {
            awaitingCuts.removeIf(BooleanSupplier::getAsBoolean);
        }
        if (!awaitingStream.isEmpty()) {
            awaitingStream.removeIf(this::tryToPlace);
        }
    }

    private void startFrom(Reader reader, Origin origin, long fresh) {
        if (reader.ended) {
            return;
        }
        if (origin.equals(Origin.LATE)) {
            onFound(reader, fresh);
        } else if (origin.era() < shard.era()) {
            awaitingCuts.add(() -> reader.ended || startBeforeCuts(reader, origin));
        } else if (origin.era() == shard.era() && origin.position() <= fresh) {
            onFound(reader, origin.position());
        } else if (origin.era() == shard.era() || shard.replicas.allServe()) {
            reader.session.end(EndCause.BAD_CURSOR, FOREIGN_LOGON);
        } else {
            reader.session.end(EndCause.OUTDATED, CursorCheck.unheardEra(shard.index, origin.era()));
        }
    }

    /** Positions after a cut are given out again, and all of those came after the logon. */
    private boolean startBeforeCuts(Reader reader, Origin origin) {
        if (!shard.knowsRules() || !cuts.includeAllAfter(origin.era())) {
            return false;
        }
        var cursor = new Cursor(shard.index, origin.position(), 0, origin.era(), origin.position());
        onFound(reader, Rewind.of(cursor, cuts.soFar(), 0).map(Rewind::position).orElse(origin.position()));
        return true;
    }

    private void placeBefore(Reader reader, long turn, long position) {
        Start start = reader.start;
        if (start != null && turn > start.turn) {
            start.latest = Math.min(start.latest, position - 1);
            if (!start.isDeferred) {
                place(reader, start);
            }
        }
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
        Session session = reader.session;
        boolean awaitsAnswers = session.pendingAttempts[shard.index] > 0 || session.pendingMassCancels > 0;
        if (start != null && (!awaitsAnswers || shard.streams.position() >= start.latest)) {
            place(reader, start);
        }
        return reader.start == null || reader.ended;
    }

    private void place(Reader reader, Start start) {
        reader.start = null;
        reader.place = Place.after(start.latest);
        onPlaced.accept(reader);
        start.whenPlaced.run();
    }
}
