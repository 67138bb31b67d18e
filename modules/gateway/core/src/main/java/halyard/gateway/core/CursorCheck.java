package halyard.gateway.core;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Starts a reader only from a cursor that lies in the shard's present history, and refuses any other. */
final class CursorCheck {
    /** Far longer than a replica's status takes to show what it has told a client. */
    private static final long AHEAD_LIMIT_NS = 2_000_000_000L;

    private static final class Claim {
        final Reader reader;
        final Cursor cursor;
        /** Since when all three replicas have served without reaching it. */
        long aheadSinceNs;

        Claim(Reader reader, Cursor cursor, long nowNs) {
            this.reader = reader;
            this.cursor = cursor;
            aheadSinceNs = nowNs;
        }
    }

    private final AwakeClock clock;
    private final Shard shard;
    private final EraSurvey survey;
    private final List<Claim> claims = new ArrayList<>();
    private long nextLookNs;

    CursorCheck(Context context, Shard shard, Queries queries) {
        this.clock = context.clock();
        this.shard = shard;
        survey = new EraSurvey(queries);
    }

    /** With no cursor, the reader starts from now. The client hears nothing during this call. */
    void admit(Reader reader, @Nullable Cursor cursor) {
        shard.streams.expect(reader);
        reader.doubted = true;
        if (cursor == null) {
            start(reader);
            return;
        }
        reader.seen = cursor.seen();
        if (!shard.streams.isStarted() || cursor.era() != shard.era() || !startAndSettle(reader, cursor)) {
            claims.add(new Claim(reader, cursor, clock.nowNs()));
        }
    }

    /** Returns how long it can wait for its next turn. */
    long work() {
        if (!claims.isEmpty() && clock.nowNs() >= nextLookNs) {
            nextLookNs = clock.nowNs() + Streams.POLL_NS;
            claims.removeIf(claim -> claim.reader.ended || (shard.streams.isStarted() && settle(claim)));
        }
        return claims.isEmpty() || !shard.streams.isStarted() ? Long.MAX_VALUE : Streams.POLL_NS;
    }

    /** Returns whether nothing is left to find out. */
    private boolean settle(Claim claim) {
        Cursor cursor = claim.cursor;
        if (cursor.era() < shard.era()) {
            return settleEarlierEra(claim.reader, cursor);
        }
        boolean laterEra = cursor.era() > shard.era();
        if (!laterEra && startAndSettle(claim.reader, cursor)) {
            return true;
        }
        if (shard.replicas.allServeBefore(laterEra ? Long.MAX_VALUE : cursor.seen())) {
            return clock.since(claim.aheadSinceNs) > AHEAD_LIMIT_NS
                    && refuse(claim.reader, "lies ahead of all that the shard has done");
        }
        claim.aheadSinceNs = clock.nowNs();
        if (laterEra) {
            claim.reader.session.end(
                    EndCause.OUTDATED,
                    "this gateway has yet to hear of shard " + shard.index + "'s era " + cursor.era());
        }
        return laterEra;
    }

    /** An override changes only a history's end, so what a client saw is intact if its last position lies before that. */
    private boolean settleEarlierEra(Reader reader, Cursor cursor) {
        if (survey.isKnownToBeAfter(cursor.era(), cursor.seen())) {
            return refuse(reader, "covers actions that were lost when an operator resumed the shard, or may have been");
        }
        if (survey.isKnownToBeWithin(cursor.era(), cursor.seen())) {
            start(reader);
            return true;
        }
        survey.lookInto(cursor.era(), cursor.seen(), shard.streams.position());
        return false;
    }

    /** A cursor that is ahead of this gateway waits for it in the stream. */
    private boolean startAndSettle(Reader reader, Cursor cursor) {
        start(reader);
        return cursor.seen() <= shard.streams.position();
    }

    private void start(Reader reader) {
        if (reader.doubted) {
            reader.doubted = false;
            shard.streams.add(reader);
        }
    }

    private boolean refuse(Reader reader, String why) {
        reader.session.refuseCursor(reader, "the cursor of shard " + shard.index + " " + why);
        return true;
    }
}
