package halyard.testbed;

import halyard.floor.Floor;
import halyard.floor.FloorReport;
import halyard.floor.FloorSettings;
import halyard.floor.SyncMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** The floor at its best: with each number of journals, sleeping and spinning. */
final class BestFloor {
    private static final List<Integer> JOURNALS = List.of(2, 4);
    private static final List<Integer> SPINS_MICROS = List.of(0, 1_000);

    static final int TRIES = JOURNALS.size() * SPINS_MICROS.size();

    private BestFloor() {}

    static FloorReport find(Path folder, int atRate, int seconds, Consumer<String> narrator) throws IOException {
        List<FloorReport> floors = new ArrayList<>();
        for (int journals : JOURNALS) {
            for (int spinMicros : SPINS_MICROS) {
                FloorReport floor = Floor.run(new FloorSettings(
                        atRate,
                        seconds,
                        (int) Trial.WARM_UP.toSeconds(),
                        journals,
                        spinMicros,
                        SyncMode.WRITE_THROUGH,
                        1,
                        folder,
                        false));
                narrator.accept(Text.format(
                        "Floor, %d journals, %s: p99 %.2f ms",
                        journals, spinMicros == 0 ? "sleeping" : "spinning", worseP99(floor)));
                floors.add(floor);
            }
        }
        return Collections.min(floors, Comparator.comparingDouble(BestFloor::worseP99));
    }

    /** A floor that left records without an ack doesn't count. */
    private static double worseP99(FloorReport floor) {
        return floor.acked() < floor.offered()
                ? Double.POSITIVE_INFINITY
                : Scorecard.worst(floor.latencyMs().values().stream()
                        .mapToDouble(FloorReport.Latency::p99)
                        .toArray());
    }
}
