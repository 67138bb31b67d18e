package halyard.flow;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import halyard.orders.ActionKind;
import halyard.orders.Site;
import halyard.orders.TimeInForce;
import halyard.venue.Instrument;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProfileTest {
    private static final FlowStatistics NORMAL =
            new FlowStatistics(Profile.named("normal", 7).withSeconds(30));

    private static double percent(ActionKind kind) {
        return NORMAL.percent(NORMAL.kinds[kind.ordinal()]);
    }

    private static int busiest(int[] counts) {
        return IntStream.range(0, counts.length).reduce(0, (best, next) -> counts[next] > counts[best] ? next : best);
    }

    private static List<String> rows(Profile profile, Function<FlowRow, String> view) {
        List<String> rows = new ArrayList<>();
        FlowSource source = profile.source();
        for (var row = new FlowRow(); source.next(row); ) {
            rows.add(view.apply(row));
        }
        return rows;
    }

    @Test
    void anEvenPaceSpacesTheRowsEqually() {
        for (String name : List.of("spike", "fill")) {
            Profile profile =
                    Profile.named(name, 3).withEvenPace(true).withRate(20_000).withSeconds(2);

            assertThat(rows(profile, row -> Long.toString(row.timeMicros)))
                    .isEqualTo(IntStream.range(0, 40_000)
                            .mapToObj(row -> Long.toString(50L * row))
                            .toList());
        }
    }

    @Test
    void thePartsOfAFlowHaveItsTimesAndItsHotInstrumentsAndShareNoId() {
        Profile profile = Profile.of(5, Phase.of(10_000, 2));
        FlowRow row = new FlowRow();
        List<Long> wholeTimes = new ArrayList<>();
        for (FlowSource whole = profile.source(); whole.next(row); ) {
            wholeTimes.add(row.timeMicros);
        }

        List<Long> times = new ArrayList<>();
        Set<String> ids = new HashSet<>();
        int hotRows = 0;
        for (FlowSource part : profile.parts(3)) {
            while (part.next(row)) {
                times.add(row.timeMicros);
                ids.add(row.action.clientId.toString());
                hotRows += profile.hotInstruments().contains(row.action.instrument) ? 1 : 0;
            }
        }

        assertThat(times.stream().sorted().toList()).isEqualTo(wholeTimes);
        assertThat(ids).hasSize(20_000);
        assertThat(hotRows).isBetween(6_400, 7_800);
    }

    @Test
    void theMixIsLikeRealFlow() {
        assertThat(NORMAL.percent(NORMAL.timesInForce[TimeInForce.GTC.ordinal()]))
                .isBetween(43.0, 46.0);
        assertThat(percent(ActionKind.CANCEL)).isBetween(41.5, 44.0);
        assertThat(percent(ActionKind.REPLACE)).isBetween(8.5, 9.5);
        assertThat(percent(ActionKind.REDUCE)).isBetween(0.3, 0.7);
        assertThat(List.of(TimeInForce.IOC, TimeInForce.FOK, TimeInForce.POST))
                .allMatch(timeInForce -> NORMAL.timesInForce[timeInForce.ordinal()] > 0);
        assertThat(NORMAL.marketOrders).isPositive();
        assertThat(NORMAL.percent(NORMAL.trades)).isBetween(4.3, 5.7);
    }

    @Test
    void everySecondIsExactAndHasMillisecondsOfTenTimesTheMean() {
        var surge =
                new FlowStatistics(Profile.named("surge", 3).withRate(20_000).withSeconds(9));
        assertThat(surge.rowsByMilli).hasSize(11_000);
        for (int second = 0; second < 11; second++) {
            int rate = second == 0 || second == 10 ? 2_000 : 20_000;
            int[] millis = Arrays.copyOfRange(surge.rowsByMilli, 1000 * second, 1000 * second + 1000);
            assertThat(Arrays.stream(millis).sum()).isEqualTo(rate);
            assertThat(millis[busiest(millis)]).isBetween(rate / 100 - 1, rate / 100 + 1);
        }
    }

    @Test
    void oneInstrumentIsHotAndChangesInTheMiddle() {
        for (int[] half : NORMAL.instrumentsByHalf) {
            assertThat(2 * NORMAL.percent(half[busiest(half)])).isBetween(32.0, 37.0);
            assertThat(Arrays.copyOfRange(half, 1, half.length)).doesNotContain(0);
        }
        assertThat(busiest(NORMAL.instrumentsByHalf[0])).isNotEqualTo(busiest(NORMAL.instrumentsByHalf[1]));
        var other = new FlowStatistics(Profile.named("spike", 8).withRows(10_000));
        assertThat(busiest(other.instrumentsByHalf[0])).isNotEqualTo(busiest(NORMAL.instrumentsByHalf[0]));
    }

    @Test
    void accountsAreSkewedOverTheWholeRangeAndAllSites() {
        int[] active = IntStream.range(0, NORMAL.accounts.length)
                .filter(account -> NORMAL.accounts[account] > 0)
                .toArray();
        assertThat(active).hasSizeGreaterThan(150_000);
        assertThat(active[0]).isLessThan(100);
        assertThat(active[active.length - 1]).isGreaterThan(1_799_900);
        long busiestHundredth =
                Arrays.stream(NORMAL.accounts).sorted().skip(1_782_000).sum();
        assertThat(NORMAL.percent(busiestHundredth)).isBetween(55.0, 70.0);
        assertThat(NORMAL.percent(NORMAL.sites[Site.WEST.ordinal()])).isBetween(8.5, 11.5);
        assertThat(NORMAL.percent(NORMAL.sites[Site.NORTH.ordinal()])).isBetween(42.0, 48.0);
        assertThat(NORMAL.percent(NORMAL.uuids)).isBetween(22.0, 28.0);
    }

    @Test
    void manyCancelsComeBeforeTheirOrdersAck() {
        assertThat(NORMAL.percentCancelledWithin(2_000)).isBetween(7.0, 12.0);
        assertThat(NORMAL.percentCancelledWithin(70_000)).isBetween(25.0, 36.0);
        assertThat(NORMAL.percentCancelledWithin(5_000_000)).isLessThan(97.0);
    }

    @Test
    void booksStopGrowing() {
        assertThat(NORMAL.books.openOrderCount())
                .isGreaterThan(10_000)
                .isLessThan(NORMAL.openOrdersBySecond.getLong(15) * 105 / 100);
    }

    @Test
    void aFillOnlyRestsAndHasOneDeepBook() {
        var fill = new FlowStatistics(Profile.fill(7, 100_001));
        assertThat(fill.books.openOrderCount()).isEqualTo(100_001);
        int[] half = fill.instrumentsByHalf[1];
        assertThat(2 * fill.percent(half[busiest(half)])).isBetween(24.0, 27.0);
    }

    @Test
    void aSeedGivesTheSameRowsAndIdsOfItsOwn() {
        Profile profile = Profile.named("normal", 1).withSeconds(0.5);
        Function<FlowRow, String> whole = row -> row.timeMicros + " " + row.action;
        assertThat(rows(profile, whole)).hasSize(20_000).isEqualTo(rows(profile, whole));
        Set<String> ids = new HashSet<>();
        for (Profile run : List.of(profile, Profile.named("normal", 2).withSeconds(0.5), Profile.fill(1, 20_000))) {
            ids.addAll(rows(run, row -> row.action.clientId.toString()));
        }
        assertThat(ids).hasSize(60_000);
    }

    @Test
    void uuidsAreWellFormed() {
        assertThat(rows(Profile.fill(1, 100).withUuidShare(1), row -> row.action.clientId.toString()))
                .allMatch(id -> UUID.fromString(id).version() == 4
                        && UUID.fromString(id).variant() == 2);
    }

    @Test
    void keepsToATinyVenueAndAnyPhases() {
        var scope = new FlowScope(List.of(new Instrument(9, "X")), 5, 6);
        Profile profile = Profile.of(1, new Phase(1, 3), new Phase(7, 0), new Phase(5_000_000, 999))
                .withScope(scope);
        assertThat(rows(profile, row -> row.action.instrument + "/" + row.action.account))
                .hasSize(1002)
                .containsOnly("9/5", "9/6");
    }

    @Test
    void makesNoGarbage() {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        FlowSource source = Profile.named("spike", 1).source();
        var row = new FlowRow();
        long before = threads.getCurrentThreadAllocatedBytes();
        while (row.line < 2_000_000) {
            source.next(row);
        }
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(100_000);
    }
}
