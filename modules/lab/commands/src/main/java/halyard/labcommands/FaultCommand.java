package halyard.labcommands;

import halyard.admin.LocalFolder;
import halyard.orders.Site;
import halyard.testbed.ClusterFolder;
import halyard.testbed.LocalCluster;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.ScopeType;

@Command(name = "fault", description = "Breaks or mends a local cluster.", synopsisSubcommandLabel = "VERB")
public final class FaultCommand {
    @Option(names = "--dir", paramLabel = "D", scope = ScopeType.INHERIT, description = "The cluster's folder.")
    @Nullable
    Path folder;

    @Command(name = "isolate", description = "Silently drops all traffic between a site and the others.")
    void isolate(@Parameters(paramLabel = "SITE") Site site) {
        cluster().isolate(site);
    }

    @Command(name = "cut", description = "Silently drops the traffic between two sites.")
    void cut(
            @Parameters(paramLabel = "FROM") Site from,
            @Parameters(paramLabel = "TO") Site to,
            @Option(names = "--one-way", description = "Drops only what FROM sends.") boolean oneWay) {
        cluster().cut(from, to, oneWay);
    }

    @Command(
            name = "kill",
            description =
                    "Sends SIGKILL. A site goes silent first and loses its witnesses, as in a power cut. 'up' undoes it.")
    void kill(@Parameters(paramLabel = "SITE-OR-NODE") String target) {
        cluster().kill(target);
    }

    @Command(name = "pause", description = "Freezes processes with SIGSTOP.")
    void pause(@Parameters(paramLabel = "SITE-OR-NODE") String target) {
        cluster().pause(target);
    }

    @Command(name = "resume", description = "Wakes paused processes.")
    void resume(@Parameters(paramLabel = "SITE-OR-NODE") String target) {
        cluster().resume(target);
    }

    @Command(name = "heal", description = "Makes every link whole again.")
    void heal() {
        cluster().heal();
    }

    private LocalCluster cluster() {
        return new LocalCluster(new ClusterFolder(Objects.requireNonNullElse(folder, LocalFolder.defaultPath())));
    }
}
