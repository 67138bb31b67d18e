package halyard.testbed;

import halyard.load.Flood;
import halyard.load.LoadReport;
import halyard.load.PlainReaders;
import halyard.load.Window;
import java.util.LinkedHashMap;
import java.util.Map;

/** One firm misbehaves in one way, and a quiet firm beside it must hardly notice. */
final class NoisyFirm implements Scenario.Script {
    enum Noise {
        CANCELS,
        ORDERS,
        REPLAYS,
        SNAPSHOTS
    }

    private static final int QUIET_PART_OF_PEAK = 40;
    private static final int FLOODING_SESSIONS = 8;
    private static final int HISTORY_SECONDS = 5;
    private static final int REPLAYS = 100;
    private static final int SLOW_READERS = 8;
    private static final double SLOW_BYTES_PER_SECOND = 1e6;
    private static final long QUERY_GAP_NS = Trial.SECOND_NS / 2;

    private final Trial trial;
    private final ScenarioSize size;
    private final Noise noise;
    private final long spanNs;
    /** When each began, in the quiet firm's load. */
    private final Map<String, Long> stages = new LinkedHashMap<>();

    NoisyFirm(Trial trial, ScenarioSize size, Noise noise) {
        this.trial = trial;
        this.size = size;
        this.noise = noise;
        spanNs = size.seconds() * Trial.SECOND_NS;
    }

    @Override
    public double expectedSeconds() {
        return 2 * (size.seconds() + 10.0);
    }

    @Override
    public void play() {
        trial.start();
        Epochs epochs = new Epochs(trial.cluster);
        Neighbours firms = new Neighbours(trial);
        if (noise == Noise.REPLAYS || noise == Noise.SNAPSHOTS) {
            firms.fillNoisyBook((long) HISTORY_SECONDS * size.rate());
        }
        LoadReport report =
                firms.tradeQuietly(size.endlessPeak().withRate(size.rate() / QUIET_PART_OF_PEAK), null, load -> {
                    switch (noise) {
                        case CANCELS -> floodTwice(firms, load, 1);
                        case ORDERS -> floodTwice(firms, load, 0);
                        case REPLAYS -> replay(firms, load);
                        case SNAPSHOTS -> readSlowly(firms, load);
                    }
                });
        double usualMs = Scorecard.p99(Outages.before(report));
        trial.card.show("the quiet firm's usual p99, ms", usualMs);
        stages.forEach((stage, fromNs) -> {
            Window quiet = report.window(fromNs, fromNs + spanNs);
            trial.card.atMost(stage + ": quiet firm rejected, %", quiet.rejectedPercent(), 0.1);
            trial.card.show(
                    stage + ": quiet firm's p50, ms", quiet.northAndSouth().p50());
            trial.card.atMost(stage + ": quiet firm's p99, ms", Scorecard.p99(quiet), 2 * usualMs);
        });
        epochs.judge(trial.card);
    }

    private void floodTwice(Neighbours firms, CheckedLoad load, double shareOfCancels) {
        flood("at the peak's rate", firms, load, shareOfCancels, size.rate());
        Outages.settle(load);
        flood("unbounded", firms, load, shareOfCancels, Flood.UNBOUNDED);
    }

    private void flood(String stage, Neighbours firms, CheckedLoad load, double shareOfCancels, double perSecond) {
        long endNs = begin(stage, load);
        try (Flood flood = firms.flood(null, FLOODING_SESSIONS, shareOfCancels, perSecond)) {
            load.awaitElapsed(endNs);
            Flood.Outcome outcome = flood.finish();
            trial.card.show(stage + ": the flood, sent a second", (double) outcome.sent() / size.seconds());
            trial.card.show(stage + ": the flood, acked a second", (double) outcome.acked() / size.seconds());
        }
    }

    private void replay(Neighbours firms, CheckedLoad load) {
        String stage = REPLAYS + " replays";
        long endNs = begin(stage, load);
        try (PlainReaders readers = firms.noisyReaders()) {
            readers.replay(REPLAYS);
            load.awaitElapsed(endNs);
            showReaders(stage, readers);
        }
    }

    private void readSlowly(Neighbours firms, CheckedLoad load) {
        String stage = SLOW_READERS + " slow snapshots";
        long endNs = begin(stage, load);
        double snapshotMs = 0;
        double listMs = 0;
        try (PlainReaders readers = firms.noisyReaders();
                PlainReaders quiet = firms.quietReaders()) {
            readers.readSnapshots(SLOW_READERS, firms.noisyOwn.id(), SLOW_BYTES_PER_SECOND);
            do {
                load.awaitElapsed(load.elapsedNs() + QUERY_GAP_NS);
                snapshotMs = Math.max(snapshotMs, quiet.timeSnapshotMs(firms.shared.id()));
                listMs = Math.max(listMs, quiet.timeOpenOrdersMs(firms.shared.id()));
            } while (load.elapsedNs() < endNs);
            showReaders(stage, readers);
        }
        trial.card.atMost("the quiet firm's slowest snapshot, ms", snapshotMs, 1000);
        trial.card.atMost("the quiet firm's slowest list of orders, ms", listMs, 1000);
    }

    private void showReaders(String stage, PlainReaders readers) {
        trial.card.show(stage + ": read, MB a second", readers.bytesRead() / 1e6 / size.seconds());
        trial.card.show(stage + ": readers dropped", readers.dropped());
    }

    /** Returns when the stage is to end. */
    private long begin(String stage, CheckedLoad load) {
        long fromNs = trial.announce(load, "the noisy firm begins: " + stage);
        stages.put(stage, fromNs);
        return fromNs + spanNs;
    }
}
