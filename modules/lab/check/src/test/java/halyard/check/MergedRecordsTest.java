package halyard.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MergedRecordsTest {
    private static final int MACHINES = 3;
    private static final CheckSettings WHOLE = CheckSettings.SIMULATION.withWholeHistory(true);

    @TempDir
    Path folder;

    @Test
    void machinesWhoseClocksDisagreeGiveTheVerdictsOfOneRecord() throws IOException {
        for (int seed = 0; seed < 20; seed++) {
            ScriptedVenue venue = run(seed);
            CheckResult inOne = venue.check(true);
            for (long skewMicros : List.of(0L, 40_000L, 10_000_000L)) {
                CheckResult merged = Checker.check(split(venue, skewMicros), WHOLE);
                assertThat(merged.violations()).isEmpty();
                assertThat(merged).isEqualTo(inOne);
            }
        }
    }

    @Test
    void anIdThatIsSequencedForTwoMachinesShowsOnlyInTheMerge() throws IOException {
        var venue = new ScriptedVenue();
        var order = new RandomTrading(venue, 1).next();
        for (ScriptedClient client : List.of(venue.logon(1), venue.logon(2))) {
            client.attempt(order);
            venue.sequence(client.session, order);
        }
        List<Path> records = split(venue, 40_000);

        for (Path record : records) {
            assertThat(Checker.check(record, CheckSettings.standard()).violations())
                    .isEmpty();
        }
        assertThat(Checker.check(records, CheckSettings.standard()).violations())
                .extracting(Violation::promise)
                .contains(Promise.IDEMPOTENT);
    }

    @Test
    void aRecordGivenTwiceIsRefused() throws IOException {
        Path record = split(run(1), 0).get(0);
        Path copy = Files.copy(record, folder.resolve("copy"));

        assertThatThrownBy(() -> Checker.check(List.of(record, copy), WHOLE))
                .isInstanceOf(BadRecordException.class)
                .hasMessageContaining("the same record");
    }

    private static ScriptedVenue run(int seed) {
        var venue = new ScriptedVenue();
        List<ScriptedClient> subscribers = List.of(venue.subscribe(true), venue.subscribe(true));
        new RandomTrading(venue, seed)
                .run(List.of(venue.logon(1), venue.logon(2), venue.logon(3)), subscribers, 400, false);
        return venue;
    }

    /** Each machine's clock is that much ahead of the one before it. */
    private List<Path> split(ScriptedVenue venue, long skewMicros) throws IOException {
        var records = new ArrayList<Path>();
        for (int machine = 0; machine < MACHINES; machine++) {
            var part = new ScriptedVenue();
            for (Frame frame : venue.frames) {
                if (frame.client % MACHINES == machine) {
                    frame.atMicros += machine * skewMicros;
                    part.frames.add(frame);
                }
            }
            records.add(folder.resolve("machine-" + machine));
            part.writeTo(RecordWriter.toFile(records.get(machine)));
        }
        return records;
    }
}
