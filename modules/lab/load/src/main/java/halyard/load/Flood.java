package halyard.load;

import halyard.venue.Firm;
import halyard.venue.GatewayNode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Plain clients of one firm that send harmless actions to one gateway. They never wait for an answer, or retry. */
public final class Flood implements AutoCloseable {
    public static final double UNBOUNDED = Double.MAX_VALUE;

    private static final int THREADS = 4;
    private static final long POLL_NS = 500_000;

    /** {@code perSecond} is for all sessions together. */
    public record Plan(
            Firm firm, GatewayNode gateway, int sessions, int instrument, double shareOfCancels, double perSecond) {}

    /** {@code longestMs} is from an action's writing to its first answer. */
    public record Outcome(long sent, long acked, long rejected, long unknown, double longestMs) {
        public long unanswered() {
            return sent - acked - rejected - unknown;
        }

        private Outcome plus(Outcome other) {
            return new Outcome(
                    sent + other.sent,
                    acked + other.acked,
                    rejected + other.rejected,
                    unknown + other.unknown,
                    Math.max(longestMs, other.longestMs));
        }
    }

    private record Crew(ClientThread thread, List<Pipeline> pipelines) {}

    private final LoadSettings settings;
    private final List<Crew> crews = new ArrayList<>();
    private volatile boolean sending = true;

    /** Starts at once, over the settings' interface. */
    public Flood(LoadSettings settings, Plan plan) {
        this.settings = settings;
        var troubles = new Troubles(settings.warnings);
        int firstSession = SessionNumbers.claim(settings, plan.sessions());
        IntStream.range(0, Math.min(THREADS, plan.sessions()))
                .forEach(i -> crews.add(
                        new Crew(new ClientThread("flood-" + i, settings, troubles, null), new ArrayList<>())));
        for (int i = 0; i < plan.sessions(); i++) {
            Crew crew = crews.get(i % crews.size());
            int session = firstSession + i;
            crew.thread.run(
                    () -> crew.pipelines.add(new Pipeline(crew.thread.clientLoop(false), settings, plan, session)));
        }
        crews.forEach(crew -> crew.thread.run(() -> crew.thread.setDuty(nowNs -> send(crew.pipelines, nowNs))));
    }

    /** Stops sending, and waits for the answers for as long as the patience lasts. */
    public Outcome finish() {
        sending = false;
        long deadlineNs = System.nanoTime() + settings.patienceNs;
        var sum = new Outcome(0, 0, 0, 0, 0);
        for (Crew crew : crews) {
            while (System.nanoTime() < deadlineNs
                    && crew.thread.ask(unused -> crew.pipelines.stream().anyMatch(Pipeline::awaitsAnswers))) {
                LockSupport.parkNanos(10 * POLL_NS);
            }
            for (Pipeline pipeline : crew.pipelines) {
                sum = sum.plus(crew.thread.ask(unused -> pipeline.outcome()));
            }
        }
        return sum;
    }

    @Override
    public void close() {
        crews.forEach(crew -> crew.thread.close());
    }

    private long send(List<Pipeline> pipelines, long nowNs) {
        boolean sentAny = false;
        for (int i = 0; sending && i < pipelines.size(); i++) {
            sentAny |= pipelines.get(i).send(nowNs);
        }
        return sentAny ? nowNs : nowNs + POLL_NS;
    }
}
