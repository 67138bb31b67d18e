package halyard.testbed;

import halyard.flow.FlowScope;
import halyard.flow.Profile;
import halyard.load.Flood;
import halyard.load.LoadReport;
import halyard.load.LoadSettings;
import halyard.load.PlainReaders;
import halyard.load.dialect.Dialect;
import halyard.orders.Site;
import halyard.venue.Firm;
import halyard.venue.GatewayNode;
import halyard.venue.Instrument;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A noisy firm and a quiet one, at the same gateway and on the same shard. */
final class Neighbours {
    /** Both trade it, so it is left out of the quiet firm's record. */
    final Instrument shared;
    /** Only the noisy firm trades it. */
    final Instrument noisyOwn;

    private final Instrument quietOwn;
    private final Trial trial;
    private final Firm noisy;
    private final Firm quiet;
    private final GatewayNode gateway;

    /** The cluster must be up. */
    Neighbours(Trial trial) {
        this.trial = trial;
        List<Firm> firms = trial.cluster.venue().firms();
        noisy = firms.get(0);
        quiet = firms.get(firms.size() - 1);
        gateway = trial.cluster.venue().gateways().stream()
                .filter(node -> node.site() == Site.NORTH)
                .findFirst()
                .orElseThrow();
        List<Instrument> instruments = trial.oneShard(Overload.SHARD).instruments();
        shared = instruments.get(0);
        quietOwn = instruments.get(1);
        noisyOwn = instruments.get(2);
    }

    /** The quiet firm sends the usual mix until the script, which starts after the warm-up, has ended. */
    LoadReport tradeQuietly(Profile profile, @Nullable Dialect dialect, Consumer<CheckedLoad> script) {
        Profile flow = profile.withScope(scopeOf(quiet, shared, quietOwn));
        return trial.load(
                new Traffic(List.of(flow.source()), Set.of(quietOwn.id())),
                settings -> settings.via(dialect)
                        .through(gateway)
                        .oneSessionPerFirm(true)
                        .wholeFeeds(false)
                        .threads(1),
                load -> {
                    load.awaitElapsed(Trial.WARM_UP.toNanos());
                    script.accept(load);
                    load.stop();
                });
    }

    void fillNoisyBook(long orders) {
        trial.loadUnrecorded(
                Profile.fill(Profile.freshSeed(), orders)
                        .withScope(scopeOf(noisy, noisyOwn))
                        .source(),
                load -> {});
    }

    Flood flood(@Nullable Dialect dialect, int sessions, double shareOfCancels, double perSecond) {
        LoadSettings settings = trial.loadSettings().via(dialect);
        return new Flood(settings, new Flood.Plan(noisy, gateway, sessions, shared.id(), shareOfCancels, perSecond));
    }

    PlainReaders noisyReaders() {
        return new PlainReaders(trial.loadSettings(), noisy, gateway);
    }

    PlainReaders quietReaders() {
        return new PlainReaders(trial.loadSettings(), quiet, gateway);
    }

    private static FlowScope scopeOf(Firm firm, Instrument... instruments) {
        return new FlowScope(List.of(instruments), firm.firstAccount(), firm.lastAccount());
    }
}
