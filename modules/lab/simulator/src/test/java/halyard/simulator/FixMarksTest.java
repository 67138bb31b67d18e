package halyard.simulator;

import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.KnownBug;
import halyard.orders.Site;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whose receipts count, when a logon has missed a shard or was given up. */
final class FixMarksTest extends FixScenario {
    private static final long HOUR_MICROS = 3_600_000_000L;

    private final List<FixReader> speaking = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 1})
    void aReplacedConnectionConfirmsNothingOnAShardThatItsSuccessorMissed(int clockStepHours) {
        FixReader replaced = speak(logOn(Site.NORTH, ""));
        setShardRunning(1, false);
        logOn(Site.WEST, "");
        venue.gateway(Site.WEST).loop().kill();
        venue.replicas.stream()
                .map(SimulatedReplica::loop)
                .distinct()
                .forEach(loop -> loop.jumpWallClock(clockStepHours * HOUR_MICROS));
        setShardRunning(1, true);
        report("owed", 1);
        pass(REVOCABLE_MS);
        assertThat(replaced.clientIds()).contains("owed");

        assertThat(replayedAt(Site.SOUTH)).contains("owed");
    }

    @Test
    void aReceiptFromBeforeTheLogonCountsOnAShardThatComesBackLater() {
        serveFix(Site.SOUTH);
        speak(logOn(Site.NORTH, ""));
        report("confirmed", 1);
        pass(REVOCABLE_MS);
        setShardRunning(1, false);
        FixReader next = logOn(Site.SOUTH, "");
        setShardRunning(1, true);
        report("new", 1);

        assertThat(next.clientIds()).containsExactly("new");
    }

    @Test
    void aLogonThatNeverSpeaksEndsNoConnectionAndLosesNoReport() {
        FixReader live = speak(logOn(Site.SOUTH, ""));
        report("confirmed", 0);
        pass(REVOCABLE_MS);
        logOn(Site.NORTH, "");
        report("owed", 0);
        pass(REVOCABLE_MS);

        assertThat(live.isLoggedOut()).isFalse();
        assertThat(live.clientIds()).containsExactly("confirmed", "owed");
        assertThat(replayedAt(Site.WEST)).containsExactly("owed");
    }

    @Test
    @KnownBug("fix-resend-request-loses-fills")
    void aVeryLateRejectThatIsLostWithItsConnectionCountsToo() {
        FixReader reader = speak(logOn(Site.NORTH, ""));
        report("rejected", 0);
        pass(REVOCABLE_MS);
        venue.gateway(Site.NORTH).loop().kill();
        reader.rejectLastReport();
        speaking.clear();

        assertThat(replayedAt(Site.SOUTH)).contains("rejected");
    }

    @Test
    void aLogonThatNeverSpeaksKeepsNoOrderForItsHeartbeatInterval() {
        logOn(Site.NORTH, "|20032=1000");
        PlainClient successor = logOn(Site.SOUTH, 1);
        successor.cancelOnDisconnect(1000);
        successor.buy("order");
        assertThat(successor.awaitAnswer("order")).endsWith("RESTED");

        successor.close();
        run(3000);

        PlainClient next = logOn(Site.SOUTH, 1);
        next.cancelAll("rest");
        assertThat(next.awaitAnswer("rest")).isEqualTo("rest swept 0");
    }

    @Test
    void aReplayAllIsRefusedWhileNothingCanRankIt() {
        serveFix(Site.NORTH);
        setShardRunning(0, false);
        var client = new FixReader(venue, Site.NORTH, NORTH, "|20030=Y");
        pass(5000);

        assertThat(client.heard()).contains("ReplayAll needs shard 0").doesNotContain("|35=A|");
    }

    @Test
    void aNewsSaysWhichShardLacksTheGuardAndThenThatItHasIt() {
        setShardRunning(1, false);
        FixReader client = speak(logOn(Site.NORTH, "|20032=1000"));
        pass(3000);
        assertThat(client.heard()).containsOnlyOnce("|35=B|").contains("|148=Unguarded|20034=1|");

        setShardRunning(1, true);

        assertThat(client.heard()).containsOnlyOnce("|148=Unguarded|").containsOnlyOnce("|148=Guarded|20034=1|");
    }

    private FixReader logOn(Site site, String more) {
        serveFix(site);
        var reader = new FixReader(venue, site, site.ordinal(), more);
        venue.await("the logon", 5 * SECOND, reader::isAnswered);
        return reader;
    }

    private FixReader speak(FixReader reader) {
        speaking.add(reader);
        return reader;
    }

    private List<String> replayedAt(Site site) {
        FixReader reader = logOn(site, "");
        pass(2000);
        return reader.clientIds();
    }

    /** It returns once those who speak have had time to confirm it. */
    private void report(String id, int shard) {
        PlainClient sharer = share(Site.NORTH);
        sharer.instrument = shard + 1;
        sharer.buy(id);
        assertThat(sharer.awaitAnswer(id)).endsWith("RESTED");
        pass(2000);
    }

    private void setShardRunning(int shard, boolean isRunning) {
        for (Site site : Site.values()) {
            if (isRunning) {
                venue.replica(site, shard).startIfDown();
            } else {
                venue.replica(site, shard).kill();
            }
        }
        pass(3000);
    }

    private void pass(int ms) {
        for (int left = ms; left > 0; left -= 50) {
            speaking.forEach(FixReader::answerTestRequests);
            run(50);
        }
    }
}
