package halyard.gateway;

import halyard.gateway.binary.BinaryServer;
import halyard.gateway.binary.FeedDesk;
import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.Meters;
import halyard.gateway.core.directory.Logins;
import halyard.runtime.Duty;
import halyard.runtime.Loop;
import halyard.venue.GatewayNode;
import halyard.venue.Venue;

/** One gateway: the core, and the protocols that clients speak to it. */
public final class Gateway implements Duty {
    private static final long REACH_PERIOD_NS = 100_000_000;

    private final GatewayCore core;
    private final BinaryServer binary;
    private final Meters meters;
    private final int shardCount;
    private long nextReachNs;
    private long fileFingerprint;

    public Gateway(Venue venue, GatewayNode node, Loop loop, GatewaySettings settings) {
        this(venue, node, loop, settings, new Logins(), new Meters(), FeedDesk.NONE);
    }

    public Gateway(
            Venue venue,
            GatewayNode node,
            Loop loop,
            GatewaySettings settings,
            Logins logins,
            Meters meters,
            FeedDesk feeds) {
        this.meters = meters;
        shardCount = venue.shardCount();
        fileFingerprint = venue.fingerprint();
        core = new GatewayCore(venue, logins, node.site(), loop, settings, meters);
        binary = new BinaryServer(venue, node.site(), loop, settings, core, feeds);
        binary.listen(node.address());
    }

    /** See {@link GatewayCore#update}. */
    public void update(Venue venue) {
        core.update(venue);
        fileFingerprint = venue.fingerprint();
    }

    @Override
    public long work(long nowNs) {
        long dueNs = core.work(nowNs);
        binary.serveStrangers();
        if (nowNs >= nextReachNs) {
            nextReachNs = nowNs + REACH_PERIOD_NS;
            core.tellVenueFile(fileFingerprint);
            meters.setShardsInReach(shardsInReach(), nowNs);
        }
        return Math.min(dueNs, binary.tellSuperseded());
    }

    private int shardsInReach() {
        int count = 0;
        for (int shard = 0; shard < shardCount; shard++) {
            count += core.canReach(shard) ? 1 : 0;
        }
        return count;
    }
}
