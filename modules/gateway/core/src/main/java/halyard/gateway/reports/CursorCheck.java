package halyard.gateway.reports;

import halyard.gateway.base.AwakeClock;
import halyard.gateway.base.EndCause;
import halyard.gateway.base.Waitlist;
import halyard.gateway.directory.ShardRules;
import halyard.gateway.queries.FreshRounds;
import halyard.gateway.queries.Queries;
import halyard.gateway.uplink.Replicas;
import org.jspecify.annotations.Nullable;

/** Starts a reader only from a cursor that lies in the shard's present history, and refuses any other. */
public final class CursorCheck {
    /** Far longer than a replica's status takes to show what it has told a client. */
    private static final long AHEAD_LIMIT_NS = 2_000_000_000L;

    private static final long UNCONFIRMED = Long.MAX_VALUE;
    private static final String AHEAD = "lies ahead of all that the shard has done";

    /** A cursor, and what has been learned about it. */
    private final class Claim implements Reader.Skips {
        private final Reader reader;
        private final Cursor cursor;
        private final long cameNs = clock.nowNs();
        /** No client had seen anything past this when the cursor came. */
        private long freshPosition = UNCONFIRMED;
        // Of the last report that was left out because the cursor's number covers it, or 0.
        private long skippedPosition;
        private long skippedNumber;

        private Claim(Reader reader, Cursor cursor) {
            this.reader = reader;
            this.cursor = cursor;
        }

        @Override
        public void onSkipped(long position, long reportNumber) {
            skippedPosition = position;
            skippedNumber = reportNumber;
            claims.add(this);
        }

        private void onFresh(long position) {
            freshPosition = position;
            claims.add(this);
        }
    }

    public final Starts starts;
    public final KnownCuts cuts;

    private final AwakeClock clock;
    private final Replicas replicas;
    private final FreshRounds fresh;
    private final Streams streams;
    private final EraSurvey survey;
    /** Those that need another look. */
    private final Waitlist<Claim> claims = new Waitlist<>(this::isSettled);

    private long nextLookNs;

    CursorCheck(AwakeClock clock, ShardRules rules, Queries queries, FreshRounds fresh, Streams streams) {
        this.clock = clock;
        this.fresh = fresh;
        this.streams = streams;
        replicas = rules.replicas;
        survey = new EraSurvey(clock, queries);
        cuts = new KnownCuts(clock, rules, queries, streams);
        starts = new Starts(rules, fresh, streams, cuts, this::startIfPlaced);
    }

    /** With no cursor, the reader starts from now. The client hears nothing during this call. */
    public void admit(Reader reader, @Nullable Cursor cursor) {
        streams.expect(reader);
        reader.doubted = true;
        if (cursor == null) {
            reader.isAdmitted = true;
            startIfPlaced(reader);
            return;
        }
        reader.seen = cursor.seen();
        reader.era = cursor.seen() > 0 ? cursor.era() : reader.era;
        var claim = new Claim(reader, cursor);
        reader.claim = cursor.reportNumber() > 0 ? claim : null;
        if (reader.claim != null || cursor.seen() > Math.max(0, streams.position())) {
            fresh.await(reader::hasEnded, claim::onFresh);
        }
        if (streams.isStarted() && cursor.era() == replicas.era()) {
            start(reader);
        } else {
            claims.add(claim);
        }
    }

    /** Returns how long it can wait for its next turn. */
    long work() {
        starts.work();
        cuts.work();
        if (!claims.isEmpty() && clock.nowNs() >= nextLookNs) {
            nextLookNs = clock.nowNs() + Streams.POLL_NS;
            claims.look();
        }
        return claims.isEmpty() || !streams.isStarted() ? Long.MAX_VALUE : Streams.POLL_NS;
    }

    private boolean isSettled(Claim claim) {
        return claim.reader.ended || (streams.isStarted() && settle(claim));
    }

    /** Returns whether nothing is left to find out for now. */
    private boolean settle(Claim claim) {
        Reader reader = claim.reader;
        Cursor cursor = claim.cursor;
        if (cursor.era() > replicas.era()) {
            return settleLaterEra(claim);
        }
        if (cursor.era() < replicas.era()) {
            return (!reader.doubted || settleEarlierEra(reader, cursor)) && (reader.ended || settleInHistory(claim));
        }
        start(reader); // One that is ahead of this gateway waits for it in the stream.
        return settleInHistory(claim);
    }

    private boolean settleInHistory(Claim claim) {
        if (claim.freshPosition == UNCONFIRMED) {
            return true;
        }
        if (claim.cursor.seen() > claim.freshPosition) {
            return refuse(claim.reader, AHEAD);
        }
        boolean lacksItsReport = claim.skippedNumber != 0 && claim.skippedNumber < claim.cursor.reportNumber();
        if (claim.skippedPosition > claim.freshPosition
                || (lacksItsReport && streams.positionOf(claim.reader) >= claim.freshPosition)) {
            return refuse(claim.reader, "has a report number that its session had not reached");
        }
        return !lacksItsReport;
    }

    private boolean settleLaterEra(Claim claim) {
        if (replicas.allServe()) {
            return clock.since(claim.cameNs) > AHEAD_LIMIT_NS && refuse(claim.reader, AHEAD);
        }
        claim.reader.caller.end(EndCause.OUTDATED, Starts.unheardEra(replicas.shard, claim.cursor.era()));
        return true;
    }

    /** An override changes only a history's end, so what a client saw is intact if its last position lies before that. */
    private boolean settleEarlierEra(Reader reader, Cursor cursor) {
        if (survey.isKnownToBeAfter(cursor.era(), cursor.seen())) {
            if (!cuts.includeAllAfter(cursor.era())) {
                reader.onUnreadable(cursor.seen(), clock.nowNs()); // It is ended only if that lasts.
                return false;
            }
            return refuse(
                    reader,
                    "covers actions that were lost when an operator resumed the shard, or may have been"
                            + Rewind.of(cursor, cuts.soFar())
                                    .map(Rewind::inWords)
                                    .orElse(""));
        }
        if (survey.isKnownToBeWithin(cursor.era(), cursor.seen())) {
            start(reader);
            reader.client.onCursorInLaterEra();
            return true;
        }
        survey.lookInto(reader, cursor.era(), cursor.seen(), streams.position());
        return false;
    }

    private void startIfPlaced(Reader reader) {
        if (reader.isAdmitted && reader.start == null) {
            start(reader);
        }
    }

    private void start(Reader reader) {
        if (reader.doubted) {
            reader.doubted = false;
            reader.era = replicas.era();
            streams.add(reader);
        }
    }

    private boolean refuse(Reader reader, String why) {
        reader.refuse("the cursor of shard " + replicas.shard + " " + why);
        return true;
    }
}
