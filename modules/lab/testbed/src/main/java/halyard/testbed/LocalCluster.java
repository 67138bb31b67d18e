package halyard.testbed;

import halyard.admin.ClusterException;
import halyard.admin.ReplicaLink;
import halyard.admin.ShardOperator;
import halyard.admin.Wait;
import halyard.monitor.ShardState;
import halyard.node.Machine;
import halyard.node.NodeKind;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.MachineMemory;
import halyard.testbed.ClusterStatus.NodeState;
import halyard.venue.Service;
import halyard.venue.Venue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Three sites on this machine, and what can be done to them. Failures are {@link ClusterException}s. */
public final class LocalCluster {
    public static final Duration DEFAULT_PATIENCE = Duration.ofSeconds(60);

    private final ClusterFolder folder;
    private final ClusterPaths paths;
    private final List<SiteLink> links;
    private final NodeProcesses processes;
    private final List<String> nodeArguments;
    private volatile List<Node> nodes;

    /** The nodes that this starts outlive the caller. */
    public LocalCluster(ClusterFolder folder) {
        this(folder, List.of());
    }

    private LocalCluster(ClusterFolder folder, List<String> nodeArguments) {
        this.folder = folder;
        this.nodeArguments = nodeArguments;
        paths = folder.paths();
        links = folder.links();
        nodes = Node.all(folder.venue(), links);
        processes = new NodeProcesses(paths);
    }

    /** The nodes that this starts exit soon after this process, even if it is killed outright. */
    static LocalCluster tiedToThisProcess(ClusterFolder folder) {
        return new LocalCluster(
                folder,
                List.of("--exit-with", Long.toString(ProcessHandle.current().pid())));
    }

    /** Stops a cluster, even one whose venue file no longer reads. Returns how many nodes were running. */
    public static int down(Path path) {
        ClusterPaths paths = new ClusterPaths(path);
        NodeProcesses processes = new NodeProcesses(paths);
        if (processes.recordedNames().isEmpty()) {
            paths.requireCluster();
        }
        List<String> running = processes.recordedNames().stream()
                .filter(name -> processes.running(name).isPresent())
                .toList();
        paths.locked(() -> {
            processes.stop(processes.recordedNames());
            MachineMemory.OF_THIS_MACHINE.forget(path);
        });
        return running.size();
    }

    public ClusterFolder folder() {
        return folder;
    }

    public Venue venue() {
        return folder.venue();
    }

    /** The name of a site's engine. */
    String engineIn(Site site) {
        return venue().engines().stream()
                .filter(engine -> engine.site() == site)
                .findFirst()
                .orElseThrow()
                .name();
    }

    /** The running nodes of one kind. */
    List<ProcessId> processesOf(NodeKind kind) {
        return nodes.stream()
                .filter(node -> node.kind() == kind)
                .flatMap(node -> processes.running(node.name()).stream())
                .toList();
    }

    /** Starts whatever isn't running, and returns those nodes once every shard serves. */
    public List<Node> up(Duration patience) {
        List<Node> started = startMissing(patience);
        Readiness readiness = new Readiness(this, processes, started);
        readiness.await(patience);
        if (started.size() == nodes.size() && faults().equals(NetworkFaults.NONE)) {
            Settling.await(this, started);
            // Engines and gateways serve while they warm up.
            Wait.until(
                    Duration.ofSeconds(venue().tuning().warmUpSeconds()),
                    () -> started.stream()
                            .filter(node -> node.kind() != NodeKind.LINK)
                            .allMatch(node -> processes.hasEndedWarmUp(node.name())));
            readiness.await(patience).parallelStream().forEach(this::sendHome);
            readiness.await(patience);
        }
        return started;
    }

    /** After a cold start any site may win, and the shard would move home seconds later, under the first load. */
    private void sendHome(ShardState shard) {
        try {
            new ShardOperator(venue(), shard.id()).handOver(venue().homeOf(shard.id()));
        } catch (ClusterException notYet) {
            // It serves where it is, and goes home by itself.
        }
    }

    /** Starts whatever isn't running, without waiting for it to serve. */
    List<Node> startMissing(Duration patience) {
        return startMissing(patience, List.of());
    }

    /** Like {@link #up}, but for a site or a node. It waits only until the others listen, since shards may halt. */
    public List<Node> upWithout(String siteOrNode, Duration patience) {
        List<Node> started = startMissing(patience, namesOf(siteOrNode));
        new Readiness(this, processes, started).awaitListening(patience);
        return started;
    }

    /** The same, without waiting. */
    void startWithout(String siteOrNode) {
        startMissing(DEFAULT_PATIENCE, namesOf(siteOrNode));
    }

    /** Starts one stopped node, and waits only until it listens. */
    void startOnly(String name) {
        List<String> others = nodes.stream()
                .map(Node::name)
                .filter(other -> !other.equals(name))
                .toList();
        new Readiness(this, processes, startMissing(DEFAULT_PATIENCE, others)).awaitListening(DEFAULT_PATIENCE);
    }

    /** Starts a stopped engine, this once, on another venue file and data folder. */
    void startOn(String name, Path venueFile, Path data) {
        Node node = nodes.stream()
                .filter(each -> each.name().equals(name))
                .findAny()
                .orElseThrow();
        List<String> arguments = new ArrayList<>(nodeArguments);
        arguments.addAll(List.of("--data", data.toString()));
        paths.locked(() -> processes.start(node, Machine.here(), venueFile, arguments));
    }

    /** Lets a node run on under another name, as no part of the cluster. The changed venue file has its successor. */
    void giveUp(String name, String alias) {
        paths.locked(() -> processes.rename(name, alias));
        folder.readVenueAgain();
        nodes = Node.all(folder.venue(), links);
    }

    /** Returns whether it was running. */
    boolean killGivenUp(String alias) {
        boolean wasRunning = processes.running(alias).isPresent();
        paths.locked(() -> processes.kill(List.of(alias)));
        return wasRunning;
    }

    private List<Node> startMissing(Duration patience, List<String> leftOut) {
        List<Node> missing = new ArrayList<>();
        paths.locked(() -> {
            nodes.stream()
                    .filter(node -> !isRunning(node) && !leftOut.contains(node.name()))
                    .forEach(missing::add);
            missing.forEach(node -> node.requireFreePorts("stop what holds it"));
            List<Node> relays = missing.stream()
                    .filter(node -> node.kind() == NodeKind.LINK)
                    .toList();
            relays.forEach(this::start);
            Runnable tellRelays = () -> {
                new Readiness(this, processes, relays).awaitListening(patience);
                apply(faults().withPowerBack());
            };
            // No node may slip through a cut before its relay knows of it.
            boolean linksComeFirst = !faults().equals(NetworkFaults.NONE);
            if (linksComeFirst) {
                tellRelays.run();
            }
            if (missing.size() - relays.size() > 1
                    && nodes.stream().anyMatch(node -> node.kind() == NodeKind.ENGINE && isRunning(node))) {
                ReturnWatch.announce(paths);
            }
            missing.stream().filter(node -> node.kind() != NodeKind.LINK).forEach(this::start);
            if (!linksComeFirst) {
                tellRelays.run();
            }
        });
        return missing;
    }

    /** For each node that ended without being told to, what it last said. */
    public List<String> crashes() {
        return processes.crashedNames().stream().map(processes::obituary).toList();
    }

    /** Waits until every node runs and every replica serves. */
    void awaitWhole(Duration patience) {
        new Readiness(this, processes, nodes).await(patience);
    }

    public ClusterStatus status() {
        List<ClusterStatus.NodeState> states = nodes.stream().map(this::stateOf).toList();
        return new ClusterStatus(
                states.stream().filter(node -> node.kind() != NodeKind.FEED).toList(),
                states.stream().filter(node -> node.kind() == NodeKind.FEED).toList(),
                shards(),
                faults());
    }

    public List<ShardState> shards() {
        Set<Address> paused = nodes.stream()
                .filter(this::isPaused)
                .flatMap(node -> node.addresses().stream())
                .collect(Collectors.toSet());
        List<CompletableFuture<ShardState>> answers = IntStream.range(0, venue().shardCount())
                .mapToObj(shard -> ReplicaLink.probe(venue(), shard, paused))
                .toList();
        return answers.stream().map(CompletableFuture::join).toList();
    }

    public void isolate(Site site) {
        change(faults -> faults.withIsolated(site));
    }

    public void cut(Site from, Site to, boolean oneWay) {
        if (from == to) {
            throw new ClusterException("a cut is between two different sites");
        }
        change(faults ->
                oneWay ? faults.withCut(from, to) : faults.withCut(from, to).withCut(to, from));
    }

    public void heal() {
        change(faults -> NetworkFaults.NONE);
    }

    /** A whole site loses power: it goes silent first, so that its peers see no reset, and keeps no witness. */
    public void kill(String siteOrNode) {
        List<String> names = namesOf(siteOrNode);
        paths.locked(() -> {
            siteNamed(siteOrNode).ifPresent(site -> apply(faults().withDark(site)));
            processes.kill(names);
            siteNamed(siteOrNode).ifPresent(site -> wipeWitnesses(names));
        });
    }

    /** Kills one engine, and takes its witnesses. Its site's other nodes run on. */
    void reboot(String engine) {
        kill(engine);
        paths.locked(() -> wipeWitnesses(List.of(engine)));
    }

    public void pause(String siteOrNode) {
        processes.pause(runningNamesOf(siteOrNode));
    }

    public void resume(String siteOrNode) {
        List<String> names = runningNamesOf(siteOrNode);
        processes.resume(names);
        if (links.stream().anyMatch(link -> names.contains(link.name()))) {
            change(UnaryOperator.identity());
        }
    }

    /** Freezes a node and wakes it. Returns how long it really was frozen. */
    Duration pauseFor(String node, Duration span) {
        return processes
                .running(node)
                .orElseThrow(() -> new ClusterException(node + " is not running"))
                .pauseFor(span);
    }

    /** For the node's later starts by this object. */
    void addJvmFlag(String node, String flag) {
        processes.addJvmFlag(node, flag);
    }

    /** For the node's later starts by this object: a release's folder, or null for this program's own. */
    void setBuild(String node, @Nullable Path release) {
        processes.setBuild(node, release);
    }

    /** The same for every node. */
    public void setBuild(Path release) {
        if (!Files.isDirectory(release.resolve("lib"))) {
            throw new ClusterException(release + " is no release: it has no lib folder");
        }
        nodes.forEach(node -> setBuild(node.name(), release.toAbsolutePath()));
    }

    SiteLink link(Site one, Site other) {
        return links.stream()
                .filter(link -> link.joins(one) && link.joins(other))
                .findFirst()
                .orElseThrow();
    }

    /** One power cut everywhere at the same instant. */
    void killAllSites() {
        List<String> names = nodes.stream()
                .filter(node -> node.site() != null)
                .map(Node::name)
                .toList();
        paths.locked(() -> {
            processes.kill(names);
            wipeWitnesses(names);
        });
    }

    /** Isolates a site and heals the other link, with no moment at which the site can be reached. */
    void isolateOnly(Site site) {
        change(faults -> NetworkFaults.NONE.withIsolated(site));
    }

    /** Stops nodes as an operator would, with SIGTERM. */
    void stop(String siteOrNode) {
        processes.stop(namesOf(siteOrNode));
    }

    public NetworkFaults faults() {
        return NetworkFaults.read(paths);
    }

    private void change(UnaryOperator<NetworkFaults> change) {
        paths.locked(() -> apply(change.apply(faults())));
    }

    /** A relay that is stopped or paused passes nothing, and is told when it comes back. */
    private void apply(NetworkFaults faults) {
        Json.write(paths.faultsFile(), faults);
        List<SiteLink> listening = links.stream()
                .filter(link -> processes
                        .running(link.name())
                        .filter(process -> !process.isPaused())
                        .isPresent())
                .toList();
        // All blocks go up before any comes down, so that a partition can move without a gap.
        listening.forEach(link -> link.impose(venue(), faults));
        listening.forEach(link -> link.relax(venue(), faults));
    }

    private void wipeWitnesses(List<String> names) {
        names.forEach(name -> MachineMemory.OF_THIS_MACHINE.forget(paths.data(name)));
    }

    private void start(Node node) {
        processes.start(node, Machine.here(), paths.venueFile(), nodeArguments);
    }

    private boolean isRunning(Node node) {
        return processes.running(node.name()).isPresent();
    }

    private boolean isPaused(Node node) {
        return processes.running(node.name()).filter(ProcessId::isPaused).isPresent();
    }

    private NodeState stateOf(Node node) {
        return new NodeState(
                node.name(),
                node.site(),
                node.kind(),
                processes.running(node.name()).map(ProcessId::pid).orElse(null),
                isPaused(node),
                node.addresses().get(0).toString(),
                node.kind() == NodeKind.ENGINE ? paths.data(node.name()).toString() : null,
                node.locate(Service.HTTP),
                node.locate(Service.FIX),
                node.locate(Service.MONITOR));
    }

    private List<String> runningNamesOf(String siteOrNode) {
        List<String> names = namesOf(siteOrNode);
        if (names.stream().allMatch(name -> processes.running(name).isEmpty())) {
            throw new ClusterException(siteOrNode + " is not running");
        }
        return names;
    }

    private List<String> namesOf(String siteOrNode) {
        Site site = siteNamed(siteOrNode).orElse(null);
        List<String> names = nodes.stream()
                .filter(node -> site == null ? node.name().equalsIgnoreCase(siteOrNode) : node.site() == site)
                .map(Node::name)
                .toList();
        if (names.isEmpty()) {
            throw new ClusterException(
                    "there is no site or node named '" + siteOrNode + "'; there are north, south, west, "
                            + nodes.stream().map(Node::name).collect(Collectors.joining(", ")));
        }
        return names;
    }

    private static Optional<Site> siteNamed(String name) {
        return Arrays.stream(Site.values())
                .filter(site -> site.name().equalsIgnoreCase(name))
                .findAny();
    }
}
