package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.KnownBug;
import halyard.orders.Setting;
import halyard.orders.Site;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replace r2, which names r1, is rejected. Each logon resets the numbers, so only the shard can tell of it. */
final class OwedFailedIdsTest extends FixScenario {
    @Test
    void aLogoutWaitsUntilItsOrderIsKnown() {
        TextCaller client = placeTheOrder();
        limitTheRate(1);
        run(1500);
        confirm(client);
        run(1500);
        client.sendFix(1, "G", "11=r1|41=a" + TERMS);
        client.sendFix(1, "G", "11=r2|41=r1" + TERMS);
        run(10);
        assertThat(client.heard).contains("|11=r1|150=5|", "|379=r2|");

        client.sendFix(1, "5", "58=bye");
        run(3);
        confirm(client);
        venue.await("the logout", 200 * SimulatedVenue.MS, () -> client.heard.indexOf("|35=5|") >= 0);
        venue.gateway(Site.NORTH).loop().kill();

        assertTheCancelWorks(logOnByFix(Site.SOUTH, 1));
    }

    @Test
    void oneFromAnOutageIsStoredAfterIt() {
        rejectBothInAnOutage(placeTheOrder());
        endTheOutage();

        assertTheCancelWorks(logOnByFix(Site.SOUTH, 1));
    }

    @Test
    void evenIfItsConnectionHasEndedByThen() {
        TextCaller client = placeTheOrder();
        rejectBothInAnOutage(client);
        client.sendFix(1, "5", "58=bye");
        run(3000);
        assertThat(client.heard).contains("|35=5|");
        endTheOutage();

        assertTheCancelWorks(logOnByFix(Site.SOUTH, 1));
    }

    @Test
    void orEndedOverAMinuteBefore() {
        TextCaller client = placeTheOrder();
        rejectBothInAnOutage(client);
        client.sendFix(1, "5", "58=bye");
        run(65_000);
        endTheOutage();

        assertTheCancelWorks(logOnByFix(Site.SOUTH, 1));
    }

    @Test
    void orNeverReachedTheShard() {
        rejectBothInAConnectionWithinAnOutage();
        endTheOutage();

        assertTheCancelWorks(logOnByFix(Site.SOUTH, 1));
    }

    @Test
    @KnownBug("logout-drops-failed-id")
    void orTheSessionHasLoggedOnAgainInTheOutage() {
        rejectBothInAConnectionWithinAnOutage();
        TextCaller later = logOnByFix(Site.SOUTH, 1);
        endTheOutage();

        assertTheCancelWorks(later);
    }

    @Test
    void butNotIfALaterConnectionHasGivenItToAnotherOrder() {
        serveFix(Site.SOUTH);
        rejectBothInAConnectionWithinAnOutage();
        assertThat(ask(logOnByFix(Site.SOUTH, 1), "D", "11=r2" + TERMS)).contains("|35=j|");
        endTheOutage();

        assertThat(ask(logOnByFix(Site.WEST, 1), "F", "11=c|41=r2|1=1|55=I1")).contains("|20007=RESERVED|");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void oneThatCameBeforeTheShardToldOfTheFirstNamesItsOrder(boolean knowsTheSymbol) {
        assertTheCancelWorks(rejectTheSecondAfterAMoveInAnOutage(knowsTheSymbol));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soItDoesAtTheNextGateway(boolean knowsTheSymbol) {
        rejectTheSecondAfterAMoveInAnOutage(knowsTheSymbol);

        assertTheCancelWorks(logOnByFix(Site.WEST, 1));
    }

    private static void confirm(TextCaller client) {
        client.sendFix(1, "0", "112=" + client.heard.toString().replaceAll(".*\\|112=([^|]*).*", "$1"));
    }

    private TextCaller rejectTheSecondAfterAMoveInAnOutage(boolean knowsTheSymbol) {
        if (knowsTheSymbol) {
            serveFix(Site.SOUTH);
        }
        TextCaller first = placeTheOrder();
        beginAnOutage();
        reject(first, "11=r1|41=a");
        endTheOutage();
        beginAnOutage();
        TextCaller second = logOnByFix(Site.SOUTH, 1);
        reject(second, "11=r2|41=r1");
        endTheOutage();
        return second;
    }

    private TextCaller placeTheOrder() {
        TextCaller client = logOnByFix(Site.NORTH, 1);
        assertThat(ask(client, "D", "11=a" + TERMS)).contains("|150=0|");
        return client;
    }

    private void rejectBothInAnOutage(TextCaller client) {
        beginAnOutage();
        reject(client, "11=r1|41=a");
        reject(client, "11=r2|41=r1");
        run(3000);
    }

    private void rejectBothInAConnectionWithinAnOutage() {
        placeTheOrder().sendFix(1, "5", "58=bye");
        run(3000);
        beginAnOutage();
        TextCaller client = logOnByFix(Site.NORTH, 1);
        reject(client, "11=r1|41=a");
        reject(client, "11=r2|41=r1");
        client.sendFix(1, "5", "58=bye");
        run(3000);
    }

    private void reject(TextCaller client, String ids) {
        assertThat(ask(client, "G", ids + TERMS)).contains("|35=j|", "|20020=").doesNotContain("IN_DOUBT");
    }

    private void assertTheCancelWorks(TextCaller client) {
        assertThat(ask(client, "F", "11=c|41=r2|1=1|55=I1")).contains("|11=c|150=4|");
    }

    private void limitTheRate(int rate) {
        Operator.changeRules(venue, venue.primaryOf(0).orElseThrow(), List.of(new Setting.Rate(1, rate)), answer -> {});
    }

    private void beginAnOutage() {
        venue.replicasOf(0).forEach(replica -> replica.loop().pause());
        run(1500);
    }

    private void endTheOutage() {
        venue.replicasOf(0).forEach(replica -> replica.loop().resume());
        run(4000);
    }
}
