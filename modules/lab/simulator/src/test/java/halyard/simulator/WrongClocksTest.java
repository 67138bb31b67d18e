package halyard.simulator;

import static halyard.simulator.MarketScenario.buy;
import static halyard.simulator.MarketScenario.with;
import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.events.EventKind;
import halyard.fakeruntime.FakeWorld;
import halyard.orders.CallKind;
import halyard.orders.CancelCause;
import halyard.orders.MarketControl;
import halyard.orders.Notice;
import halyard.orders.Site;
import halyard.orders.TradingPhase;
import halyard.orders.TradingState;
import halyard.shardprotocol.sbe.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Holds calls and dated orders against true time, while engines reboot at random and clocks are set. */
final class WrongClocksTest {

    private static final long CALL_NS = 12 * SECOND;
    private static final long LOOK_NS = 10 * MS;

    /** Two clocks agree within 100 ms, and an entry takes a while to be final. */
    private static final long SLACK_NS = 300 * MS;

    private static final int DATED_ORDERS = 15;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, 20);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aCallIsNeverShortAndOnlyChangesOfPrimaryProlongItWhateverAllClocksDo(long seed) {
        var run = new Run(seed);
        var call = new MarketControl.StartCall(1, CallKind.OPENING, CALL_NS / 1000, TradingState.OPEN, false);
        run.setAllClocks();
        run.pass(3 * SECOND);
        long askedNs = run.world.nowNs();
        Operator.changeRules(run.venue, run.venue.primaryOf(0).orElseThrow(), List.of(call), objection -> {});
        run.pass(100 * MS);
        for (int fault = 0; fault < 4; fault++) {
            run.setAllClocks();
            run.pass(run.random.nextLong(3 * SECOND));
            run.reboot();
        }
        run.pass(2 * CALL_NS);

        long[] dueNs = {askedNs + CALL_NS};
        var epochs = new ArrayList<Long>();
        var endsNs = new ArrayList<Long>();
        HistoryReader.read(run.venue, 0, event -> {
            if (event.kind == EventKind.EPOCH_START && run.finalNs(event.position) > askedNs && endsNs.isEmpty()) {
                epochs.add(event.position);
            } else if (event.kind == EventKind.CONTROL && event.control instanceof MarketControl.DrawEnd draw) {
                dueNs[0] += draw.extraMicros() * 1000;
            } else if (event.kind == EventKind.CONTROL
                    && event.control instanceof Notice.PhaseChange change
                    && change.phase() == TradingPhase.CONTINUOUS) {
                endsNs.add(run.finalNs(event.position));
            }
        });
        assertThat(endsNs).hasSize(1);
        assertThat(endsNs.get(0))
                .isBetween(dueNs[0] - MS, dueNs[0] + run.leaderlessNs + epochs.size() * SECOND + SLACK_NS);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void datedOrdersExpireOnTimeWhateverOneSitesClockDoes(long seed) {
        var run = new Run(seed);
        long startNs = run.world.nowNs();
        long startMicros = run.venue.replica(Site.NORTH, 0).loop().wallMicros();
        var session = new ReportLog(run.venue, Site.NORTH, 1, Cursors.NONE);
        for (int second = 2; second < 2 + DATED_ORDERS; second++) {
            long expiresMicros = startMicros + second * SECOND / 1000;
            session.send(with(buy(1, "dated-" + second, 1, 100), terms -> terms.expiresMicros = expiresMicros));
        }
        Site wrong = Site.at(run.random.nextInt(Site.COUNT));
        while (run.world.nowNs() < startNs + DATED_ORDERS * SECOND) {
            run.setClock(wrong, run.anyError());
            run.pass(run.random.nextLong(2 * SECOND));
            run.reboot();
        }
        run.pass(4 * SECOND);

        var expiriesNs = new ArrayList<Long>();
        HistoryReader.read(run.venue, 0, event -> {
            if (event.kind == EventKind.ACTION && event.cancelCause == CancelCause.EXPIRY) {
                expiriesNs.add(run.finalNs(event.position));
                assertThat(startNs + (event.timeMicros - startMicros) * 1000)
                        .as("the stamp that orders trade by")
                        .isBetween(run.finalNs(event.position) - 2 * SECOND, run.finalNs(event.position) + SLACK_NS);
            }
        });
        assertThat(expiriesNs).hasSize(DATED_ORDERS);
        for (int i = 0; i < DATED_ORDERS; i++) {
            long dateNs = startNs + (2 + i) * SECOND;
            assertThat(expiriesNs.get(i)).isBetween(dateNs - 100 * MS, run.ledSince(dateNs) + SLACK_NS);
        }
    }

    private static final class Run {
        final FakeWorld world;
        final SimulatedVenue venue;
        final SplittableRandom random;
        long leaderlessNs;

        private final long[] errorsMicros = new long[Site.COUNT];
        private final TreeMap<Long, Long> finalNsByPosition = new TreeMap<>();

        /** Whether the shard had a primary and a second replica, at each look. */
        private final TreeMap<Long, Boolean> ledByTime = new TreeMap<>();

        Run(long seed) {
            world = new FakeWorld(seed);
            random = new SplittableRandom(seed);
            venue = new SimulatedVenue(world, 1, line -> {});
            venue.awaitAllServing();
            pass(SECOND);
        }

        long finalNs(long position) {
            return finalNsByPosition.ceilingEntry(position).getValue();
        }

        /** The first moment from then on that begins a quiet spell with a primary. */
        long ledSince(long sinceNs) {
            long startNs = sinceNs;
            while (ledByTime.subMap(startNs, startNs + SLACK_NS).containsValue(false)) {
                startNs += LOOK_NS;
            }
            return startNs;
        }

        long anyError() {
            long micros = 200_000L << random.nextInt(15);
            return random.nextBoolean() ? micros : -micros;
        }

        void setAllClocks() {
            long micros = anyError();
            for (Site site : Site.values()) {
                setClock(site, random.nextInt(4) == 0 ? anyError() : micros);
            }
        }

        void setClock(Site site, long errorMicros) {
            venue.replica(site, 0).loop().jumpWallClock(errorMicros - errorsMicros[site.ordinal()]);
            errorsMicros[site.ordinal()] = errorMicros;
        }

        /** The primary, or every engine. Each comes back with its clock as wrong as it was. */
        void reboot() {
            List<SimulatedReplica> struck = random.nextInt(3) == 0
                    ? venue.replicas
                    : List.of(venue.primaryOf(0).orElseThrow());
            struck.forEach(SimulatedReplica::losePower);
            pass(random.nextLong(3 * SECOND));
            for (SimulatedReplica replica : struck) {
                replica.startIfDown();
                replica.loop().jumpWallClock(errorsMicros[replica.site.ordinal()]);
            }
            for (long untilNs = world.nowNs() + 10 * SECOND; !isWhole(); pass(LOOK_NS)) {
                assertThat(world.nowNs()).isLessThan(untilNs);
            }
        }

        void pass(long durationNs) {
            for (long leftNs = durationNs; leftNs > 0; leftNs -= LOOK_NS) {
                world.runFor(LOOK_NS);
                boolean isLed = count(Phase.PRIMARY) > 0 && count(Phase.BACKUP) > 0;
                leaderlessNs += isLed ? 0 : LOOK_NS;
                ledByTime.put(world.nowNs(), isLed);
                venue.replicas.stream()
                        .filter(SimulatedReplica::isUp)
                        .mapToLong(replica -> replica.replica().position())
                        .filter(position -> finalNsByPosition.ceilingKey(position) == null)
                        .forEach(position -> finalNsByPosition.put(position, world.nowNs()));
            }
        }

        private boolean isWhole() {
            return count(Phase.PRIMARY) == 1 && count(Phase.BACKUP) == 2;
        }

        private long count(Phase phase) {
            return venue.replicas.stream()
                    .filter(replica -> replica.isIn(phase))
                    .count();
        }
    }
}
