package halyard.engine;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.orders.Definitions;
import halyard.orders.DirectoryFence;
import halyard.orders.Revocation;
import halyard.orders.Setting;
import halyard.orders.Side;
import halyard.venue.DirectoryPlan;
import halyard.venue.Firm;
import halyard.venue.Instrument;
import halyard.venue.Seed;
import halyard.venue.Step;
import halyard.venue.Tuning;
import halyard.venue.Venue;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SeedCheckTest {
    private static final Instrument GOLD = new Instrument(1, "GOLD", Step.parse("0.01"), Step.ONE);
    private static final Firm ACME = new Firm(1, "acme", 1, 100, List.of());
    private static final Instrument MENDED = new Instrument(1, "GOLD", Step.parse("0.05"), Step.ONE);

    private final FakeWorld world = new FakeWorld(1);
    private final TestShard shard = new TestShard(
            world, TestShard.emptyDisks(world), Collections.nCopies(3, ReplicaSettings.tiny()), fileWith(GOLD));
    private final ShardLink primary = shard.connect(shard.primary());

    @Test
    void aFirstSeedThatThePrimarysOwnFileContradictsIsNotTaken() {
        primary.define(seedWith(MENDED));

        assertThat(primary.rules()).isEmpty();
        assertThat(world.logs()).anyMatch(line -> line.text().contains("takes no seed"));

        primary.define(seedWith(GOLD));

        assertThat(primary.rules()).isEqualTo(seedWith(GOLD));
    }

    @Test
    void whatIsKnownOrDisputedIsNotJournaledAgain() {
        primary.define(seedWith(GOLD));
        ShardReplica replica = shard.replicas.get(shard.primary().ordinal());
        long position = replica.position();

        primary.define(seedWith(GOLD));
        primary.define(seedWith(MENDED));
        primary.define(List.of(new Revocation(5)));

        assertThat(replica.position()).isEqualTo(position + 1);
        assertThat(primary.rules()).endsWith(new Revocation(5));
    }

    @Test
    void whileOneSeedIsInHandNoOtherIsEvenRead() {
        List<Setting> refusedIfRead = List.of(new Setting.Listing(2, "IRON", "0", "1"));

        primary.offer(seedWith(GOLD));
        primary.define(refusedIfRead);

        assertThat(primary.closed).isFalse();
        assertThat(primary.rules()).isEqualTo(seedWith(GOLD));

        primary.define(refusedIfRead);

        assertThat(primary.closed).isTrue();
    }

    @Test
    void aGatewayThatHasMissedAResumeIsHeardOnlyOnRevocations() {
        primary.define(List.of(new DirectoryFence(1)));

        primary.define(Stream.concat(Stream.of(new Revocation(5), new DirectoryFence(0)), seedWith(GOLD).stream())
                .toList());

        assertThat(primary.rules()).containsExactly(new DirectoryFence(1), new Revocation(5));
    }

    @Test
    void aFirstSeedIsHeldAgainstTheFileAsItIsNow() {
        shard.replicas.forEach(replica -> replica.follow(fileWith(MENDED)));

        primary.define(seedWith(GOLD));
        assertThat(primary.rules()).isEmpty();

        primary.define(seedWith(MENDED));
        assertThat(primary.rules()).contains(MENDED.toListing());
    }

    @Test
    void anIdWithAPastAndNoListingCountsAsRetiredFromTheFirstSeedOn() {
        Action left = TestShard.order(1, "left-resting", Side.SELL, 5, 250);
        left.instrument = 2;
        shard.trade(List.of(left));
        primary.rules();
        assertThat(primary.lastRetiredInstrument).isZero();

        primary.define(seedWith(GOLD));
        primary.rules();

        assertThat(primary.lastRetiredInstrument).isEqualTo(2);
    }

    private static List<Setting> seedWith(Instrument instrument) {
        Venue file = fileWith(instrument);
        return new Seed(file).missingFrom(new Definitions(), 0, DirectoryPlan.of(file));
    }

    private static Venue fileWith(Instrument instrument) {
        return new Venue(
                7,
                1,
                TestShard.VENUE.engines(),
                List.of(),
                List.of(instrument),
                List.of(ACME),
                Map.of(),
                Tuning.DEFAULT);
    }
}
