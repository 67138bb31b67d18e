package halyard.history;

import static halyard.history.Replica.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.ClientId;
import org.junit.jupiter.api.Test;

/** No client can work out which IDs share a hash. */
class IdSeedTest {
    private static final ClientId ID = ClientId.of("a");

    @Test
    void foldersOfOneVenueHashDifferentlyAndKeepTheirSeeds() {
        var replica = new Replica(1);
        long hash = hashIn(replica);
        replica.disk.losePower();
        replica.restart();

        assertThat(hashIn(replica)).isEqualTo(hash).isNotEqualTo(hashIn(new Replica(2)));
    }

    @Test
    void aLostSeedCostsOnlyARebuild() {
        var replica = new Replica(4);
        tradeAndRest(replica);
        replica.disk.flipBit(SeedFile.NAME, 9, 0);
        replica.restart();

        assertThat(replica.history.hasWholeIndex()).isFalse();
        replica.checkAll();
    }

    private static void tradeAndRest(Replica replica) {
        replica.trade(2000);
        replica.sync();
        replica.world.runFor(20 * SECOND);
    }

    private static long hashIn(Replica replica) {
        return replica.history.screen().hash(1, 1, ID);
    }
}
