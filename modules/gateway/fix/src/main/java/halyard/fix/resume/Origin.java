package halyard.fix.resume;

import halyard.fix.session.Logon;
import java.util.Comparator;
import java.util.List;

/**
 * Where a connection starts, as far as only all the shards' marks together can tell.
 *
 * @param turn its own {@link Turn}
 * @param earlierTurns of the marks that it has found
 */
record Origin(
        boolean isNew, long firstUnanswered, Answered answered, long replays, long turn, List<Long> earlierTurns) {
    /** A shard that was away at a reset has a number of the old series, so the latest counts, and not the highest. */
    private static final Comparator<MarkStore.Stored> BY_AGE = Comparator.comparingLong(MarkStore.Stored::turn)
            .thenComparingLong(MarkStore.Stored::step)
            // Earlier releases counted no steps. A number that is too low only makes the client send more again.
            .thenComparingLong(each -> each.mark().writer().receiptNumber())
            .thenComparingLong(each -> -each.mark().firstUnanswered());

    /** {@code found} has the marks of the shards that have answered. */
    static Origin of(Logon logon, List<MarkStore.Stored> found, boolean isFromEveryShard, boolean isNew, long turn) {
        Mark latest = found.stream().max(BY_AGE).map(MarkStore.Stored::mark).orElse(Mark.first(0));
        // A client that lacks what it has confirmed may have begun a new series, whose first Logons were lost or
        // refused.
        boolean mayHaveReset = logon.firstLacked() == 1 || latest.writer().isRefutedBy(logon.firstLacked());
        if (!latest.answered().equals(Answered.NONE)
                && logon.number() > latest.answered().beforeNumber()
                && latest.writer().isRefutedBy(logon.firstLacked())) {
            latest = latest.withoutReceipt();
        }
        List<Long> turns = found.stream().map(MarkStore.Stored::turn).distinct().toList();
        boolean isOfAnOldSeries = latest.firstUnanswered() > logon.number();
        // Another mark may be later, and know of a reset. The requests' own times then tell which have been answered.
        boolean mayMissAReset =
                !isFromEveryShard || anyMayFollow(turns, latest.writer().turn());
        boolean asksForAll =
                (mayMissAReset || mayHaveReset) && latest.answered().beforeMillis() > 0;
        return new Origin(
                isNew,
                isOfAnOldSeries || asksForAll ? 1 : latest.firstUnanswered(),
                latest.answered().beforeNumber() > logon.number() ? Answered.NONE : latest.answered(),
                logon.replaysAll()
                        ? turn
                        : found.stream()
                                .mapToLong(each -> each.mark().replays())
                                .max()
                                .orElse(Turn.NONE),
                turn,
                turns);
    }

    /** Whether the mark's shard has missed a logon, so that its writer may have confirmed reports after it was replaced. */
    boolean doubts(MarkStore.Stored stored) {
        return anyMayFollow(earlierTurns, stored.turn());
    }

    private static boolean anyMayFollow(List<Long> turns, long turn) {
        return turns.stream().anyMatch(each -> Turn.mayFollow(each, turn));
    }
}
