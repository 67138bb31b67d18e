package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.node.Machine;
import halyard.orders.Site;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What was asked of a cluster. A null leaves the choice to the defaults, or to the cluster that already exists.
 *
 * @param nearRoundTripMs between North and South
 * @param farRoundTripMs between West and either of them
 * @param feeds feed nodes in each site; by default none
 * @param gateways in each site of a new cluster
 */
public record ClusterPlan(
        @Nullable Integer shards,
        @Nullable Integer basePort,
        @Nullable Double nearRoundTripMs,
        @Nullable Double farRoundTripMs,
        @Nullable Integer feeds,
        int gateways) {
    public static final ClusterPlan DEFAULT = new ClusterPlan(null, null, null, null);

    static final double NEAR_MS = 2;
    static final double FAR_MS = 70;

    public ClusterPlan(
            @Nullable Integer shards,
            @Nullable Integer basePort,
            @Nullable Double nearRoundTripMs,
            @Nullable Double farRoundTripMs) {
        this(shards, basePort, nearRoundTripMs, farRoundTripMs, null, Ports.GATEWAYS_PER_SITE);
    }

    public ClusterPlan withFeeds(@Nullable Integer inEachSite) {
        return new ClusterPlan(shards, basePort, nearRoundTripMs, farRoundTripMs, inEachSite, gateways);
    }

    /** For a run that needs no second gateway in a site. A tiny machine is then spared three processes. */
    public ClusterPlan withGatewaysFitting(Machine machine) {
        return new ClusterPlan(
                shards, basePort, nearRoundTripMs, farRoundTripMs, feeds, machine.isTiny() ? 1 : gateways);
    }

    /** The same plan on ports that are free now, unless it names its own. */
    public ClusterPlan onFreePorts() {
        int base = basePort == null
                ? Ports.freeBase(shardsOn(Machine.here()), Objects.requireNonNullElse(feeds, 0))
                : basePort;
        return new ClusterPlan(shards, base, nearRoundTripMs, farRoundTripMs, feeds, gateways);
    }

    Ports ports(Machine machine) {
        return new Ports(
                Objects.requireNonNullElse(basePort, Ports.DEFAULT_BASE),
                shardsOn(machine),
                Objects.requireNonNullElse(feeds, 0));
    }

    List<SiteLink> links(Ports ports) {
        double near = Objects.requireNonNullElse(nearRoundTripMs, NEAR_MS);
        double far = Objects.requireNonNullElse(farRoundTripMs, FAR_MS);
        return List.of(
                link(ports, Site.NORTH, Site.SOUTH, near),
                link(ports, Site.NORTH, Site.WEST, far),
                link(ports, Site.SOUTH, Site.WEST, far));
    }

    /** Refuses a plan that asks an existing cluster to be something else. */
    void requireFits(ClusterFolder folder) {
        requireSame(folder, "--shards", shards, folder.venue().shardCount());
        requireSame(
                folder,
                "--base-port",
                basePort,
                folder.venue().gateways().get(0).address().port());
        requireSame(
                folder, "--feeds", feeds, folder.venue().marketData().nodes().size() / Site.COUNT);
        for (SiteLink link : folder.links()) {
            if (link.joins(Site.WEST)) {
                requireSame(folder, "--far-ms", farRoundTripMs, link.roundTripMs());
            } else {
                requireSame(folder, "--near-ms", nearRoundTripMs, link.roundTripMs());
            }
        }
    }

    private int shardsOn(Machine machine) {
        return Objects.requireNonNullElse(shards, machine.defaultShards());
    }

    private static SiteLink link(Ports ports, Site first, Site second, double roundTripMs) {
        return new SiteLink(first, second, ports.control(first, second), roundTripMs, 0);
    }

    private static void requireSame(ClusterFolder folder, String option, @Nullable Object asked, Object actual) {
        if (asked != null && !asked.equals(actual)) {
            throw new ClusterException("the cluster in " + folder.path() + " was made with " + option + " " + actual
                    + "; leave that option out, or use another --dir");
        }
    }
}
