package halyard.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.engine.Commons;
import halyard.engine.Crew;
import halyard.engine.ReplicaSettings;
import halyard.engine.ShardReplica;
import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.orders.ByteWriter;
import halyard.orders.Control;
import halyard.orders.EncodedLists;
import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.FileDisk;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.shardprotocol.SubmitEntry;
import halyard.shardprotocol.sbe.Bool;
import halyard.shardprotocol.sbe.ChangeRulesEncoder;
import halyard.shardprotocol.sbe.DefineEncoder;
import halyard.shardprotocol.sbe.HelloEncoder;
import halyard.shardprotocol.sbe.MessageHeaderEncoder;
import halyard.shardprotocol.sbe.Phase;
import halyard.shardprotocol.sbe.ResumeEncoder;
import halyard.shardprotocol.sbe.SubmitsEncoder;
import halyard.venue.EngineNode;
import halyard.venue.Firm;
import halyard.venue.Instrument;
import halyard.venue.Step;
import halyard.venue.Tuning;
import halyard.venue.Venue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/** The three real replicas of a shard, on a fake clock and network, with real folders whose files are tiny. */
final class TradingShard implements LinkHandler {
    static final long MS = 1_000_000;
    static final Instrument GOLD = new Instrument(1, "GOLD", Step.parse("0.25"), Step.parse("0.001"));
    static final Instrument TIN = new Instrument(2, "TIN", Step.parse("5"), Step.ONE);
    static final Venue VENUE = venue(7);

    final FakeWorld world = new FakeWorld(1);

    private final Path root;
    private final List<ShardReplica> replicas = new ArrayList<>();
    private final List<FakeLoop> loops = new ArrayList<>();
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final FakeLoop caller = world.newLoop("caller", 0);
    private @Nullable Link link;
    private long attempts;

    /** Starts on whatever the sites' folders under {@code root} hold. */
    TradingShard(Path root) {
        this(root, ReplicaSettings.tiny());
    }

    TradingShard(Path root, ReplicaSettings settings) {
        this.root = root;
        caller.start(unused -> nowNs -> Long.MAX_VALUE);
        for (Site site : Site.values()) {
            loops.add(world.newLoop(site.toString(), site.ordinal()));
            loops.get(site.ordinal()).start(loop -> {
                var commons = Commons.open(FileDisk.scratch(root.resolve(site.toString())), settings, 1);
                var crew = new Crew(VENUE, site, loop);
                replicas.add(new ShardReplica(
                        VENUE, site, 0, crew.loopOf(0), FileDisk.scratch(folder(site)), commons, settings));
                return crew.start(List.of(replicas.get(site.ordinal())));
            });
        }
    }

    static Venue venue(long id) {
        return new Venue(
                id,
                1,
                Stream.of(Site.values())
                        .map(site -> new EngineNode(site.toString(), site, new Address(site.toString(), 1), List.of(0)))
                        .toList(),
                List.of(),
                List.of(GOLD, TIN),
                List.of(new Firm(1, "acme", 1, 100, List.of())),
                Map.of(),
                Tuning.DEFAULT);
    }

    static Names names(Replica replica) {
        var replicas = new Replicas(VENUE, Set.of(), null);
        replicas.add(replica.folder());
        return new Names(VENUE, replicas);
    }

    static Path folder(Path root, Site site) {
        return root.resolve(site.toString()).resolve("shard-0");
    }

    Path folder(Site site) {
        return folder(root, site);
    }

    /** Until an emptied site has a checkpoint, and has yet to fetch its older events. */
    void runUntilFetching(Site site) {
        Path history = folder(site).resolve("history");
        assertThat(world.runUntil(
                        () -> Files.exists(history.resolve("missing"))
                                && Files.exists(history.resolveSibling("checkpoint")),
                        30_000 * MS))
                .isTrue();
    }

    Replica replica(Site site) {
        return Replica.at(folder(site));
    }

    boolean hasPrimary() {
        return replicas.stream().anyMatch(replica -> replica.phase() == Phase.PRIMARY);
    }

    /** Returns once every replica has matched the actions, which is before all are in the history's files. */
    TradingShard trade(List<Action> actions) {
        await(() -> hasPrimary()
                && replicas.get(1).phase() == Phase.BACKUP
                && replicas.get(2).phase() == Phase.BACKUP);
        ShardReplica primary = replicas.get(0);
        Link open = link();
        for (int from = 0; from < actions.size(); from += 10) {
            List<Action> some = actions.subList(from, Math.min(actions.size(), from + 10));
            long reached = primary.position() + some.size();
            some.forEach(action -> submit(open, action, primary.epoch()));
            await(() -> primary.position() == reached);
        }
        await(() -> replicas.stream().allMatch(each -> each.position() == primary.position()));
        return this;
    }

    /** South's slow disk has both stamped before either is final, and West is cut off between them. */
    void tradeTwoOfWhichWestGetsOne(List<Action> two) {
        ShardReplica primary = replicas.get(0);
        long before = primary.position();
        Link open = link();
        slowSyncs(Site.SOUTH, 50 * MS);
        world.network().block(Site.WEST.ordinal(), Site.NORTH.ordinal());
        world.network().block(Site.WEST.ordinal(), Site.SOUTH.ordinal());
        submit(open, two.get(0), primary.epoch());
        await(() -> replicas.get(2).position() > before);
        world.network().isolate(Site.WEST.ordinal());
        submit(open, two.get(1), primary.epoch());
        await(() -> primary.position() == before + 2);
        loops.get(Site.NORTH.ordinal()).kill();
        loops.get(Site.SOUTH.ordinal()).kill();
        rest();
    }

    /** Cuts North off, with an action on its disk that no other site gets. */
    void strandInNorth(Action action) {
        Link open = link();
        world.network().isolate(Site.NORTH.ordinal());
        submit(open, action, replicas.get(0).epoch());
        world.runFor(1000 * MS);
    }

    /** Cuts South off, with the start of an epoch on its disk where the others get North's action. */
    void strandAStartInSouth(Action action) {
        // A prompt takeover would write its start only once West has it.
        world.network().cut(Site.SOUTH.ordinal(), Site.WEST.ordinal());
        strandInNorth(action);
        rest();
        world.network().heal();
        world.network().isolate(Site.NORTH.ordinal());
        await(() -> replicas.get(1).phase() == Phase.PRIMARY);
        world.network().heal();
        world.network().isolate(Site.SOUTH.ordinal());
        rest();
    }

    /** As an operator would. */
    TradingShard change(Control setting) {
        trade(List.of());
        sendChange(List.of(setting));
        return rest();
    }

    /** A gateway's definition comes while the primary is journaling a long command. */
    TradingShard changeBeside(List<Setting> settings, Setting definition) {
        trade(List.of());
        sendChange(settings);
        world.runFor(MS);
        sendDefinitions(definition);
        return rest();
    }

    private void sendChange(List<? extends Control> settings) {
        byte[] bytes = EncodedLists.encode(settings, Control::write);
        link().commit(new ChangeRulesEncoder()
                .wrapAndApplyHeader(link().claim(256 + bytes.length), 0, header)
                .putSettings(bytes, 0, bytes.length)
                .limit());
    }

    /** As a gateway would, and as release 0.1.0 stored an operator's listing: with no signature. */
    TradingShard define(Setting... definitions) {
        trade(List.of());
        sendDefinitions(definitions);
        return rest();
    }

    private void sendDefinitions(Setting... definitions) {
        byte[] bytes = Setting.encode(List.of(definitions));
        link().commit(new DefineEncoder()
                .wrapAndApplyHeader(link().claim(256), 0, header)
                .putDefinitions(bytes, 0, bytes.length)
                .limit());
    }

    /** Stops a site, and overrides the halt as an operator would. */
    TradingShard resumeWithout(Site missing) {
        loops.get(missing.ordinal()).kill();
        rest();
        for (Site site : EnumSet.complementOf(EnumSet.of(missing))) {
            Link open = connect(site);
            open.commit(new ResumeEncoder()
                    .wrapAndApplyHeader(open.claim(256), 0, header)
                    .missingSite((short) missing.ordinal())
                    .leastEra(1)
                    .barsOrders(Bool.NO)
                    .gateways("")
                    .stoppedGateways("")
                    .limit());
        }
        await(this::hasPrimary);
        return rest();
    }

    void slowSyncs(Site site, long eachNs) {
        loops.get(site.ordinal()).setWorkerLatency("sync", eachNs, eachNs);
    }

    /** Lets the background writes finish. */
    TradingShard rest() {
        world.runFor(2500 * MS);
        return this;
    }

    @Override
    public void onFrame(Link from, DirectBuffer frame, int length) {}

    @Override
    public void onClosed(Link from) {
        link = null; // A replica drops a caller that has long been silent.
    }

    private Link link() {
        if (link == null) {
            link = connect(Site.NORTH);
        }
        return link;
    }

    private Link connect(Site site) {
        Link open = caller.connect(VENUE.replicaAddress(0, site), 1 << 20, this);
        await(open::isOpen);
        open.commit(new HelloEncoder()
                .wrapAndApplyHeader(open.claim(256), 0, header)
                .venueId(VENUE.id())
                .shardCount(1)
                .shard(0)
                .limit());
        return open;
    }

    private void submit(Link to, Action action, int epoch) {
        var bytes = new ExpandableArrayBuffer();
        var writer = new ByteWriter().wrap(bytes, 0);
        var entry = new SubmitEntry();
        entry.attempt = attempts++;
        entry.lifeNs = Long.MAX_VALUE;
        entry.write(writer);
        action.write(writer);
        to.commit(new SubmitsEncoder()
                .wrapAndApplyHeader(to.claim(256), 0, header)
                .epoch(epoch)
                .sentNs(caller.nanoTime())
                .putAttempts(bytes, 0, writer.offset())
                .limit());
    }

    private void await(BooleanSupplier condition) {
        assertThat(world.runUntil(condition, 30_000 * MS))
                .as(() -> world.logs().toString())
                .isTrue();
    }
}
