package halyard.engine;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.orders.Setting;
import halyard.orders.Side;
import halyard.venue.Firm;
import halyard.venue.Instrument;
import halyard.venue.Step;
import halyard.venue.Tuning;
import halyard.venue.Venue;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SeedCheckTest {
    private static final Instrument GOLD = new Instrument(1, "GOLD", Step.parse("0.01"), Step.ONE);
    private static final Firm ACME = new Firm(1, "acme", 1, 100, List.of());
    private static final List<Setting> SEED = List.of(ACME.toAccounts(), GOLD.toListing(), new Setting.Seeded(1));

    private final FakeWorld world = new FakeWorld(1);
    private final TestShard shard = new TestShard(
            world,
            TestShard.emptyDisks(world),
            Collections.nCopies(3, ReplicaSettings.tiny()),
            new Venue(
                    7,
                    1,
                    TestShard.VENUE.engines(),
                    List.of(),
                    List.of(GOLD),
                    List.of(ACME),
                    Map.of(),
                    Tuning.DEFAULT));
    private final ShardLink primary = shard.connect(shard.primary());

    @Test
    void aFirstSeedThatThePrimarysOwnFileContradictsIsNotTaken() {
        primary.define(List.of(ACME.toAccounts(), new Setting.Listing(1, "GOLD", "0.05", "1"), new Setting.Seeded(1)));

        assertThat(primary.rules()).isEmpty();
        assertThat(world.logs()).anyMatch(line -> line.text().contains("takes no seed"));

        primary.define(SEED);
        assertThat(primary.rules()).isEqualTo(SEED);
    }

    @Test
    void whatIsKnownOrDisputedIsNotJournaledAgain() {
        primary.define(SEED);
        ShardReplica replica = shard.replicas.get(shard.primary().ordinal());
        long position = replica.position();
        var more = new Setting.Accounts(1, "acme", 1, 200);

        primary.define(SEED);
        primary.define(List.of(
                new Setting.Listing(2, "gold", "1", "1"),
                new Setting.Accounts(2, "rival", 100, 150),
                new Setting.Accounts(1, "renamed", 300, 400),
                more));

        assertThat(replica.position()).isEqualTo(position + 1);
        assertThat(primary.rules()).startsWith(SEED.toArray(Setting[]::new)).endsWith(more);
    }

    @Test
    void aFirstSeedIsHeldAgainstTheFileAsItIsNow() {
        var mended = new Instrument(1, "GOLD", Step.parse("0.05"), Step.ONE);
        var changed = new Venue(
                7, 1, TestShard.VENUE.engines(), List.of(), List.of(mended), List.of(ACME), Map.of(), Tuning.DEFAULT);
        shard.replicas.forEach(replica -> replica.follow(changed));

        primary.define(SEED);
        assertThat(primary.rules()).isEmpty();

        primary.define(List.of(ACME.toAccounts(), mended.toListing(), new Setting.Seeded(1)));
        assertThat(primary.rules()).contains(mended.toListing());
    }

    @Test
    void aSymbolThatIsAddedToTheFileDoesNotGetTheOrdersOfADelistedInstrument() {
        Action left = TestShard.order(1, "left-resting", Side.SELL, 5, 250);
        left.instrument = 2;
        shard.trade(List.of(left));
        primary.define(SEED);
        var added = new Setting.Listing(2, "SILVER", "1", "100");

        primary.define(List.of(added));

        assertThat(primary.rules().contains(added) ? primary.openOrders() : List.of())
                .as("the orders that the new symbol starts with")
                .isEmpty();
        var unused = new Setting.Listing(3, "SILVER", "1", "100");
        primary.define(List.of(added, unused));
        assertThat(primary.rules()).contains(unused);
    }
}
