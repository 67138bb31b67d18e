package halyard.simulator;

import halyard.orders.Site;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** With one shard, so a request that is cut off reaches nobody. */
final class GuardSearchTest extends GuardSearch {
    @ParameterizedTest
    @MethodSource("seeds")
    void itTakesWhatItMustAndNothingElse(int seed) {
        playAnything(seed, seed % 3 == 0);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aNewHoldersRequestMayComeBehindAnything(int seed) {
        playALateHolder(seed, () -> {});
    }

    @Override
    void cut() {
        network.cut(WEST, NORTH);
        network.cut(WEST, Site.SOUTH.ordinal());
    }

    @Override
    void join() {
        network.heal();
    }
}
