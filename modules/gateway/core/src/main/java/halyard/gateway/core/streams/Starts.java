package halyard.gateway.core.streams;

import halyard.gateway.core.Context;
import halyard.gateway.core.Shard;
import halyard.gateway.core.session.Session;
import halyard.shardprotocol.Moment;
import halyard.shardprotocol.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Places the reports and feeds that have no cursor for a shard: at a fresh position, or else where the shard stood at a
 * moment. Either is proven not to be late, and lies before anything that the connection itself has sent since it asked.
 */
public final class Starts {
    private enum Source {
        FRESH_POSITION,
        /** Its client has yet to name the moment. */
        DEFERRED,
        MOMENT
    }

    /** A start that is still to be found. */
    static final class Start {
        private final Runnable whenPlaced;
        /** Requests with a later turn were sent behind the one for this start. */
        private final long turn;

        private Source source;
        /** The reports after this position are owed. */
        private long latest = Long.MAX_VALUE;

        private Start(Source source, long turn, Runnable whenPlaced) {
            this.turn = turn;
            this.whenPlaced = whenPlaced;
            this.source = source;
        }
    }

    public final PastPositions past;

    private final Shard shard;
    private final Consumer<Reader> onPlaced;
    /** Their positions are found, but the stream may yet show one of their own actions before those. */
    private final List<Reader> awaitingStream = new ArrayList<>();

    Starts(Context context, Shard shard, Consumer<Reader> onPlaced) {
        this.shard = shard;
        this.onPlaced = onPlaced;
        past = new PastPositions(context, shard, (reader, position) -> onFound(reader, Source.MOMENT, position));
    }

    void begin(Reader reader, boolean isDeferred, Runnable whenPlaced) {
        reader.doubted = true;
        reader.start = new Start(
                isDeferred ? Source.DEFERRED : Source.FRESH_POSITION, shard.sessionOrderQueue.nextTurn(), whenPlaced);
        reader.place = Place.after(0);
        if (!isDeferred) {
            shard.fresh.await(reader, position -> onFound(reader, Source.FRESH_POSITION, position));
        }
    }

    /** Gives up the wait for a fresh position. */
    void placeAt(Reader reader, Moment moment) {
        Start start = reader.start;
        if (start != null && start.latest == Long.MAX_VALUE) {
            start.source = Source.MOMENT;
            reader.place = reader.place().orLater(shard.streams.now());
            past.find(reader, moment, Stamp.NONE);
        }
    }

    void endDeferral(Reader reader, Moment moment, FirstLogon.Bound bound) {
        Start start = reader.start;
        if (start == null || start.source != Source.DEFERRED) {
            return;
        }
        start.source = Source.MOMENT;
        // The era is known by then, and a made-up position can't lie ahead.
        shard.fresh.await(reader, fresh -> {
            boolean hasPosition = bound.era() == shard.era() && bound.position() <= fresh;
            reader.place = reader.place().orLater(Place.after(hasPosition ? bound.position() : 0));
            if (hasPosition && bound.isExact()) {
                onFound(reader, Source.MOMENT, bound.position());
            } else {
                past.find(reader, moment, bound.stamp());
            }
        });
    }

    FirstLogon.Bound boundOf(Reader reader, Moment now) {
        Start start = reader.start;
        long position = start == null ? reader.place().position() : start.latest;
        boolean isExact = position != Long.MAX_VALUE;
        return new FirstLogon.Bound(
                shard.era(), isExact ? position : reader.place().position(), isExact, past.seenBy(now));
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

    private void placeBefore(Reader reader, long turn, long position) {
        Start start = reader.start;
        if (start != null && turn > start.turn) {
            start.latest = Math.min(start.latest, position - 1);
            if (start.source == Source.FRESH_POSITION) {
                place(reader, start);
            }
        }
    }

    void work() {
        past.work();
        if (!awaitingStream.isEmpty()) {
            awaitingStream.removeIf(this::tryToPlace);
        }
    }

    private void onFound(Reader reader, Source source, long position) {
        Start start = reader.start;
        if (start != null && start.source == source) {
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
        reader.place = reader.place().orLater(Place.after(start.latest));
        onPlaced.accept(reader);
        start.whenPlaced.run();
    }
}
