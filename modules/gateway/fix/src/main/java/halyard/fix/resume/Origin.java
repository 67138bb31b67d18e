package halyard.fix.resume;

import halyard.fix.session.Logon;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Where a connection starts, as far as only all the shards' marks together can tell.
 *
 * @param logonMicros as in its {@link Writer}
 * @param takeovers the connections that are known to have taken the session over
 */
record Origin(
        boolean isNew,
        long firstUnanswered,
        Answered answered,
        long replays,
        long logonMicros,
        List<Takeover> takeovers) {
    /** {@code logonMicros} orders it among the writers, but need not be a time: it stays ahead of clocks that are set back. */
    record Takeover(long logonMicros, long atMicros) {
        /** One that seems later than its own mark, or than the present, may have come at any time. */
        static Takeover of(MarkStore.Stored stored, long nowMicros) {
            long micros = stored.mark().writer().logonMicros();
            boolean isAhead = micros > Math.min(stored.timeMicros(), nowMicros) + IN_FLIGHT_MICROS;
            return new Takeover(micros, isAhead ? 0 : micros);
        }
    }

    /** A last receipt may be on its way to the journal for this long while its own client logs on again. */
    private static final long IN_FLIGHT_MICROS = 250_000;

    /** {@code found} has the marks of the shards that have answered. */
    static Origin of(
            Logon logon, List<MarkStore.Stored> found, boolean isFromEveryShard, boolean isNew, long nowMicros) {
        // A shard that was away at a reset has a number of the old series, so the latest counts, and not the highest.
        Mark latest = found.stream()
                .max(Comparator.comparingLong(
                                (MarkStore.Stored each) -> each.mark().writer().logonMicros())
                        .thenComparingLong(MarkStore.Stored::timeMicros))
                .map(MarkStore.Stored::mark)
                .orElse(Mark.first(0));
        if (!latest.answered().equals(Answered.NONE)
                && logon.number() > latest.answered().beforeNumber()
                && latest.writer().isRefutedBy(logon.firstLacked())) {
            latest = latest.withoutReceipt();
        }
        boolean isOfAnOldSeries = latest.firstUnanswered() > logon.number();
        // Only a shard that is away may know of a reset. The requests' own times then tell which have been answered.
        boolean asksForAll = !isFromEveryShard && latest.answered().beforeMillis() > 0;
        long earlierReplays = highest(found, Mark::replays);
        // The time orders only two logons that reached no shard in common.
        return new Origin(
                isNew,
                isOfAnOldSeries || asksForAll ? 1 : latest.firstUnanswered(),
                latest.answered().beforeNumber() > logon.number() ? Answered.NONE : latest.answered(),
                logon.replaysAll() ? Math.max(earlierReplays + 1, nowMicros) : earlierReplays,
                Math.max(highest(found, mark -> mark.writer().logonMicros()) + 1, nowMicros),
                found.stream().map(each -> Takeover.of(each, nowMicros)).toList());
    }

    /** For the shards that answer only after the Logon has been answered. */
    Origin afterLogon(long nowMicros) {
        List<Takeover> withOwn = Stream.concat(takeovers.stream(), Stream.of(new Takeover(logonMicros, nowMicros)))
                .toList();
        return new Origin(isNew, firstUnanswered, answered, replays, logonMicros, withOwn);
    }

    /** Whether its writer had been replaced, by a connection that had yet to reach that shard. */
    boolean doubts(MarkStore.Stored stored) {
        long writerMicros = stored.mark().writer().logonMicros();
        return writerMicros > 0
                && takeovers.stream()
                        .anyMatch(each -> writerMicros < each.logonMicros
                                && each.atMicros + IN_FLIGHT_MICROS < stored.timeMicros());
    }

    private static long highest(List<MarkStore.Stored> found, ToLongFunction<Mark> field) {
        return found.stream().map(MarkStore.Stored::mark).mapToLong(field).max().orElse(0);
    }
}
