package halyard.labcommands;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import halyard.floor.Floor;
import halyard.floor.FloorReport;
import halyard.floor.FloorSettings;
import halyard.floor.SyncMode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "floor",
        description = "Measures the least that an ack can cost here: the same links and two syncs, with no product.",
        showDefaultValues = true,
        sortOptions = false)
public final class FloorCommand implements Callable<Integer> {
    @Option(names = "--rate", paramLabel = "N", description = "Records a second, half from each of North and South.")
    int rate = 40_000;

    @Option(names = "--seconds", paramLabel = "S", description = "How long to measure.")
    int seconds = 10;

    @Option(names = "--warm-up", paramLabel = "S", description = "Seconds of load before that.")
    int warmUpSeconds = 3;

    @Option(names = "--journals", paramLabel = "N", description = "Shards, each with a journal in both sites.")
    int journals = 2;

    @Option(names = "--spin", paramLabel = "MICROS", description = "How long each thread polls before it sleeps.")
    int spinMicros;

    @Option(names = "--sync", paramLabel = "MODE", description = "write_through, fdatasync or none.")
    SyncMode sync = SyncMode.WRITE_THROUGH;

    @Option(names = "--writes-in-flight", paramLabel = "N", description = "How many writes to a journal may overlap.")
    int writesInFlight = 1;

    @Option(names = "--dir", paramLabel = "D", description = "A folder on the disk to measure. Nothing is left in it.")
    Path folder = Path.of(".");

    @Option(
            names = "--bursty",
            description = "Follows the bursts and the skew of the load profiles, and not an even pace.")
    boolean bursty;

    @Option(names = "--json", description = "Prints JSON instead of a table.")
    boolean json;

    @Override
    public Integer call() throws IOException {
        var settings = new FloorSettings(
                rate, seconds, warmUpSeconds, journals, spinMicros, sync, writesInFlight, folder, bursty);
        FloorReport report = Floor.run(settings);
        if (json) {
            System.out.println(new ObjectMapper()
                    .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                    .enable(SerializationFeature.WRITE_ENUMS_USING_TO_STRING)
                    .writerWithDefaultPrettyPrinter()
                    .writeValueAsString(report));
        } else {
            System.out.printf(Locale.ROOT, "%,d of %,d records acked%n", report.acked(), report.offered());
            System.out.printf("%-6s %8s %8s %8s %8s%n", "ms", "p50", "p99", "p99.9", "max");
            report.latencyMs()
                    .forEach((site, ms) -> System.out.printf(
                            Locale.ROOT,
                            "%-6s %8.2f %8.2f %8.2f %8.2f%n",
                            site,
                            ms.p50(),
                            ms.p99(),
                            ms.p999(),
                            ms.max()));
        }
        return report.acked() == report.offered() ? 0 : 1;
    }
}
