package halyard.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.Session;
import halyard.gateway.session.Tenure;
import halyard.orders.Site;
import halyard.shardprotocol.PresenceEntry;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class PresenceTest {
    private final TestVenue venue = new TestVenue(Site.NORTH);
    private final GatewayCore core = venue.startCore();
    private final Session session =
            core.open(Objects.requireNonNull(core.authenticate(TestVenue.KEY)), 1, List.of(), LookupsTest.deafClient());

    @Test
    void aSessionWhoseCancelOutlivesItsConnectionIsNotCalledPresent() {
        ScriptedReplica primary = venue.shard.in(Site.NORTH);
        askForGuard();
        venue.run(500);
        assertThat(primary.presence.values()).map(PresenceEntry::kind).containsExactly(PresenceEntry.Kind.PRESENT);

        primary.swallowing = true;
        session.submit(
                1,
                TestVenue.cancel("c", TestVenue.sell("a", 1, 100)),
                false,
                session.deadlineFromNow().expireAt(Long.MAX_VALUE / 2));
        session.close();
        venue.run(50);

        assertThat(primary.presence.values()).map(PresenceEntry::kind).containsExactly(PresenceEntry.Kind.CLOSED);
    }

    @Test
    void aSessionIsNamedWhenItComesAndGoesAndNotBetween() {
        ScriptedReplica primary = venue.shard.in(Site.NORTH);
        askForGuard();
        venue.run(500);
        assertThat(primary.presence.values()).map(PresenceEntry::kind).containsExactly(PresenceEntry.Kind.PRESENT);
        primary.presence.clear();

        venue.run(5000);
        assertThat(primary.presence).isEmpty();

        session.close();
        venue.run(2100);
        assertThat(primary.presence.values()).map(PresenceEntry::kind).containsExactly(PresenceEntry.Kind.CLOSED);
    }

    private void askForGuard() {
        session.tenure.begin(Tenure.Claim.BRINGS_OWN);
        session.tenure.take(1);
        session.tenure.cancelOnDisconnect(1000);
    }
}
