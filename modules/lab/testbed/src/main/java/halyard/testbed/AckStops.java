package halyard.testbed;

import halyard.load.LoadReport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleBiFunction;

/** The rule of every scenario: with two sound sites, acks stop for 2 s at most, unless a link's own time is longer. */
final class AckStops {
    static final double LIMIT_MS = Outages.TAKEOVER_NS / 1e6;

    /** A stretch of the present load, in which the script left only one site sound. */
    private record Halt(long fromNs, long toNs) {}

    private final List<Halt> halts = new ArrayList<>();
    private double limitMs = LIMIT_MS;
    private double longestMs;

    /** For a script that leaves a backlog which its link can't carry in time. */
    void allow(double linkNeedsMs) {
        limitMs = Math.max(LIMIT_MS, linkNeedsMs);
    }

    /** From when the script took a second site away, until it had one back. */
    void excuse(long fromNs, long toNs) {
        halts.add(new Halt(fromNs, toNs));
    }

    void onLoadEnded(LoadReport report) {
        onLoadEnded((fromNs, toNs) -> report.window(fromNs, toNs).longestAckGapMs());
    }

    /** Takes the longest gap that ended between two times. */
    void onLoadEnded(ToDoubleBiFunction<Long, Long> longestGapMs) {
        long fromNs = 0;
        for (Halt halt : halts) {
            longestMs = Math.max(longestMs, longestGapMs.applyAsDouble(fromNs, Math.max(fromNs, halt.fromNs)));
            fromNs = halt.toNs + Outages.TAKEOVER_NS;
        }
        longestMs = Math.max(longestMs, longestGapMs.applyAsDouble(fromNs, Long.MAX_VALUE));
        halts.clear();
    }

    void judge(Scorecard card) {
        card.requireAtMost("longest ack gap with two sound sites, ms", longestMs, limitMs);
    }
}
