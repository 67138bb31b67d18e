package halyard.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import halyard.fakeruntime.FreePorts;
import halyard.flow.FlowFile;
import halyard.flow.FlowScope;
import halyard.flow.FlowSource;
import halyard.flow.Phase;
import halyard.flow.Profile;
import halyard.orders.SessionKey;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.Duty;
import halyard.runtime.NettyLoop;
import halyard.venue.Firm;
import halyard.venue.Tuning;
import halyard.venue.Venue;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadRunTest {
    private final List<String> warnings = new CopyOnWriteArrayList<>();
    private final NettyLoop gatewayLoop = new NettyLoop("stand-in", 0, cause -> warnings.add(cause.toString()));
    private StandInGateway gateway;
    private LoadSettings settings;
    private volatile long gatewayTurnNs;

    @BeforeEach
    void startGateway() throws IOException {
        Address address = FreePorts.one();
        List<Firm> firms = List.of(
                new Firm(1, "a", 1, 1000, List.of()),
                new Firm(2, "b", 1001, 2000, List.of()),
                new Firm(3, "c", 3001, 4000, List.of()));
        Venue venue = Rehearsal.behind(
                address,
                new Venue(
                        7, 4, List.of(), List.of(), FlowScope.DEFAULT.instruments(), firms, Map.of(), Tuning.DEFAULT));
        gateway = new StandInGateway(venue);
        gatewayLoop.start(loop -> {
            Duty duty = gateway.listen(loop, address);
            return nowNs -> {
                LockSupport.parkNanos(gatewayTurnNs);
                return duty.work(nowNs);
            };
        });
        settings = new LoadSettings(venue, Firm::name)
                .threads(2)
                .warmUp(false)
                .silence(Duration.ofSeconds(20))
                .warnings(warnings::add);
    }

    @AfterEach
    void stopGateway() {
        gatewayLoop.close();
    }

    @Test
    void everyRowIsAckedThroughRejectsAndABrokenConnection(@TempDir Path folder) throws IOException {
        Path record = folder.resolve("record");
        boolean[] dropped = {false};

        LoadReport report = new LoadRun(settings.record(record), profile(10_000, 1)).run(progress -> {
            if (progress.offered() > 0 && !dropped[0]) {
                dropped[0] = true;
                gatewayLoop.execute(gateway::dropOneSession);
            }
        });

        assertThat(report.problems()).isEmpty();
        assertThat(report.acked()).isEqualTo(report.offered()).isEqualTo(10_000);
        assertThat(report.rejected()).isPositive().isLessThanOrEqualTo(report.retries());
        assertThat(report.health().disconnects()).isPositive();
        assertThat(Files.size(record)).isGreaterThan(100_000);
        Window early = report.window(0, 500_000_000);
        Window late = report.window(500_000_000, Long.MAX_VALUE);
        assertThat(early.offered()).isPositive().isEqualTo(10_000 - late.offered());
        assertThat(early.rejected() + late.rejected()).isEqualTo(report.rejected());

        JsonNode json = new ObjectMapper().readTree(report.toJson());
        for (String field : List.of(
                "/offered",
                "/acked",
                "/rejected",
                "/latency_ms/north/p50",
                "/latency_ms/south/p99",
                "/latency_ms/west/p999",
                "/latency_ms/west/max",
                "/cancel_latency_ms/p99",
                "/longest_ack_gap_ms",
                "/timeline/0/offered")) {
            assertThat(json.at(field).asDouble()).as(field).isPositive();
        }
        assertThat(json.get("unresolved").asLong()).isZero();
    }

    @Test
    void aFlowInPartsIsSentWholeAndOnlyWitnessesAreRecorded(@TempDir Path folder) throws IOException {
        Path record = folder.resolve("record");
        Profile profile =
                Profile.of(1, Phase.of(10_000, 1)).withScope(new FlowScope(FlowScope.DEFAULT.instruments(), 1, 2000));
        settings.speed(10).record(record);

        LoadReport report = new LoadRun(settings.recordOnly(Set.of()), profile.parts(3)).run(progress -> {});

        assertThat(report.problems()).isEmpty();
        assertThat(report.acked()).isEqualTo(10_000);
        assertThat(Files.size(record)).isLessThan(1_000);
        assertThat(report.window(0, Long.MAX_VALUE).rejectedByShard().values().stream()
                        .mapToLong(Long::longValue)
                        .sum())
                .isPositive()
                .isEqualTo(report.rejected());
    }

    @Test
    void onlyWitnessesSendTheRecordedInstruments() {
        var seats = new Seats(settings.recordOnly(Set.of(7)));
        int witness = seats.seatOf(1500, Site.SOUTH, 7);
        int other = seats.seatOf(1500, Site.SOUTH, 8);

        assertThat(seats.isRecorded(witness)).isTrue();
        assertThat(seats.isRecorded(other)).isFalse();
        assertThat(seats.firmOf(witness)).isEqualTo(seats.firmOf(other));
        assertThat(seats.siteOf(witness)).isEqualTo(Site.SOUTH);
        assertThat(IntStream.range(0, seats.count())
                        .mapToObj(seat -> seats.firmOf(seat).name() + seats.numberOf(seat)))
                .doesNotHaveDuplicates();
    }

    @Test
    void aLongFlowIsRehearsedWithoutTouchingTheVenue() {
        LoadReport report =
                new LoadRun(settings.warmUp(true).speed(10).retry(false), profile(10_000, 6)).run(progress -> {});

        assertThat(warnings).isEmpty();
        assertThat(report.offered()).isEqualTo(60_000);
        // The stand-in rejects 2 attempts in 500, so this count shows that it saw these rows and no others.
        assertThat(report.rejected()).isEqualTo(240);
        assertThat(report.acked()).isEqualTo(60_000 - 240);
        assertThat(report.retries()).isZero();
        assertThat(report.unresolved()).isZero();
    }

    @Test
    void malformedRowsAreReportedAndTheRestAreSent() {
        FlowSource flow = file("""
                time_us,account,instrument,action,client_id,side,price,quantity
                0,17,I0001,new,a-1,buy,100,5
                1,17,I0001,new,a-2,sideways,100,5
                2,2500,I0001,new,a-3,buy,100,5
                3,1017,I0002,new,a-4,sell,100,5
                """);

        LoadReport report = new LoadRun(settings, flow).run(progress -> {});

        assertThat(report.acked()).isEqualTo(2);
        assertThat(report.problems()).containsExactly("malformed rows: 2");
        assertThat(warnings).containsExactly("skipped line 3", "line 4: no firm has account 2500");
    }

    @Test
    void anOperatorsRowEndsTheRunUnsent() {
        FlowSource flow = file("""
                account,instrument,action,client_id,side,price,quantity,stop_price
                17,I0001,new,a-1,buy,100,5,
                ,I0001,call,,,,,
                17,I0001,new,a-3,buy,100,5,
                """);

        LoadReport report = new LoadRun(settings, flow).run(progress -> {});

        assertThat(report.offered()).isEqualTo(1);
        assertThat(report.problems()).isNotEmpty();
        assertThat(warnings).singleElement().asString().contains("line 3", "a running venue takes no operator's row");
    }

    @Test
    void oneAtATimeIgnoresThePaceAndKeepsOneRowOutstanding() {
        var outstanding = new ArrayList<Long>();

        LoadReport report = new LoadRun(settings.oneAtATime(true), profile(1, 3000))
                .run(progress -> outstanding.add(progress.outstanding()));

        assertThat(report.acked()).isEqualTo(3000);
        assertThat(outstanding).allMatch(count -> count <= 1);
    }

    @Test
    void aStoppedRunSettlesWhatItSent() {
        var run = new LoadRun(settings, profile(1000, 40));

        LoadReport report = run.run(progress -> {
            if (progress.offered() > 0) {
                run.stop();
            }
        });

        assertThat(report.health().ending()).isEqualTo(LoadReport.Ending.STOPPED);
        assertThat(report.acked()).isPositive().isEqualTo(report.offered());
        assertThat(report.problems()).isEmpty();
    }

    @Test
    void aStoppedRunDoesNotWaitOutATrickleOfAnswers() {
        var run = new LoadRun(
                settings.threads(1).sessionsPerSite(1).speed(20).patience(Duration.ofSeconds(2)), profile(10_000, 40));

        LoadReport report = run.run(progress -> {
            // Each turn of the gateway answers a few more rows, and its rejects bring retries.
            gatewayTurnNs = 400_000_000;
            if (progress.outstanding() > 100_000) {
                run.stop();
            }
        });

        assertThat(report.health().ending()).isEqualTo(LoadReport.Ending.STOPPED);
        assertThat(report.unresolved()).isPositive();
    }

    @Test
    void rowsAboutARejectedOrderCanBeLeftOut() {
        LoadReport report =
                new LoadRun(settings.retry(false).forgetRejected(true), profile(10_000, 2)).run(progress -> {});

        assertThat(report.problems()).isEmpty();
        assertThat(report.health().ending()).isEqualTo(LoadReport.Ending.FINISHED);
        assertThat(report.offered()).isBetween(19_000L, 19_999L).isEqualTo(report.acked() + report.rejected());
    }

    @Test
    void withoutRetriesARowInDoubtCanStillBeFollowedUp() {
        gatewayTurnNs = 20_000_000;
        boolean[] dropped = {false};

        LoadReport report = new LoadRun(settings.retry(false).followUp(true), profile(10_000, 1)).run(progress -> {
            if (progress.offered() > 0 && !dropped[0]) {
                dropped[0] = true;
                gatewayLoop.execute(gateway::dropOneSession);
            }
        });

        assertThat(report.problems()).isEmpty();
        assertThat(report.offered()).isEqualTo(10_000);
    }

    @Test
    void aRunEndsByItselfWhenTheVenueDies() {
        LoadReport report = new LoadRun(settings.patience(Duration.ofSeconds(2)), profile(1000, 40))
                .run(progress -> gatewayLoop.close());

        assertThat(report.health().ending()).isEqualTo(LoadReport.Ending.STALLED);
        assertThat(report.unresolved()).isPositive().isEqualTo(report.offered() - report.acked() - report.abandoned());
        assertThat(report.longestAckGapMs()).isGreaterThan(1000);
    }

    @Test
    void ordersThatCannotEnterInTimeAreAbandonedAndCountAsTwoSeconds() throws IOException {
        FlowSource flow = file("""
                time_us,account,instrument,action,client_id,side,price,quantity,site
                1000000,17,I0001,new,a-1,buy,100,5,north
                1000000,17,I0001,new,a-2,buy,100,5,north
                """);

        LoadReport report = new LoadRun(settings, flow).run(progress -> gatewayLoop.close());

        assertThat(report.health().ending()).isEqualTo(LoadReport.Ending.FINISHED);
        assertThat(report.elapsedNs()).isLessThan(3_000_000_000L);
        JsonNode json = new ObjectMapper().readTree(report.toJson());
        assertThat(json.get("rejected").asLong()).isEqualTo(2);
        assertThat(json.get("abandoned").asLong()).isEqualTo(2);
        assertThat(json.get("unresolved").asLong()).isZero();
        assertThat(json.at("/latency_ms/north/p50").asDouble()).isBetween(1998.0, 2002.0);
        assertThat(json.at("/reject_latency_ms/max").asDouble()).isBetween(0.0, 500.0);
    }

    @Test
    void aDeadVenueIsAClearError() {
        gatewayLoop.close();
        var run = new LoadRun(settings.patience(Duration.ofMillis(500)), profile(10, 1));

        assertThatThrownBy(() -> run.run(progress -> {}))
                .isInstanceOf(LoadException.class)
                .hasMessageContaining("no gateway answers");
    }

    @Test
    void runsOnOneClusterGetDifferentSessions(@TempDir Path folder) {
        Path file = folder.resolve("sessions");

        int first = SessionNumbers.claim(file, 6);

        assertThat(SessionNumbers.claim(file, 60_000)).isEqualTo(first + 6);
        assertThat(SessionNumbers.claim(file, 6000))
                .as("starts over at the end")
                .isEqualTo(first);
    }

    @Test
    void machinesSendOneFlowBetweenThemAndTheirReportsMerge(@TempDir Path folder) throws IOException {
        Profile profile =
                Profile.of(1, Phase.of(8_000, 0.5)).withScope(new FlowScope(FlowScope.DEFAULT.instruments(), 1, 2000));
        var unready = new AtomicInteger(2 * Site.COUNT);
        var start = new CompletableFuture<Instant>().orTimeout(1, TimeUnit.MINUTES);
        Supplier<Instant> onceAllAreReady = () -> {
            if (unready.decrementAndGet() == 0) {
                start.complete(Instant.now().plusSeconds(2));
            }
            return start.join();
        };
        var pool = Executors.newCachedThreadPool();
        var runs = new ArrayList<CompletableFuture<LoadReport>>();
        var files = new ArrayList<Path>();
        for (Site site : Site.values()) {
            for (Part part : List.of(new Part(site, 1, 2), new Part(site, 2, 2))) {
                var own =
                        new LoadSettings(settings.venue, Firm::name).threads(1).warmUp(false);
                var run = new LoadRun(
                        own.silence(Duration.ofSeconds(20)).part(part).startOnceReady(onceAllAreReady),
                        part.of(profile));
                Path file = folder.resolve("report-" + files.size());
                files.add(file);
                runs.add(CompletableFuture.supplyAsync(() -> runInto(file, run), pool));
            }
        }
        List<LoadReport> reports = runs.stream().map(CompletableFuture::join).toList();
        pool.shutdown();

        assertThat(Instant.now()).isAfter(start.join());
        var merge = new ReportMerge(files);
        assertThat(merge.problems()).isEmpty();
        JsonNode json = new ObjectMapper().readTree(merge.toJson());
        assertThat(json.get("acked").asLong()).isEqualTo(4_000);
        assertThat(json.get("timeline").findValues("offered").stream()
                        .mapToLong(JsonNode::asLong)
                        .sum())
                .isEqualTo(4_000);
        List<Latency> north = reports.subList(0, 2).stream()
                .map(report -> report.latency().get(Site.NORTH))
                .toList();
        assertThat(json.at("/latency_ms/north/count").asLong())
                .isEqualTo(north.get(0).count() + north.get(1).count());
        assertThat(json.at("/latency_ms/north/max").asDouble())
                .isEqualTo(Math.max(north.get(0).max(), north.get(1).max()));
        assertThat(merge.summary(0, 200).offered())
                .isPositive()
                .isEqualTo(4_000 - merge.summary(200, 9_000).offered());

        assertThat(new ReportMerge(files.subList(1, 6)).problems())
                .containsExactly("the report of part north 1/2 is missing");
        assertThatThrownBy(() -> new ReportMerge(List.of(files.get(0), files.get(0))))
                .hasMessageContaining("overlaps");
        Files.writeString(files.get(1), Files.readString(files.get(1)).replace("the flow", "another"));
        assertThatThrownBy(() -> new ReportMerge(files)).hasMessageContaining("another run");
        Files.writeString(files.get(1), "{");
        assertThatThrownBy(() -> new ReportMerge(files)).hasMessageContaining("cut short");
    }

    @Test
    void aMachineThatIsLateForTheStartSendsNothing() {
        var run = new LoadRun(settings.startAt(Instant.now()), profile(10, 1));

        assertThatThrownBy(() -> run.run(progress -> {})).hasMessageContaining("after the start time");
    }

    @Test
    void partsNeverShareASession() {
        int all = (SessionKey.FIRST_FOR_NAMES - 1024) / Site.COUNT / 4;
        int next = 1024;
        for (Site site : Site.values()) {
            for (int number = 1; number <= 4; number++, next += all) {
                assertThat(SessionNumbers.draw(new Part(site, number, 4), all)).isEqualTo(next);
            }
        }
        assertThatThrownBy(() -> SessionNumbers.draw(new Part(Site.WEST, 1, 4), all + 1))
                .isInstanceOf(LoadException.class);
    }

    private static LoadReport runInto(Path file, LoadRun run) {
        LoadReport report = run.run(progress -> {});
        try {
            Files.writeString(file, run.toJson(report, "the flow"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return report;
    }

    private static FlowSource profile(int rate, double seconds) {
        return Profile.of(1, Phase.of(rate, seconds))
                .withScope(new FlowScope(FlowScope.DEFAULT.instruments(), 1, 2000))
                .source();
    }

    private FlowSource file(String text) {
        var bytes = new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8));
        return new FlowFile("flow", bytes, FlowScope.DEFAULT, (line, cause) -> warnings.add("skipped line " + line));
    }
}
