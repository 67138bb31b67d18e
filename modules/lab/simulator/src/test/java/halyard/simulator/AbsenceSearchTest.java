package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.events.EventKind;
import halyard.fakeruntime.FakeLoop;
import halyard.orders.CancelCause;
import halyard.orders.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A guarded session comes and goes among overlapping freezes and cuts. Its order must outlast by a whole period every moment
 * at which a gateway served it, if word of that could reach the primary in time. {@code -Dseeds=N} searches further.
 */
final class AbsenceSearchTest extends PlainScenario {
    private static final int TICK_MS = 5;
    /** A close that follows a gateway's waking sooner can't be told from one that waited for it. */
    private static final int SERVED_TICKS = 6;
    /** Enough to make a link from West anew. */
    private static final int WORD_TICKS = 70;

    private record Fault(String name, long fromMs, long toMs, Runnable start, Runnable end) {
        boolean isOnAt(long ms) {
            return fromMs <= ms && ms < toMs;
        }
    }

    private record Tick(long wallMicros, boolean isServed, boolean isCalm, boolean isFrozen) {}

    private final List<Fault> faults = new ArrayList<>();
    private final List<Tick> ticks = new ArrayList<>();
    private final List<String> story = new ArrayList<>();
    private BooleanSupplier isServed = () -> false;
    private long startNs;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 40));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void noPeriodIsCutShort(int seed) {
        var random = new SplittableRandom(seed);
        int graceMs = List.of(700, 1500, 3000).get(random.nextInt(3));
        Site first = anySite(random);
        PlainClient client = logOnWithOrder(first);
        client.cancelOnDisconnect(graceMs);
        run(random.nextBoolean() ? 200 : 3000);
        watch(client, first);
        for (int left = random.nextInt(1, 5); left > 0; left--) {
            faults.add(anyFault(random, graceMs));
        }
        startNs = world.nowNs();
        world.newLoop("faults", NORTH).start(loop -> this::tick);

        for (int moves = random.nextInt(3); client != null; moves--) {
            run(random.nextInt(graceMs));
            client.close();
            note("closes");
            run(random.nextInt(graceMs));
            client = moves > 0 ? tryToLogOn(anySite(random), graceMs) : null;
        }
        run(4L * graceMs + 2000);

        long cancelledMicros = whenCancelled();
        List<Tick> before =
                ticks.stream().filter(tick -> tick.wallMicros < cancelledMicros).toList();
        assertThat(absentMs(before))
                .as("grace %d ms, cancelled at %d: %s", graceMs, before.size() * TICK_MS, story)
                .isGreaterThanOrEqualTo(graceMs);
    }

    /** While the engines ran, since the last moment of service that the primary could know of. */
    private static long absentMs(List<Tick> ticks) {
        int at = ticks.size();
        for (int calm = 0; at > 0 && calm < WORD_TICKS; at--) {
            calm = ticks.get(at - 1).isCalm ? calm + 1 : 0;
        }
        at = at == 0 ? 0 : at + SERVED_TICKS;
        for (int served = 0; at > 0 && served < SERVED_TICKS; at--) {
            served = ticks.get(at - 1).isServed ? served + 1 : 0;
        }
        return TICK_MS * ticks.stream().skip(at).filter(tick -> !tick.isFrozen).count();
    }

    private long whenCancelled() {
        var times = new ArrayList<Long>();
        HistoryReader.read(venue, 0, event -> {
            if (event.kind == EventKind.ACTION && event.cancelCause == CancelCause.DISCONNECT) {
                times.add(event.timeMicros);
            }
        });
        assertThat(times).as("cancels after %s", story).hasSize(1);
        return times.get(0);
    }

    private @Nullable PlainClient tryToLogOn(Site site, int graceMs) {
        try {
            PlainClient client = logOn(site);
            client.cancelOnDisconnect(graceMs);
            watch(client, site);
            note("logs on in " + site);
            return client;
        } catch (SimulationFailure refusedOrLate) {
            return null;
        }
    }

    /** A gateway closes a connection that logged on with no rank, once shard 0 is back. */
    private void watch(PlainClient client, Site site) {
        isServed = () -> client.isOpen() && !venue.gateway(site).loop().isPaused();
    }

    private Fault anyFault(SplittableRandom random, int graceMs) {
        long fromMs = (long) TICK_MS * random.nextInt(2 * graceMs / TICK_MS);
        long toMs = fromMs + (long) TICK_MS * random.nextInt(10, graceMs / TICK_MS);
        Site site = anySite(random);
        int from = site.ordinal();
        int to = (from + random.nextInt(1, Site.COUNT)) % Site.COUNT;
        return switch (random.nextInt(7)) {
            case 0, 1 ->
                freeze(site + "'s gateway", fromMs, toMs, venue.gateway(site).loop());
            case 2 ->
                freeze(site + "'s engine", fromMs, toMs, venue.replica(site, 0).loop());
            case 3 ->
                freeze(
                        "all engines",
                        fromMs,
                        toMs,
                        venue.replicas.stream().map(SimulatedReplica::loop).toArray(FakeLoop[]::new));
            default ->
                new Fault(
                        "cut from " + site + " to " + Site.at(to),
                        fromMs,
                        toMs,
                        () -> network.block(from, to),
                        () -> network.unblock(from, to));
        };
    }

    private static Fault freeze(String name, long fromMs, long toMs, FakeLoop... loops) {
        List<FakeLoop> all = List.of(loops);
        return new Fault(
                "freeze of " + name,
                fromMs,
                toMs,
                () -> all.forEach(FakeLoop::pause),
                () -> all.forEach(FakeLoop::resume));
    }

    private long tick(long nowNs) {
        long ms = (long) ticks.size() * TICK_MS;
        for (Fault fault : faults) {
            if (ms == fault.fromMs || ms == fault.toMs) {
                note(fault.name + (ms == fault.fromMs ? " starts" : " ends"));
                (ms == fault.fromMs ? fault.start : fault.end).run();
            }
        }
        ticks.add(new Tick(
                venue.replica(Site.NORTH, 0).loop().wallMicros(),
                isServed.getAsBoolean(),
                faults.stream().noneMatch(fault -> fault.isOnAt(ms)),
                venue.replicas.stream().allMatch(replica -> replica.loop().isPaused())));
        return nowNs + TICK_MS * MS;
    }

    private void note(String what) {
        story.add((world.nowNs() - startNs) / MS + " " + what);
    }

    private static Site anySite(SplittableRandom random) {
        return Site.at(random.nextInt(Site.COUNT));
    }
}
