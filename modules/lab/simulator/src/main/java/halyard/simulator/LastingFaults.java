package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;

import halyard.fakeruntime.FakeNetwork;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Site;
import java.util.List;
import java.util.random.RandomGenerator;

/** Faults that outlast every timeout, on a venue that is otherwise well. Orders must be acked while they last. */
final class LastingFaults {
    /** Waits for an ack from each shard, for a client in a site. */
    interface AckCheck {
        void require(String what, Site from, long limitNs);
    }

    private static final long TAKEOVER_LIMIT_NS = 2 * SECOND;
    /** A promise, a vote, a cut tail, the start record and the order, each behind a write of state and batches. */
    private static final int MAX_SYNCS_TO_AN_ACK = 20;
    /** Two rivals and a withdrawn proposal for a lost site, and a handover away from a slow disk. */
    private static final int MAX_CAMPAIGNS = 4;

    /** What a shard's heartbeats take of a link. */
    private static final long PEER_BYTES_A_SECOND = 25_000;

    private static final long GATEWAY_BYTES_A_SECOND = 25_000;

    /** A dial, the first statuses, a copy, an election and the order. */
    private static final int MAX_TRIPS_TO_RESUME = 6;

    private final SimulatedVenue venue;
    private final FakeWorld world;
    private final RandomGenerator random;
    private final AckCheck acks;

    LastingFaults(SimulatedVenue venue, AckCheck acks) {
        this.venue = venue;
        this.acks = acks;
        world = venue.world;
        random = world.random();
    }

    /** Slows the disks of one, two or all sites, and perhaps takes a site away as well. */
    void slowDisks() {
        long syncNs = random.nextLong(100, 1200) * MS;
        long leastNs = random.nextBoolean() ? syncNs : syncNs / 4;
        int sites = random.nextInt(1, 1 << Site.COUNT);
        for (SimulatedReplica replica : venue.replicas) {
            if ((sites >> replica.site.ordinal() & 1) != 0) {
                replica.loop().setWorkerLatency("sync", leastNs, syncNs);
            }
        }
        long campaignsBefore = venue.tally.of(Milestone.CAMPAIGN);
        Site lost = venue.anySite();
        int lostInRound = random.nextInt(8);
        for (int round = 0; round < 6; round++) {
            if (round == lostInRound) {
                world.network().isolate(lost.ordinal());
            }
            acks.require(
                    "acks with syncs of " + syncNs / MS + " ms",
                    lost.nearest(),
                    TAKEOVER_LIMIT_NS + MAX_SYNCS_TO_AN_ACK * syncNs);
            world.runFor(random.nextLong(2 * SECOND));
        }
        long campaigns = venue.tally.of(Milestone.CAMPAIGN) - campaignsBefore;
        if (campaigns > (long) MAX_CAMPAIGNS * venue.venue.shardCount()) {
            throw new SimulationFailure("syncs of " + syncNs / MS + " ms caused " + campaigns + " campaigns");
        }
        venue.tally.add(Milestone.SLOW_DISKS, 1);
        venue.healEverything();
    }

    /**
     * Leaves two sites, one of them behind, with a narrow link that may be long or lossy too. Whatever can make progress
     * must, in the link's own time.
     */
    void narrowLink() {
        Site behind = venue.anySite();
        Site ahead = Site.at((behind.ordinal() + random.nextInt(1, Site.COUNT)) % Site.COUNT);
        Site lost = Site.at(Site.COUNT - behind.ordinal() - ahead.ordinal());
        FakeNetwork network = world.network();
        network.isolate(behind.ordinal());
        for (int left = random.nextInt(1, 30); left > 0; left--) {
            acks.require("acks without " + behind, ahead, TAKEOVER_LIMIT_NS);
        }
        network.heal();
        network.isolate(lost.ordinal());
        long heartbeatBytes = venue.venue.shardCount()
                * (PEER_BYTES_A_SECOND
                        + GATEWAY_BYTES_A_SECOND * venue.gatewaysIn(behind).size());
        double lossShare = random.nextBoolean() ? 0 : random.nextDouble(0.01);
        network.throttle(ahead.ordinal(), behind.ordinal(), heartbeatBytes * random.nextInt(2, 8), lossShare);
        network.lengthen(ahead.ordinal(), behind.ordinal(), random.nextBoolean() ? 0 : random.nextLong(250 * MS));
        long roundTripNs = 2 * network.delayNs(ahead.ordinal(), behind.ordinal());
        // A lost segment costs a round trip more, and sometimes TCP's 200 ms.
        long tripNs = lossShare > 0 ? 2 * roundTripNs + 200 * MS : roundTripNs;
        String way = "over a round trip of " + roundTripNs / MS + " ms to " + behind + ", losing " + lossShare;
        acks.require("the first acks " + way, ahead, TAKEOVER_LIMIT_NS + MAX_TRIPS_TO_RESUME * tripNs);
        for (int round = 0; round < 6; round++) {
            world.runFor(random.nextLong(SECOND));
            acks.require("acks " + way, ahead, TAKEOVER_LIMIT_NS + 2 * tripNs);
        }
        venue.tally.add(Milestone.NARROW_LINK, 1);
        venue.healEverything();
    }

    /** Freezes a site's engine for a long time, and takes another site away as it wakes. */
    void longFreeze() {
        Site frozen = venue.anySite();
        List<SimulatedReplica> replicas = venue.replicasIn(frozen);
        replicas.forEach(replica -> replica.loop().pause());
        acks.require("acks with " + frozen + " frozen", frozen, TAKEOVER_LIMIT_NS);
        world.runFor(random.nextLong(2, 30) * SECOND);
        replicas.forEach(replica -> replica.loop().resume());
        world.runFor(random.nextLong(200 * MS));
        Site lost = Site.at((frozen.ordinal() + random.nextInt(1, Site.COUNT)) % Site.COUNT);
        world.network().isolate(lost.ordinal());
        acks.require("acks from the woken " + frozen + " without " + lost, frozen, TAKEOVER_LIMIT_NS);
        venue.tally.add(Milestone.LONG_FREEZE, 1);
        venue.healEverything();
    }
}
