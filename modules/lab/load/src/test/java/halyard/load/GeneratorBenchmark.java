package halyard.load;

import halyard.fakeruntime.FreePorts;
import halyard.flow.FlowScope;
import halyard.flow.Phase;
import halyard.flow.Profile;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.NettyLoop;
import halyard.venue.Firm;
import halyard.venue.GatewayNode;
import halyard.venue.Tuning;
import halyard.venue.Venue;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The generator's own CPU time and lag, against gateways that ack at once. docs/scenarios.md has the command. */
public final class GeneratorBenchmark {
    private static final int FIRMS = 8;
    private static final int ACCOUNTS_A_FIRM = 225_000;
    private static final long FROM_NS = 2_000_000_000L;
    private static final long TO_NS = 6_000_000_000L;

    private GeneratorBenchmark() {}

    /** Each argument is a run, as RATE or RATE:THREADS:BEAT_MICROS. */
    public static void main(String[] arguments) throws IOException {
        var gateways = new ArrayList<GatewayNode>();
        for (Site site : Site.values()) {
            gateways.add(new GatewayNode("stand-in-" + site, site, FreePorts.one()));
        }
        List<Firm> firms = IntStream.range(0, FIRMS)
                .mapToObj(i -> new Firm(i + 1, "f" + i, i * ACCOUNTS_A_FIRM + 1, (i + 1) * ACCOUNTS_A_FIRM, List.of()))
                .toList();
        var venue =
                new Venue(7, 4, List.of(), gateways, FlowScope.DEFAULT.instruments(), firms, Map.of(), Tuning.DEFAULT);
        for (GatewayNode gateway : gateways) {
            serve(venue, gateway.address());
        }
        for (String run : arguments) {
            String[] parts = run.split(":", -1);
            var settings = new LoadSettings(venue, Firm::name)
                    .beatFor(Integer.parseInt(parts[0]))
                    .warnings(System.err::println);
            if (parts.length > 1) {
                settings.threads(Integer.parseInt(parts[1])).beat(Duration.ofNanos(1000 * Long.parseLong(parts[2])));
            }
            measure(run, Integer.parseInt(parts[0]), settings);
        }
        System.exit(0);
    }

    private static void serve(Venue venue, Address address) {
        var loop = new NettyLoop("gateway", 0, cause -> System.err.println("a stand-in failed: " + cause));
        loop.setBeat(100_000);
        loop.start(started -> new StandInGateway(venue).listen(started, address));
    }

    private static void measure(String name, int rate, LoadSettings settings) {
        Profile profile = Profile.of(Profile.freshSeed(), Phase.of(rate, TO_NS / 1e9 + 0.5))
                .withScope(FlowScope.of(settings.venue));
        var readings = new ArrayList<Reading>();
        LoadReport report = new LoadRun(settings, profile.source()).run(progress -> {
            if (readings.size() < 2 && progress.elapsedNs() >= (readings.isEmpty() ? FROM_NS : TO_NS)) {
                readings.add(new Reading(progress, cpuNsByThread()));
            }
        });

        Reading from = readings.get(0);
        Reading to = readings.get(1);
        double rows = to.progress.offered() - from.progress.offered();
        double ns = to.progress.elapsedNs() - from.progress.elapsedNs();
        var line =
                new StringBuilder(String.format(Locale.ROOT, "%-10s sent %,9.0f/s, ns a row:", name, rows * 1e9 / ns));
        long allNs = 0;
        for (String thread : to.cpuNs.keySet()) {
            long tookNs = to.cpuNs.getOrDefault(thread, 0L) - from.cpuNs.getOrDefault(thread, 0L);
            allNs += tookNs;
            line.append(String.format(Locale.ROOT, " %s %.0f", thread, tookNs / rows));
        }
        Latency lag = report.window(FROM_NS, TO_NS).sendLag();
        System.out.printf(
                Locale.ROOT, "%s; %.2f cores; lag p50 %.2f, p99 %.2f ms%n", line, allNs / ns, lag.p50(), lag.p99());
    }

    private record Reading(Progress progress, Map<String, Long> cpuNs) {}

    private static Map<String, Long> cpuNsByThread() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        var sums = new TreeMap<String, Long>();
        for (ThreadInfo thread : threads.getThreadInfo(threads.getAllThreadIds())) {
            if (thread != null && thread.getThreadName().startsWith("load-")) {
                String job = thread.getThreadName().substring("load-".length()).replaceAll("\\d+", "senders");
                sums.merge(job, threads.getThreadCpuTime(thread.getThreadId()), Long::sum);
            }
        }
        return sums;
    }
}
