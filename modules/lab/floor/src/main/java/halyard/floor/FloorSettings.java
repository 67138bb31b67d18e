package halyard.floor;

import java.nio.file.Path;
import java.util.List;

/**
 * One run of the bare path.
 *
 * @param rate records a second, half from North and half from South
 * @param seconds how long to measure, after the warm-up
 * @param journals the shards; each has a journal in both sites, and their primaries alternate between the sites
 * @param spinMicros how long each thread polls after its last work before it sleeps
 * @param writesInFlight how many writes to one journal may overlap
 * @param folder where the journals go; its disk is the one measured
 * @param bursty whether records follow the bursts and the skew of the load profiles, and not an even pace
 */
public record FloorSettings(
        int rate,
        int seconds,
        int warmUpSeconds,
        int journals,
        int spinMicros,
        SyncMode sync,
        int writesInFlight,
        Path folder,
        boolean bursty) {
    public FloorSettings {
        requireWithin("the rate", rate, 2, 10_000_000);
        requireWithin("the seconds", seconds, 1, 3600);
        requireWithin("the warm-up's seconds", warmUpSeconds, 0, 3600);
        requireWithin("the number of journals", journals, 1, 32);
        requireWithin("the spin's microseconds", spinMicros, 0, 1_000_000);
        requireWithin("the writes in flight", writesInFlight, 1, 8);
    }

    long spinNs() {
        return spinMicros * 1000L;
    }

    List<String> toArguments() {
        return List.<Object>of(rate, seconds, warmUpSeconds, journals, spinMicros, sync, writesInFlight, folder, bursty)
                .stream()
                .map(Object::toString)
                .toList();
    }

    static FloorSettings fromArguments(List<String> words) {
        int[] numbers = words.stream().limit(5).mapToInt(Integer::parseInt).toArray();
        return new FloorSettings(
                numbers[0],
                numbers[1],
                numbers[2],
                numbers[3],
                numbers[4],
                SyncMode.valueOf(words.get(5)),
                Integer.parseInt(words.get(6)),
                Path.of(words.get(7)),
                Boolean.parseBoolean(words.get(8)));
    }

    private static void requireWithin(String what, int value, int min, int max) {
        if (value < min || value > max) {
            throw new IllegalArgumentException(what + " must be from " + min + " to " + max + ", not " + value);
        }
    }
}
