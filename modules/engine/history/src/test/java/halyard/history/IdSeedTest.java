package halyard.history;

import static halyard.history.Replica.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.ClientId;
import halyard.runtime.DiskFile;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void anEarlierReleasesRunsServeOnWhileNewIdsGetASecretSeed(long seed) {
        var replica = new Replica(seed);
        try (DiskFile file = replica.disk.open(SeedFile.NAME)) {
            FileHeader.write(file, Replica.HASH_SEED);
        }
        replica.restart();
        long publicHash = hashIn(replica);
        List<String> runs = tradeAndRest(replica);

        replica.disk.delete(SeedFile.NAME);
        replica.restart();

        assertThat(replica.files(Run.PREFIX)).isNotEmpty().isEqualTo(runs);
        assertThat(hashIn(replica)).isNotEqualTo(publicHash);
        replica.checkAll();
        tradeAndRest(replica);
        replica.restart();
        replica.await(replica.history::hasWholeIndex);
        replica.checkAll();
        IdScreen screen = replica.history.screen();
        assertThat(replica.market.keys)
                .filteredOn(key -> replica.market.state(key) != IdState.ABSENT)
                .allMatch(key -> screen.mayHold(
                        screen.hash(key.account(), key.instrument(), key.id()),
                        key.account(),
                        key.instrument(),
                        key.id(),
                        true));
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

    private static List<String> tradeAndRest(Replica replica) {
        replica.trade(2000);
        replica.sync();
        replica.world.runFor(20 * SECOND);
        return replica.files(Run.PREFIX);
    }

    private static long hashIn(Replica replica) {
        return replica.history.screen().hash(1, 1, ID);
    }
}
