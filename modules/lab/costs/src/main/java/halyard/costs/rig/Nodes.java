package halyard.costs.rig;

import halyard.adapter.GatewayProcess;
import halyard.adapter.Host;
import halyard.adapter.TextAdapter;
import halyard.costs.Part;
import halyard.costs.Rig;
import halyard.engine.Commons;
import halyard.engine.Crew;
import halyard.engine.EngineProcess;
import halyard.engine.ReplicaSettings;
import halyard.engine.ShardReplica;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.ChannelLoop;
import halyard.runtime.Disk;
import halyard.runtime.Duty;
import halyard.runtime.FileDisk;
import halyard.venue.EngineNode;
import halyard.venue.Firm;
import halyard.venue.GatewayNode;
import halyard.venue.Instrument;
import halyard.venue.Tuning;
import halyard.venue.Venue;
import halyard.venue.VenueWatch;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** How nodes start, and what their threads are called. No other class here knows more of a build than its runtime's interfaces. */
final class Nodes {
    /** With three, the binary pool has four. */
    private static final int WORKERS = 3;

    /** An eighth of the default, so that a short run has many of the indexer's batches. */
    private static final int ID_MEMORY_MB = 128;

    private interface Port {
        Duty listen(Host host, ChannelLoop loop, Address address);
    }

    private Nodes() {}

    /** Returns the gateways' addresses. */
    static List<Address> start(MemoryWorld world, Rig.Plan plan) {
        return start(world, plan, GatewayProcess::listen);
    }

    static List<Address> start(MemoryWorld world, Rig.Plan plan, TextAdapter adapter) {
        return start(world, plan, (host, loop, address) -> adapter.serveOn(loop, host, address));
    }

    private static List<Address> start(MemoryWorld world, Rig.Plan plan, Port port) {
        Venue venue = venueOf(plan);
        for (EngineNode engine : venue.engines()) {
            startEngine(world, venue, engine, FileDisk.scratch(plan.folder().resolve(engine.name())));
        }
        for (GatewayNode gateway : venue.gateways()) {
            new MemoryLoop(world, "listener", name -> Part.GATEWAYS).start(loop -> {
                var host = new Host(gateway.name(), gateway.site(), VenueWatch.fixed(venue), loop::fail);
                return port.listen(host.withWorkers(WORKERS), loop, gateway.address());
            });
        }
        return venue.gateways().stream().map(GatewayNode::address).toList();
    }

    private static void startEngine(MemoryWorld world, Venue venue, EngineNode node, Disk disk) {
        Site site = node.site();
        var settings = ReplicaSettings.of(venue.tuning());
        IntFunction<Disk> folders = shard -> disk.folder("shard-" + shard);
        EngineProcess.prepareJournals(venue, node, disk, folders, settings);
        var commons = Commons.open(disk, settings, venue.shardCount());
        for (List<Integer> shards : venue.crewsOf(node)) {
            new MemoryLoop(world, "sequencer", name -> partOf(site, name)).start(loop -> {
                var crew = new Crew(venue, site, loop);
                return crew.start(shards.stream()
                        .map(shard -> new ShardReplica(
                                venue, site, shard, crew.loopOf(shard), folders.apply(shard), commons, settings))
                        .toList());
            });
        }
    }

    private static Part partOf(Site site, String thread) {
        if (site != Site.NORTH) {
            return site == Site.SOUTH && thread.equals("sequencer") ? Part.STANDBY : Part.UNCOUNTED;
        }
        return switch (thread) {
            case "sequencer" -> Part.SEQUENCER;
            case "history-index", "history-merge", "history-levels" -> Part.INDEXER;
            default -> thread.startsWith("matcher") ? Part.MATCHER : Part.HELPERS;
        };
    }

    private static Venue venueOf(Rig.Plan plan) {
        List<Integer> shards = IntStream.range(0, plan.shards()).boxed().toList();
        Tuning usual = Tuning.DEFAULT;
        return new Venue(
                1,
                plan.shards(),
                Arrays.stream(Site.values())
                        .map(site -> new EngineNode("engine-" + site, site, new Address("engine-" + site, 1), shards))
                        .toList(),
                Stream.of(Site.NORTH, Site.SOUTH)
                        .map(site -> new GatewayNode("gateway-" + site, site, new Address("gateway-" + site, 1)))
                        .toList(),
                IntStream.rangeClosed(1, plan.instruments())
                        .mapToObj(id -> new Instrument(id, "I" + id))
                        .toList(),
                IntStream.rangeClosed(1, Rig.FIRMS).mapToObj(Nodes::firm).toList(),
                Map.of(),
                new Tuning(usual.takeoverTimeoutMs(), 0, ID_MEMORY_MB, usual.journalSegmentMb(), 0));
    }

    private static Firm firm(int id) {
        int lastAccount = id * Rig.ACCOUNTS_PER_FIRM;
        List<String> digests = List.of(Firm.digestOf(Rig.keyOf(id)));
        return new Firm(id, "firm-" + id, lastAccount - Rig.ACCOUNTS_PER_FIRM + 1, lastAccount, digests);
    }
}
