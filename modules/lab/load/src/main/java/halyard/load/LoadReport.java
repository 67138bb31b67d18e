package halyard.load;

import halyard.orders.RejectCause;
import halyard.orders.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * What a run saw. Latencies run from a row's scheduled time.
 *
 * @param rejected rows whose first attempt got a retryable reject
 * @param abandoned rows that were rejected until they were given up; in the latencies they count as 2 s
 * @param unresolved rows that were sent and had no final answer at the end
 * @param invalid rows that a gateway refused as malformed or not permitted
 * @param retries attempts after a row's first
 * @param inDoubt attempts whose fate a broken connection or the gateway left open
 * @param cancelLatency of cancels from North and South
 * @param rejectLatency until the first reject that the client handed back, from North and South
 * @param sendLag until the generator gave the row to its client
 */
public record LoadReport(
        long elapsedNs,
        long offered,
        long acked,
        long rejected,
        long abandoned,
        long unresolved,
        long invalid,
        long retries,
        long inDoubt,
        Map<RejectCause, Long> rejectedByCause,
        Map<Site, Latency> latency,
        Latency cancelLatency,
        Latency rejectLatency,
        Latency sendLag,
        double longestAckGapMs,
        Health health,
        Windows windows,
        List<Window> timeline) {

    /** Why a run ended. */
    public enum Ending {
        /** Every row was sent and answered. */
        FINISHED,
        /** It was told to stop. */
        STOPPED,
        /** No row had an answer for as long as its patience. */
        STALLED,
        /** The rest of the flow could not be read. */
        UNREADABLE
    }

    /**
     * How the run itself went.
     *
     * @param malformed rows that were not sent
     * @param faultyStreams connections that a client dropped for a gap or a malformed frame
     * @param caughtUp whether every recorded stream had reached the last ack at the end
     */
    public record Health(Ending ending, long malformed, long disconnects, long faultyStreams, boolean caughtUp) {}

    /** Sums up stretches of a run. */
    public interface Windows {
        Window between(long fromNs, long toNs);
    }

    /** The rows scheduled from one time in the run until another. Both are rounded up to the timeline's slices. */
    public Window window(long fromNs, long toNs) {
        return windows.between(fromNs, toNs);
    }

    /** What went wrong, in words. Rejects are answers, so they are not in it. */
    public List<String> problems() {
        var problems = new ArrayList<String>();
        addIf(problems, health.ending == Ending.STALLED, "the venue stopped answering, so the run gave up");
        addIf(problems, health.ending == Ending.UNREADABLE, "the flow could not be read to its end");
        addIf(problems, unresolved > 0, "rows without a final answer: " + unresolved);
        addIf(problems, health.malformed > 0, "malformed rows: " + health.malformed);
        addIf(problems, invalid > 0, "rows that the venue refused as invalid: " + invalid);
        addIf(problems, health.faultyStreams > 0, "streams with a gap or a malformed frame: " + health.faultyStreams);
        addIf(problems, !health.caughtUp, "a recorded stream did not catch up with the last ack");
        return problems;
    }

    public String toJson() {
        return ReportJson.of(this);
    }

    private static void addIf(List<String> problems, boolean condition, String problem) {
        if (condition) {
            problems.add(problem);
        }
    }
}
