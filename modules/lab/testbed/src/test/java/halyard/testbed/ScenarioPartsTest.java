package halyard.testbed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.admin.ClusterException;
import halyard.admin.Wait;
import halyard.flow.FlowRow;
import halyard.flow.FlowSource;
import halyard.flow.Phase;
import halyard.flow.Profile;
import halyard.load.Latency;
import halyard.load.Window;
import halyard.orders.ActionKind;
import halyard.orders.Sharding;
import java.io.StringReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.xml.sax.InputSource;

class ScenarioPartsTest {
    private static final long MS = 1_000_000;

    private final Scorecard card = new Scorecard();

    @Test
    void aLossFailsTheScenarioAndASlowFigureDoesNot() {
        card.atMost("p99", 11, 10);
        card.requireNone("gaps", 0);
        card.requireAll("first outcomes", 200, 200);
        assertThat(card.failures()).isEmpty();

        card.requireNone("swept orders", 1);
        card.requireAll("acks that stood", 199, 200);
        assertThat(card.failures()).containsExactly("swept orders: 1", "acks that stood: only 199 of 200");
    }

    @Test
    void aFigureThatWasNotMeasuredMissesItsTarget() {
        card.atMost("median", Scorecard.median(new double[] {400, 100, 200, 300}), 250);
        card.atMost("worst", Scorecard.worst(new double[] {400, 100}), 250);
        card.atMost("none", Scorecard.median(new double[0]), 250);
        card.atLeast("tiny", 0.0042, 0.01);

        assertThat(card.lines().stream().skip(1).map(line -> line.replaceAll(" +", " ")))
                .containsExactly(
                        "median 250 <= 250 met",
                        "worst 400 <= 250 MISSED",
                        "none - <= 250 MISSED",
                        "tiny 0.0042 >= 0.010 MISSED");
    }

    @Test
    void workThatOverrunsItsLimitIsGivenUp() {
        assertThat(TimeLimit.within(Duration.ofMinutes(1), () -> 7)).isEqualTo(7);
        assertThatThrownBy(() ->
                        TimeLimit.within(Duration.ofMillis(50), () -> Wait.until(Duration.ofDays(1), () -> false)))
                .isInstanceOf(ClusterException.class)
                .hasMessageContaining("time limit");
    }

    @Test
    void aChainedFlowGoesOnWhereTheFirstEnds() {
        List<Long> times = new ArrayList<>();
        FlowRow row = new FlowRow();
        try (FlowSource chain = new FlowChain(
                Profile.fill(1, 500).withRate(500).source(),
                Profile.of(2, Phase.of(700, 1)).source())) {
            while (chain.next(row)) {
                times.add(row.timeMicros);
            }
        }

        assertThat(times).hasSize(1_200).isSorted();
        assertThat(times.get(1_199)).isBetween(1_500_000L, 2_500_000L);
    }

    @Test
    void aPlotIsWellFormedEvenWhereNothingWasAcked() throws Exception {
        Plot plot = new Plot();
        plot.mark(150 * MS, "kill north");
        plot.append(List.of(slice(0, 40), slice(1, 0), slice(2, 40)));
        plot.append(List.of(slice(0, 40)));

        String svg = plot.toSvg("title");

        var document =
                DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(new InputSource(new StringReader(svg)));
        assertThat(document.getDocumentElement().getTextContent())
                .contains("kill north", "p99", "acked", "rejected", "400");
        assertThat(svg).doesNotContain("NaN", "Infinity");
    }

    @Test
    void aLongLoadRecordsASampleOfEveryShardThatFitsItsBudget() {
        Profile profile = Profile.of(3, Phase.of(100_000, 2));
        assertThat(Traffic.of(profile, 200_000, 200_000, 4).recorded()).isNull();

        Set<Integer> recorded =
                Objects.requireNonNull(Traffic.of(profile, 200_000, 20_000, 4).recorded());
        int rows = 0;
        FlowRow row = new FlowRow();
        for (FlowSource flow = profile.source(); flow.next(row); ) {
            rows += recorded.contains(row.action.instrument) ? 1 : 0;
        }

        assertThat(rows).isBetween(5_000, 20_000);
        assertThat(recorded.stream().map(id -> Sharding.shardOf(id, 4))).contains(0, 1, 2, 3);
    }

    @Test
    void oneInstrumentCannotBeSampledSoAShortLoadOnItIsChecked() {
        Profile profile = Profile.named("one-instrument", 1).withRate(20_000).withSeconds(10);

        Profile standIn =
                Objects.requireNonNull(Traffic.of(profile, 200_000, 20_000, 4).standIn());

        int rows = 0;
        FlowRow row = new FlowRow();
        for (FlowSource flow = standIn.source(); flow.next(row); rows++) {
            assertThat(row.action.instrument).isEqualTo(profile.hotInstruments().get(0));
        }
        assertThat(rows).isEqualTo(20_000);
        assertThat(Traffic.of(profile, 200_000, 200_000, 4).standIn()).isNull();
    }

    @Test
    void aSteadyCycleIsAsBusyAsTheDiskAllows() {
        SteadyCycle roomy = SteadyCycle.fitting(30, 400_000, 2_400_000, 1e9);
        SteadyCycle tight = SteadyCycle.fitting(30, 400_000, 2_400_000, 4_640_000);

        assertThat(roomy.spike().seconds()).isEqualTo(13.5);
        assertThat(tight.phases()).map(Phase::seconds).containsExactly(13.0, 3.0, 1.0, 13.0);
        assertThatThrownBy(() -> SteadyCycle.fitting(30, 400_000, 2_400_000, 1_000_000))
                .hasMessageContaining("disk");
    }

    @Test
    void aPositionIsAsOldAsTheMomentAtWhichThePrimaryPassedIt() {
        PositionTrail trail = new PositionTrail();
        trail.add(0, 0);
        trail.add(100 * MS, 0);
        trail.add(200 * MS, 1_000);
        trail.add(300 * MS, 3_000);

        assertThat(trail.ageNs(3_000, 310 * MS)).isZero();
        assertThat(trail.ageNs(2_000, 310 * MS)).isEqualTo(60 * MS);
        assertThat(trail.ageNs(0, 310 * MS)).isEqualTo(210 * MS);
    }

    @Test
    void aFloodOfCancelsNamesOnlyIdsThatNoRowUses() {
        Set<String> ids = new HashSet<>();
        FlowRow row = new FlowRow();
        for (FlowSource flood =
                        new CancelsOfNothing(Profile.of(1, Phase.of(2_000, 1)).source());
                flood.next(row); ) {
            assertThat(row.action.kind).isEqualTo(ActionKind.CANCEL);
            ids.add(row.action.clientId.toString());
            ids.add(row.action.refId.toString());
        }

        assertThat(ids).hasSize(2_000);
    }

    @Test
    void noClaimAboutAnEmptyWindowIsMet() {
        Latency none = new Latency(0, 0, 0, 0, 0);
        var empty = new Window(MS, MS, 0, 0, 0, Map.of(), Map.of(), none, 0, 0, none, none, none, none, 0, 0);

        card.atMost("rejected", empty.rejectedPercent(), 0.1);
        card.atMost("median", Scorecard.median(new double[] {1, 2, Scorecard.p99(empty)}), 10);
        card.atLeast("rate", slice(0, 40).perSecond(40), empty.perSecond(empty.acksArrived()));
        card.judgeCancels("cancels", empty);

        assertThat(card.lines().stream().skip(1)).hasSize(5).allMatch(line -> line.endsWith("MISSED"));
    }

    private static Window slice(long index, long acked) {
        Latency latency = new Latency(acked, 3, 5, 7, 9);
        return new Window(
                index * 100 * MS,
                (index + 1) * 100 * MS,
                40,
                acked,
                40 - acked,
                Map.of(),
                Map.of(),
                latency,
                0,
                0,
                latency,
                latency,
                latency,
                latency,
                acked,
                0);
    }
}
