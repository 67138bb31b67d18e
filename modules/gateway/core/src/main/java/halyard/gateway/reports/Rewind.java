package halyard.gateway.reports;

import halyard.orders.HistoryCuts;
import java.util.Optional;

/**
 * What a client must do whose cursor has seen past a cut in a shard's history.
 *
 * @param position what it was told of later ones is void
 * @param timeMicros of the last entry that was kept, or 0 if that isn't known
 * @param resume gives all that it lacks of the history that stands, and nothing twice
 */
public record Rewind(long position, long timeMicros, Cursor resume) {

    /** Empty unless a known cut affects the cursor. */
    public static Optional<Rewind> of(Cursor cursor, HistoryCuts cuts) {
        if (!cuts.reachBackTo(cursor.era())) {
            return Optional.empty();
        }
        return cuts.deepestAfter(cursor.era())
                .map(cut -> cuts.skips(cursor.era())
                        ? to(0, 0, cursor, cuts)
                        : to(cut.position(), cut.keptMicros(), cursor, cuts))
                .filter(rewind -> rewind.position < cursor.seen());
    }

    /** For clients that are told nothing else. */
    String inWords() {
        return "; all after position " + position + " is void, so go on from position " + resume.position() + " in era "
                + resume.era();
    }

    /** A cursor's number covers reports of its next position, so it holds only if that one stands. */
    private static Rewind to(long position, long timeMicros, Cursor from, HistoryCuts cuts) {
        long number = from.position() < position ? from.reportNumber() : 0;
        return new Rewind(
                position,
                timeMicros,
                new Cursor(from.shard(), Math.min(from.position(), position), number, cuts.latestEra(), position));
    }
}
