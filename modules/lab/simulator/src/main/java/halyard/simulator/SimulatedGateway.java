package halyard.simulator;

import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.gateway.Gateway;
import halyard.gateway.GatewaySettings;
import halyard.runtime.Trunks;
import halyard.venue.GatewayNode;
import halyard.venue.Venue;

/** A gateway's process, which comes and goes. */
final class SimulatedGateway {
    final GatewayNode node;

    private final FakeWorld world;
    private final Venue venue;
    private FakeLoop loop;

    SimulatedGateway(FakeWorld world, Venue venue, GatewayNode node) {
        this.world = world;
        this.venue = venue;
        this.node = node;
        loop = launch();
    }

    FakeLoop loop() {
        return loop;
    }

    void startIfDown() {
        if (!loop.isAlive()) {
            loop = launch();
        }
    }

    private FakeLoop launch() {
        FakeLoop fresh = world.newLoop(node.name(), node.site().ordinal());
        fresh.start(self -> {
            Trunks trunks = venue.waysOfGateway(node.site()).on(self);
            return trunks.around(new Gateway(venue, node, trunks, GatewaySettings.TINY));
        });
        return fresh;
    }
}
