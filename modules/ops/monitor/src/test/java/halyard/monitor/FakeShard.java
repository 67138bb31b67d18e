package halyard.monitor;

import halyard.engine.ReplicaSettings;
import halyard.engine.ShardReplica;
import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.shardprotocol.sbe.Bool;
import halyard.shardprotocol.sbe.MessageHeaderEncoder;
import halyard.shardprotocol.sbe.Phase;
import halyard.shardprotocol.sbe.ReplicaStatusEncoder;
import halyard.venue.EngineNode;
import halyard.venue.Tuning;
import halyard.venue.Venue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;

/** A venue of one shard on the fake runtime, whose replicas are real or scripted. */
final class FakeShard {
    static final long MS = 1_000_000;
    static final Venue VENUE = new Venue(
            7,
            1,
            Arrays.stream(Site.values())
                    .map(site -> new EngineNode(site + "-engine", site, new Address(site.toString(), 1), List.of(0)))
                    .toList(),
            List.of(),
            List.of(),
            List.of(),
            Map.of(),
            Tuning.DEFAULT);

    final FakeWorld world = new FakeWorld(1);
    /** Every link that the scripted backup has accepted. */
    final List<Link> scriptedLinks = new ArrayList<>();

    long scriptedLagBytes;
    boolean scriptedLacksIndex;
    boolean scriptedIsPledged;
    String scriptedNote = "";

    FakeShard() {
        world.network().setDelay(Site.NORTH.ordinal(), Site.SOUTH.ordinal(), MS, 0);
        world.network().setDelay(Site.NORTH.ordinal(), Site.WEST.ordinal(), 35 * MS, 0);
        world.network().setDelay(Site.SOUTH.ordinal(), Site.WEST.ordinal(), 35 * MS, 0);
    }

    FakeLoop newLoop(Site site) {
        return world.newLoop(site.toString(), site.ordinal());
    }

    void startReplicas() {
        for (Site site : Site.values()) {
            newLoop(site)
                    .start(loop -> new ShardReplica(VENUE, site, 0, loop, world.newDisk(), ReplicaSettings.tiny()));
        }
        world.runFor(3000 * MS);
    }

    void startScriptedBackup(Site site) {
        newLoop(site).start(loop -> {
            loop.listen(VENUE.replicaAddress(0, site), 1024, link -> {
                scriptedLinks.add(link);
                return new Deaf();
            });
            return nowNs -> {
                scriptedLinks.stream().filter(Link::isOpen).forEach(this::sendStatus);
                return nowNs + 30 * MS;
            };
        });
    }

    private void sendStatus(Link link) {
        link.commit(new ReplicaStatusEncoder()
                .wrapAndApplyHeader(link.claim(1024), 0, new MessageHeaderEncoder())
                .phase(Phase.BACKUP)
                .epoch(3)
                .position(42)
                .historyOffset(0)
                .lagBytes(scriptedLagBytes)
                .openOrders(5)
                .orderCapacity(8)
                .diskRoomBytes(-100)
                .unorderedIds(11)
                .diskLookups(12)
                .lacksIndex(scriptedLacksIndex ? Bool.YES : Bool.NO)
                .pledgedTo((short) (scriptedIsPledged ? Site.NORTH.ordinal() + 1 : 0))
                .holdsPledgeOf((short) (scriptedIsPledged ? Site.NORTH.ordinal() + 1 : 0))
                .note(scriptedNote)
                .limit());
    }

    private static final class Deaf implements LinkHandler {
        @Override
        public void onFrame(Link link, DirectBuffer frame, int length) {}

        @Override
        public void onClosed(Link link) {}
    }
}
