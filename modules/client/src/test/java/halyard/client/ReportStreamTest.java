package halyard.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class ReportStreamTest {
    private final Scene scene = new Scene();
    private final ScriptedGateway north = scene.north;
    private final ScriptedGateway south = scene.south;

    @Test
    void anAckWaitsForItsFillsAcrossConnections() {
        north.positions[0] = 10;
        scene.start().order("a");
        scene.run(1);
        north.ack(north.last(), 2, false);
        north.fill("resting", 100, true, false);
        north.fill("a", 100, false, false);
        north.drop();
        south.positions[0] = 11;
        scene.run(10);
        assertThat(scene.answers).isEmpty();
        assertThat(south.logons).containsExactly(List.of("0:10:3", "1:0:0"));

        south.fill("a", 101, false, false);
        scene.run(1);

        assertThat(scene.answers).containsExactly("1 a acked @100 @101");
        assertThat(scene.reports).containsExactly("a", "resting@100", "a@100", "a@101");
    }

    @Test
    void aRepeatThatIsCutShortIsAskedForAgainAndStaysOutOfTheStream() {
        scene.start().order("a");
        scene.run(1);
        north.ack(north.last(), 2, true);
        north.fill("a", 100, false, true);
        north.drop();
        scene.run(10);

        south.ack(south.last(), 2, true);
        south.fill("a", 100, false, true);
        south.fill("resting", 7, true, false);
        south.fill("a", 101, false, true);
        scene.run(1);

        assertThat(scene.answers).containsExactly("1 a repeat @100 @101");
        assertThat(scene.reports).containsExactly("resting@7");
    }

    @Test
    void aGapIsNeverDelivered() {
        scene.start();
        north.fill("one", 1, true, false);
        north.reportNumbers[0]++;
        north.fill("three", 3, true, false);
        scene.run(10);

        assertThat(scene.reports).containsExactly("one@1");
        assertThat(scene.disconnects).containsExactly(Disconnect.Cause.FAULTY);
        assertThat(south.logons).containsExactly(List.of("0:0:1", "1:0:0"));
    }

    @Test
    void aHeartbeatShowsALostLastReport() {
        scene.start();
        north.fill("one", 1, true, false);
        north.reportNumbers[0]++;
        north.positions[0] = 50;
        scene.run(110);

        assertThat(south.logons).containsExactly(List.of("0:0:1", "1:0:0"));
    }

    @Test
    void savedCursorsResumeAfterARestartAndNeverGoBack() {
        north.positions[1] = 70;
        scene.start();
        north.positions[0] = 8;
        north.fill("one", 1, true, false);
        scene.run(1);
        String saved = scene.client.reportCursors().toString();

        var restarted = new Scene().start(settings -> settings.withCursors(Cursors.parse(saved)));

        assertThat(restarted.north.logons).containsExactly(List.of("0:7:1", "1:70:0"));
        assertThat(restarted.client.reportCursors()).hasToString(saved);
    }

    @Test
    void aSecondLogonBeforeAShardWasHeardResumesItFromTheFirstWhateverTheTimeOfDay() {
        north.positions[0] = -1;
        north.timeMicros = 5_000_000;
        scene.start();
        scene.run(100);
        north.drop();
        south.positions[0] = -1;
        scene.run(10);
        assertThat(south.logons).containsExactly(List.of("1:0:0"));
        assertThat(south.firstLogons).containsExactly("at-5000000");

        south.positions[0] = 1;
        south.timeMicros = 500;
        south.fill("missed", 1, true, false);
        scene.run(1);

        assertThat(scene.reports).containsExactly("missed@1");
    }

    @Test
    void cursorsThatWereSavedBeforeAShardWasHeardResumeItFromTheFirstLogon() {
        north.positions[0] = -1;
        north.timeMicros = 500;
        scene.start();

        Scene second = restartFrom(scene);
        assertThat(second.north.logons).containsExactly(List.of("1:0:0"));
        assertThat(second.north.firstLogons).containsExactly("at-500");

        Scene third = restartFrom(second);
        assertThat(third.north.logons).containsExactly(List.of("0:0:0", "1:0:0"));
        assertThat(third.north.firstLogons).isEmpty();
    }

    @Test
    void cursorsOfAnotherVenueAreRefused() {
        scene.start(settings -> settings.withCursors(Cursors.parse("abc 0:5:1")));

        assertThat(scene.refusal).contains("another venue");
        assertThatThrownBy(() -> Cursors.parse("abc 0:5")).hasMessageContaining("not a saved set of cursors");
    }

    private static Scene restartFrom(Scene earlier) {
        String saved = earlier.client.reportCursors().toString();
        return new Scene().start(settings -> settings.withCursors(Cursors.parse(saved)));
    }
}
