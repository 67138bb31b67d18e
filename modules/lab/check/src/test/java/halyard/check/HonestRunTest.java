package halyard.check;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Action;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An honest venue never raises an alarm, however little of its history the record holds. */
class HonestRunTest {
    private static final int SEEDS = 300;

    @Test
    void aCalmRunIsFullyVerifiedWithOrWithoutAFeed() {
        for (int subscribers = 0; subscribers <= 2; subscribers++) {
            var venue = new ScriptedVenue();
            ScriptedClient client = venue.logon(1);
            for (int i = 0; i < subscribers; i++) {
                venue.subscribe(true);
            }
            var trading = new RandomTrading(venue, subscribers);
            for (int i = 0; i < 3000; i++) {
                venue.send(client, trading.next());
            }
            CheckResult result = venue.check(false);
            assertThat(result.violations()).isEmpty();
            assertThat(result.count(Verdict.VERIFIED)).isEqualTo(venue.position(0) + venue.position(1));
        }
    }

    @Test
    void rejectsLostConnectionsAndChangedResubmissionsPass() {
        for (int seed = 0; seed < SEEDS; seed++) {
            var venue = new ScriptedVenue();
            List<ScriptedClient> subscribers =
                    seed % 3 == 0 ? List.of() : List.of(venue.subscribe(true), venue.subscribe(false));
            var trading = new RandomTrading(venue, seed);
            List<ScriptedClient> clients = List.of(venue.logon(1), venue.logon(2), venue.logon(3));
            trading.run(clients, subscribers, 200, false);
            venue.subscribe(true);
            trading.run(clients, subscribers, 200, false);
            for (boolean wholeHistory : List.of(true, false)) {
                CheckResult result = venue.check(wholeHistory);
                assertThat(result.violations()).as("seed %d", seed).isEmpty();
                assertThat(result.count(Verdict.VERIFIED)).as("seed %d", seed).isGreaterThan(50);
            }
        }
    }

    @Test
    void aUsedVenueWithOtherClientsPassesAndSaysWhatWasNotVerified() {
        var totals = new EnumMap<Verdict, Long>(Verdict.class);
        for (int seed = 0; seed < SEEDS; seed++) {
            var venue = new ScriptedVenue();
            var trading = new RandomTrading(venue, seed);
            trading.runOthers(seed % 4 * 40);
            List<ScriptedClient> clients = List.of(venue.logon(1), venue.logon(2));
            trading.run(clients, List.of(), 20, true);
            List<ScriptedClient> subscribers = seed % 5 == 0 ? List.of() : List.of(venue.subscribe(seed % 5 > 1));
            trading.run(clients, subscribers, 400, true);
            CheckResult result = venue.check(false);
            assertThat(result.violations()).as("seed %d", seed).isEmpty();
            result.actions().forEach((verdict, count) -> totals.merge(verdict, count, Long::sum));
        }
        assertThat(totals.remove(Verdict.CONTRADICTED)).isZero();
        assertThat(totals.values()).allMatch(count -> count > 0);
    }

    @Test
    void theSequencedAttemptMayGetARepeatBeforeItsSessionsReportCatchesUp() {
        var venue = new ScriptedVenue();
        ScriptedClient client = venue.logon(1);
        Action order = new RandomTrading(venue, 1).next();
        client.attempt(order);
        client.reject();
        client.attempt(order);
        client.ack(venue.sequence(client.session, order), 0);
        Collections.swap(venue.frames, venue.frames.size() - 2, venue.frames.size() - 1);
        CheckResult result = venue.check(true);
        assertThat(result.violations()).isEmpty();
        assertThat(result.count(Verdict.VERIFIED)).isEqualTo(1);
    }

    @Test
    void aRerunWhoseIdsAreAllRepeatsPasses() {
        var venue = new ScriptedVenue();
        new RandomTrading(venue, 1).runOthers(500);
        List<ScriptedClient> subscribers = List.of(venue.subscribe(true));
        new RandomTrading(venue, 1).run(List.of(venue.logon(1)), subscribers, 500, false);
        CheckResult result = venue.check(false);
        assertThat(result.violations()).isEmpty();
        assertThat(result.toString()).contains("acked but not replayed");
    }
}
