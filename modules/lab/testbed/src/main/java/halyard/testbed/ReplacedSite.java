package halyard.testbed;

import halyard.inspect.Backup;
import halyard.inspect.Replicas;
import halyard.inspect.Restore;
import halyard.load.LoadReport;
import halyard.orders.Site;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A site is replaced under load while its engine runs on, and the nearest engine then restarts on a stale venue file. The new
 * engine starts on the third site's backup in odd runs, and empty in even ones.
 */
final class ReplacedSite implements Scenario.Script {
    private static final int START_SECONDS = 60;

    private final Trial trial;
    private final ScenarioSize size;
    private final Site site;
    private final Site stale;
    private final Site third;
    private final Outages faults = new Outages();
    private double worstStartSeconds;
    private long formersProgress;
    private int noticed;

    ReplacedSite(Trial trial, ScenarioSize size) {
        this.trial = trial;
        this.size = size;
        site = size.site();
        stale = site.nearest();
        third = Site.at(Site.COUNT - site.ordinal() - stale.ordinal());
    }

    @Override
    public double expectedSeconds() {
        return size.runs() * (2 * size.seconds() + 60.0);
    }

    @Override
    public void play() {
        trial.start();
        LoadReport report = trial.load(trial.trafficFor(size.endlessPeak(), expectedSeconds()), load -> {
            load.awaitElapsed(Trial.WARM_UP.toNanos());
            for (int run = 1; run <= size.runs(); run++) {
                replaceOnce(load, run);
            }
            load.stop();
        });

        double[] gaps = faults.ackGapsMs(report);
        trial.card.noteEach("Ack gap of each replacement and each stale restart, ms", gaps);
        trial.card.requireAtMost("ack gap, worst, ms", Scorecard.worst(gaps), Outages.TAKEOVER_NS / 1e6);
        trial.card.requireAtMost(
                "from its start until the new site serves, worst, s", worstStartSeconds, START_SECONDS);
        trial.card.requireNone("positions that the former engine got from a stale peer", formersProgress);
        trial.card.requireAll("stale engines that said so", noticed, size.runs());
    }

    private void replaceOnce(CheckedLoad load, int run) {
        trial.say("Giving " + site + "'s engine its own copy of the venue file...");
        var former = new FormerTenant(trial.cluster, site);
        trial.placePrimaries(trial.cluster.venue()::homeOf);
        Outages.settle(load);

        long replacedNs = trial.announce(load, "replace " + site + ", whose engine runs on (" + run + ")");
        former.replace();
        if (run % 2 == 1) {
            seedFromBackup(trial.cluster, third, trial.dataOf(site), site, trial::say);
        }
        worstStartSeconds = Math.max(worstStartSeconds, trial.restore());
        faults.sitOut(load, replacedNs, size.seconds());
        Outages.settle(load);

        long positions = former.positions();
        long staleNs = trial.announce(load, "restart " + stale + "'s engine on the stale venue file");
        former.restartOnStaleFile(stale);
        noticed += former.isNoticedBy(stale) ? 1 : 0;
        faults.sitOut(load, staleNs, (int) ((load.elapsedNs() - staleNs) / Trial.SECOND_NS) + size.seconds());
        formersProgress += former.positions() - positions;

        load.say("give " + stale + " the latest file");
        trial.cluster.stop(trial.cluster.engineIn(stale));
        trial.restore();
        former.close();
    }

    /** Backs one site's engine up, and restores that into a data folder for another's. */
    static void seedFromBackup(LocalCluster cluster, Site from, Path data, Site as, Consumer<String> narrator) {
        Path backup = cluster.folder().path().resolve("backup");
        var replicas = new Replicas(cluster.venue(), Set.of(), from);
        replicas.add(cluster.folder().paths().data(cluster.engineIn(from)));
        try {
            Backup.make(replicas.all(), null, backup);
            new Restore(backup, List.of()).into(data, as, narrator);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Folders.delete(backup);
    }
}
