package halyard.testbed;

import halyard.flow.Phase;
import halyard.load.LoadReport;
import halyard.load.Window;
import halyard.node.NodeKind;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** The peak on a host that withholds a quarter of the cores, and then five times the peak. A starved venue may only reject. */
final class Starved implements Scenario.Script {
    private static final int TIMES_THE_PEAK = 5;
    private static final int LONGEST_PAUSE_MS = 60;
    private static final int ANSWER_LIMIT_MS = 2_000;

    private final Trial trial;
    private final ScenarioSize size;

    Starved(Trial trial, ScenarioSize size) {
        this.trial = trial;
        this.size = size;
    }

    @Override
    public double expectedSeconds() {
        return (1.0 + TIMES_THE_PEAK) * size.seconds();
    }

    @Override
    public void play() {
        trial.start();
        Epochs epochs = new Epochs(trial.cluster);
        judge(
                "a quarter withheld",
                trial.load(trafficAt(size.rate()), Overload::withoutRetries, this::withholdAQuarter),
                epochs);
        judge(
                "five times the peak",
                trial.load(trafficAt(TIMES_THE_PEAK * size.rate()), Overload::withoutRetries, load -> {}),
                epochs);
    }

    private Traffic trafficAt(int rate) {
        return trial.traffic(trial.wholeVenue(), Phase.of(rate, size.seconds()));
    }

    /** Each engine and gateway is frozen at times of its own. */
    private void withholdAQuarter(CheckedLoad load) {
        List<CompletableFuture<Void>> pauses = Stream.of(NodeKind.ENGINE, NodeKind.GATEWAY)
                .flatMap(kind -> trial.cluster.processesOf(kind).stream())
                .map(process -> CompletableFuture.runAsync(
                        () -> pauseAgainAndAgain(process, load), task -> new Thread(task, "withholder").start()))
                .toList();
        pauses.forEach(CompletableFuture::join);
    }

    private void pauseAgainAndAgain(ProcessId process, CheckedLoad load) {
        while (!load.isOver() && load.elapsedNs() < size.seconds() * Trial.SECOND_NS) {
            Duration span = Duration.ofMillis(ThreadLocalRandom.current().nextInt(1, LONGEST_PAUSE_MS));
            load.awaitElapsedOrEnd(3 * process.pauseFor(span).toNanos() + load.elapsedNs());
        }
    }

    private void judge(String stage, LoadReport report, Epochs epochs) {
        Scorecard card = trial.card;
        Window whole = report.window(0, Long.MAX_VALUE);
        card.requireNone(stage + ": changes of primary", epochs.look().size());
        card.requireNone(stage + ": rows without an answer", report.unresolved());
        card.requireAtMost(
                stage + ": slowest answer, ms",
                whole.measured(Math.max(
                        whole.northAndSouth().max(), whole.rejectLatency().max())),
                ANSWER_LIMIT_MS);
        card.show(stage + ": the generator's lag, most, ms", whole.sendLag().max());
        card.show(stage + ": acked a second", (double) whole.acked() / size.seconds());
        card.show(stage + ": rejected, %", whole.rejectedPercent());
        card.show(stage + ": p99 of the accepted, ms", Scorecard.p99(whole));
    }
}
