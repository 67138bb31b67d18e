package halyard.simulator;

import halyard.orders.Site;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** West's gateway is cut off from shard 1 alone, so the others carry its holders' requests there from shard 0. */
final class CarriedGuardSearchTest extends GuardSearch {
    private final SimulatedGateway west = venue.gateway(Site.WEST);

    @Override
    int shardCount() {
        return 2;
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aRequestMayComeBothWays(int seed) {
        playAnything(seed, false);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void oneWhoseGatewayHasDiedTakesWhatItWouldHave(int seed) {
        playALateHolder(seed, () -> west.loop().kill());
    }

    @Override
    void cut() {
        cutWestFromShard(1);
    }

    @Override
    void join() {
        west.joinEngines();
    }
}
