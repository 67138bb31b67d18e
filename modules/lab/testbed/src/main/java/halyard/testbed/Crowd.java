package halyard.testbed;

import halyard.admin.Wait;
import halyard.client.GatewayAddress;
import halyard.load.LiveSessions;
import halyard.load.LoadReport;
import halyard.load.Window;
import halyard.orders.Site;
import halyard.venue.GatewayNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Thousands of sessions with cancel-on-disconnect send the peak. One gateway loses power, and then its site. */
final class Crowd implements Scenario.Script {
    private static final int GRACE_MS = 2_000;
    private static final Duration MOVE_LIMIT = Duration.ofSeconds(20);

    private record PowerCut(String victim, long atNs, long untilNs, double tradingMs, double caughtUpMs) {}

    private final Trial trial;
    private final ScenarioSize size;
    private final List<PowerCut> cuts = new ArrayList<>();
    private long movesWithoutFault;
    private long ordersCancelled;

    Crowd(Trial trial, ScenarioSize size) {
        this.trial = trial;
        this.size = size;
    }

    @Override
    public double expectedSeconds() {
        return 3.0 * size.seconds() + 10;
    }

    @Override
    public void play() {
        trial.start();
        int groups = trial.cluster.venue().firms().size() * Site.COUNT;
        int perGroup = (size.sessions().count() + groups - 1) / groups;
        LoadReport report = trial.load(
                trial.trafficFor(size.endlessPeak(), expectedSeconds()),
                settings -> settings.sessionsPerSite(perGroup)
                        .skew(size.sessions().skew())
                        .graceMs(GRACE_MS),
                this::cutPower);

        Scorecard card = trial.card;
        Window calm = report.window(Trial.WARM_UP.toNanos(), calmUntilNs());
        card.show("sessions", (double) groups * perGroup);
        card.atMost("with no fault: p99, ms", Scorecard.p99(calm), 10);
        card.show("with no fault: p99 of the generator's lag, ms", Scorecard.p99(calm.sendLag()));
        card.atMost("with no fault: rejected, %", calm.rejectedPercent(), 0.01);
        card.atMost("with no fault: sessions that moved", (double) movesWithoutFault, 0);
        for (PowerCut cut : cuts) {
            String when = "without " + cut.victim + ": ";
            Window later = report.window(cut.atNs + Trial.SECOND_NS, cut.untilNs);
            card.atMost(when + "all can trade after, ms", cut.tradingMs, 1_000);
            card.atMost(when + "all have their reports after, ms", cut.caughtUpMs, 2_000);
            card.atMost(when + "rejected after the first second, %", later.rejectedPercent(), 0.1);
            card.show(when + "p99 after the first second, ms", Scorecard.p99(later));
        }
        card.requireNone("orders that cancel-on-disconnect took", ordersCancelled);
    }

    private long calmUntilNs() {
        return Trial.WARM_UP.toNanos() + size.seconds() * Trial.SECOND_NS;
    }

    private void cutPower(CheckedLoad load) {
        LiveSessions sessions = load.sessions();
        long movesAtStart = sessions.disconnects();
        load.awaitElapsed(calmUntilNs());
        movesWithoutFault = sessions.disconnects() - movesAtStart;
        GatewayNode first = trial.cluster.venue().gateways().stream()
                .filter(gateway -> gateway.site() == size.site())
                .findFirst()
                .orElseThrow();
        cutSilently(load, first.name(), gateway -> !gateway.address().equals(first.address()));
        cutSilently(load, size.site().toString(), gateway -> gateway.site() != size.site());
        ordersCancelled = sessions.ordersCancelledOnDisconnect();
        load.stop();
    }

    /** A kill resets the clients' sockets, which a power cut doesn't. So the victim is frozen until they have left. */
    private void cutSilently(CheckedLoad load, String victim, Predicate<GatewayAddress> survivors) {
        Outages.settle(load);
        trial.cluster.pause(victim);
        long cutNs = trial.announce(load, "cut the power of " + victim);
        double tradingMs = millisUntil(load, cutNs, () -> load.sessions().canAllTrade(survivors));
        double caughtUpMs = millisUntil(load, cutNs, load.sessions().haveCaughtUpToNow());
        trial.cluster.kill(victim);
        load.awaitElapsed(cutNs + size.seconds() * Trial.SECOND_NS);
        cuts.add(new PowerCut(victim, cutNs, load.elapsedNs(), tradingMs, caughtUpMs));
    }

    private static double millisUntil(CheckedLoad load, long sinceNs, BooleanSupplier condition) {
        boolean isMet = Wait.until(MOVE_LIMIT, () -> load.isOver() || condition.getAsBoolean()) && !load.isOver();
        return isMet ? (load.elapsedNs() - sinceNs) / 1e6 : Double.POSITIVE_INFINITY;
    }
}
