package halyard.testbed;

import halyard.load.Flood;
import halyard.load.LoadReport;
import halyard.load.Window;
import halyard.load.dialect.Dialect;
import org.jspecify.annotations.Nullable;

/** Plain clients send as fast as their sockets take it, over each interface in turn, beside another firm. */
final class Pipelining implements Scenario.Script {
    private static final double ANSWER_LIMIT_MS = 2000;
    private static final double SHARE_OF_CANCELS = 1.0 / 64;
    private static final int BYSTANDER_RATE = 1000;

    private final Trial trial;
    private final ScenarioSize size;

    Pipelining(Trial trial, ScenarioSize size) {
        this.trial = trial;
        this.size = size;
    }

    @Override
    public double expectedSeconds() {
        return 4 * (size.seconds() + 15.0);
    }

    @Override
    public void play() {
        trial.start();
        Epochs epochs = new Epochs(trial.cluster);
        Neighbours firms = new Neighbours(trial);
        flood(firms, "binary", null, 48);
        flood(firms, "WebSocket", Dialect.named("websocket"), 32);
        flood(firms, "FIX", Dialect.named("fix"), 32);
        // A session is a pool of 32 connections.
        flood(firms, "HTTP", Dialect.named("http"), 1);
        epochs.judge(trial.card);
    }

    private void flood(Neighbours firms, String stage, @Nullable Dialect dialect, int sessions) {
        Scorecard card = trial.card;
        LoadReport report = firms.tradeQuietly(size.endlessPeak().withRate(BYSTANDER_RATE), dialect, load -> {
            long fromNs = trial.announce(load, "a flood over " + stage);
            try (Flood flood = firms.flood(dialect, sessions, SHARE_OF_CANCELS, Flood.UNBOUNDED)) {
                load.awaitElapsed(fromNs + size.seconds() * Trial.SECOND_NS);
                Flood.Outcome outcome = flood.finish();
                card.show(stage + ": sent a second", (double) outcome.sent() / size.seconds());
                card.show(stage + ": acked a second", (double) outcome.acked() / size.seconds());
                card.show(stage + ": ended unknown", (double) outcome.unknown());
                card.requireNone(stage + ": without an answer", outcome.unanswered());
                card.atMost(stage + ": slowest answer, ms", outcome.longestMs(), ANSWER_LIMIT_MS);
            }
        });
        Window bystander = report.window(Trial.WARM_UP.toNanos(), Long.MAX_VALUE);
        card.atMost(stage + ": bystander rejected, %", bystander.rejectedPercent(), 0.1);
        card.show(stage + ": bystander's p99, ms", Scorecard.p99(bystander));
        card.atMost(
                stage + ": bystander's slowest ack, ms",
                bystander.measured(bystander.northAndSouth().max()),
                ANSWER_LIMIT_MS);
    }
}
