package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.FeatureLevel;
import halyard.orders.LevelRaise;
import halyard.orders.Site;
import halyard.runtime.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cancel-on-disconnect before, and across, the raise from feature level 8. */
final class RaisedGuardTest extends PlainScenario {
    private final SimulatedGateway west = venue.gateway(Site.WEST);

    @Override
    boolean opensByItself() {
        return false;
    }

    @BeforeEach
    void openAtLevel8() {
        openAt(FeatureLevel.NAMED_DISCONNECTS);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGuardTakesTheOrdersFromBeforeIt(boolean isRaised) {
        PlainClient watcher = share(Site.SOUTH);
        PlainClient client = logOnWithOrder(Site.NORTH);
        client.cancelOnDisconnect(500);
        run(200);
        if (isRaised) {
            raise();
        }
        assertThat(client.guarded).isTrue();

        client.close();
        run(1000);

        assertThat(watcher.heard).containsExactly("order RESTED", "order DISCONNECT");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRequestThatIsOwedIsPaidAtEitherLevel(boolean isRaised) {
        PlainClient watcher = share(Site.SOUTH);
        logOnWithOrder(Site.NORTH).close();
        PlainClient client = logOn(Site.WEST);
        cutOffWestsGateway();
        client.cancelOnDisconnect(500);
        run(50);
        client.close();
        run(2000);
        if (isRaised) {
            raise();
        }

        west.joinEngines();
        run(6000);

        assertThat(watcher.heard).containsExactly("order RESTED", "order DISCONNECT");
    }

    @Test
    void anEarlierSharerReleasesNoGuardFromBeforeTheRaise() {
        PlainClient earlier = share(Site.SOUTH);
        PlainClient client = logOnWithOrder(Site.NORTH);
        client.cancelOnDisconnect(500);
        run(200);
        raise();
        client.close();

        earlier.buy("untied");
        run(1000);

        assertThat(earlier.heard).contains("order DISCONNECT");
    }

    @Test
    void butOneThatCameBetweenTheRequestAndTheRaiseDoes() {
        PlainClient client = logOnWithOrder(Site.NORTH);
        client.cancelOnDisconnect(500);
        run(200);
        PlainClient successor = share(Site.SOUTH);
        raise();
        client.close();

        successor.buy("untied");
        run(1000);

        assertThat(successor.heard).containsExactly("untied RESTED");
    }

    @Test
    void oneThatLevel8HasTakenIsNotPaidAgain() {
        PlainClient client = logOnWithOrder(Site.NORTH);
        client.cancelOnDisconnect(500);
        run(200);
        client.close();
        run(1000);
        long position = venue.replica(Site.NORTH, 0).replica().position();

        raise();

        assertThat(venue.replica(Site.NORTH, 0).replica().position()).isEqualTo(position + 2);
    }

    @Test
    void norIsOneWhoseConfirmationWasLost() {
        PlainClient client = logOnWithOrder(Site.WEST);
        network.block(NORTH, WEST);
        network.block(Site.SOUTH.ordinal(), WEST);
        client.cancelOnDisconnect(500);
        run(500);
        client.close();

        assertHealingJournalsNothing();
    }

    @Test
    void norIsOneWithoutARankThatAHolderHasFollowed() {
        network.cut(WEST, NORTH);
        network.cut(WEST, Site.SOUTH.ordinal());
        var unranked =
                new PlainClient(venue, Site.WEST, Site.COUNT + 5, 1, OptionalLong.of(0), each -> each.reachable = true);
        run(1100);
        unranked.cancelOnDisconnect(500);
        run(50);
        unranked.close();
        logOnWithOrder(Site.NORTH);

        assertHealingJournalsNothing();
    }

    private void assertHealingJournalsNothing() {
        run(3000);
        long position = venue.replica(Site.NORTH, 0).replica().position();
        network.heal();
        run(6000);
        assertThat(venue.replica(Site.NORTH, 0).replica().position()).isEqualTo(position);
    }

    private void raise() {
        var answers = new ArrayList<String>();
        Operator.changeRules(
                venue, venue.replica(Site.NORTH, 0), List.of(new LevelRaise(FeatureLevel.SEEN_GUARDS)), answers::add);
        run(1000);
        assertThat(answers).containsExactly("");
    }

    private void cutOffWestsGateway() {
        int firstOwnPort = west.node.address().port();
        west.loop().setRedirect(address -> address.port() < firstOwnPort ? new Address("nowhere", 1) : address);
    }
}
