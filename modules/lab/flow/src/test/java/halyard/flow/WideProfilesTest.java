package halyard.flow;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import halyard.book.Books;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.orders.Site;
import halyard.orders.TimeInForce;
import halyard.venue.Instrument;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class WideProfilesTest {
    private static final int RATE = 10_000;

    private static Profile small(ProfileName name, int seconds) {
        return name.profile(7).withRate(RATE).withSeconds(seconds);
    }

    private static double percent(FlowStatistics flow, ActionKind kind) {
        return flow.percent(flow.kinds[kind.ordinal()]);
    }

    private static long countUsed(int[] counts) {
        return Arrays.stream(counts).filter(count -> count > 0).count();
    }

    @ParameterizedTest
    @EnumSource
    void eachHasItsRowsWithIdsOfTheirOwnInAnyPartsAndAnyVenue(ProfileName name) {
        assertThat(ProfileName.ALL).contains(name.toString());
        var tiny = new FlowScope(List.of(new Instrument(9, "X")), 5, 5);
        for (Profile profile :
                List.of(small(name, 1), small(name, 1).withRows(2).withScope(tiny))) {
            var ids = new HashSet<String>();
            long rows = 0;
            var row = new FlowRow();
            for (FlowSource part : profile.parts(3)) {
                for (; part.next(row); rows++) {
                    assertThat(row.action.problem()).isNull();
                    int ofMassQuote = row.action.isQuote() ? row.action.instrument : 0;
                    assertThat(ids.add(row.action.clientId + " " + ofMassQuote)).isEqualTo(!row.resubmission);
                }
            }
            assertThat(rows).isEqualTo(profile.rows());
        }
    }

    @ParameterizedTest
    @EnumSource
    void noneMakesAByteOfGarbageARow(ProfileName name) {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        FlowSource source = small(name, 30).source();
        var row = new FlowRow();
        source.next(row);
        long before = threads.getCurrentThreadAllocatedBytes();
        while (source.next(row)) {}
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(row.line);
    }

    @Test
    void aCancelStormDoublesTheRateAndNineInTenCancelOpenOrders() {
        FlowSource source = small(ProfileName.CANCEL_STORM, 23).source();
        var books = new Books(1);
        var result = new Result();
        int rows = 0;
        int cancels = 0;
        int cancelled = 0;
        for (var row = new FlowRow(); source.next(row); ) {
            books.apply(row.action, result, fill -> {});
            if (row.timeMicros >= 10_000_000 && row.timeMicros < 13_000_000) {
                rows++;
                cancels += row.action.kind == ActionKind.CANCEL ? 1 : 0;
                cancelled += result.outcome == Outcome.CANCELLED ? 1 : 0;
            }
        }
        assertThat(rows).isEqualTo(3 * 2 * RATE);
        assertThat(100.0 * cancels / rows).isBetween(89.0, 91.0);
        assertThat(100.0 * cancelled / cancels).isGreaterThan(96);
        assertThat(books.openOrderCount()).isLessThan(RATE);
    }

    @Test
    void aResubmitStormRepeatsRecentAndOldRowsAtAnotherSite() {
        record First(String action, Site site, long timeMicros) {}
        FlowSource source = small(ProfileName.RESUBMIT_STORM, 23).source();
        var firsts = new HashMap<ClientId, First>();
        var ages = new ArrayList<Long>();
        for (var row = new FlowRow(); source.next(row); ) {
            if (row.resubmission) {
                First first = Objects.requireNonNull(firsts.get(row.action.clientId));
                assertThat(row.action).hasToString(first.action);
                assertThat(row.site).isNotEqualTo(first.site);
                assertThat(row.timeMicros).isBetween(10_000_000L, 12_999_999L);
                ages.add(row.timeMicros - first.timeMicros);
            } else {
                firsts.put(
                        row.action.clientId.copy(),
                        new First(row.action.toString(), row.siteOrDefault(), row.timeMicros));
            }
        }
        assertThat(ages.size() / (3 * 2.5 * RATE)).isBetween(0.59, 0.61);
        assertThat(ages.stream().filter(age -> age < 500_000).count()).isGreaterThan(ages.size() * 3L / 4);
        assertThat(ages.stream().filter(age -> age > 5_000_000).count()).isGreaterThan(ages.size() / 10);
    }

    @ParameterizedTest
    @EnumSource(names = {"CANCELS_AND_SWEEPS", "RESUBMITS_AND_SWEEPS"})
    void aStormAmongSweepsMeetsDeepBooksOldIdsAndAWholePile(ProfileName name) {
        Profile profile = name.profile(7).withRate(200_000).withSeconds(13);
        FlowSource source = profile.source();
        var books = new Books(1);
        var result = new Result();
        var sweeps = new ArrayList<Integer>();
        long deepest = 0;
        int ofEndedOrders = 0;
        for (var row = new FlowRow(); source.next(row); ) {
            if (!row.resubmission) {
                books.apply(row.action, result, fill -> {});
            }
            if (profile.storm().includes(row)) {
                deepest = Math.max(deepest, books.openOrderCount());
                boolean missed = row.action.kind == ActionKind.CANCEL && result.outcome != Outcome.CANCELLED;
                ofEndedOrders += row.resubmission || missed ? 1 : 0;
                if (row.action.quantity == Action.MAX_QUANTITY) {
                    sweeps.add(result.fillCount);
                }
            }
        }
        assertThat(sweeps).hasSize(2).anyMatch(fills -> fills >= 100_000);
        assertThat(deepest).isGreaterThan(300_000);
        assertThat(ofEndedOrders).isGreaterThan(100_000);
    }

    @Test
    void everyFiveSecondsOneOrderSweepsAHundredThousand() {
        FlowSource source =
                ProfileName.SWEEPS.profile(7).withRate(100_000).withSeconds(10).source();
        var books = new Books(1);
        var result = new Result();
        var sweeps = new ArrayList<Integer>();
        for (var row = new FlowRow(); source.next(row); ) {
            books.apply(row.action, result, fill -> {});
            if (row.action.quantity == Action.MAX_QUANTITY) {
                sweeps.add(result.fillCount);
            }
        }
        assertThat(sweeps).hasSize(2).allMatch(fills -> fills >= 100_000 && fills < 110_000);
    }

    @Test
    void oneInstrumentHasItAll() {
        var flow = new FlowStatistics(small(ProfileName.ONE_INSTRUMENT, 2));
        assertThat(flow.instrumentsByHalf[0]).contains(RATE).isEqualTo(flow.instrumentsByHalf[1]);
    }

    @Test
    void fewMarketMakersMostlyReplace() {
        var flow = new FlowStatistics(small(ProfileName.MARKET_MAKERS, 30));
        assertThat(percent(flow, ActionKind.REPLACE)).isBetween(88.0, 92.0);
        assertThat(countUsed(flow.accounts)).isEqualTo(200);
        assertThat(flow.percent(flow.trades)).isBetween(0.05, 0.5);
        assertThat(flow.uuids).isZero();
    }

    @Test
    void retailOrdersComeFromEverywhereAndMostlyTrade() {
        var flow = new FlowStatistics(small(ProfileName.RETAIL, 60));
        assertThat(flow.percent(flow.marketOrders)).isBetween(33.0, 38.0);
        assertThat(flow.percent(flow.trades)).isGreaterThan(45);
        assertThat(countUsed(flow.accounts)).isGreaterThan(flow.rows * 2 / 3);
        assertThat(flow.uuids).isEqualTo(flow.rows);
        assertThat(flow.books.openOrderCount()).isLessThan(2 * RATE);
    }

    @Test
    void institutionsReduceAndTakeManyOrdersAtOnceUnderLongIds() {
        Profile profile = ProfileName.INSTITUTIONS.profile(7).withRate(100_000).withSeconds(6);
        var flow = new FlowStatistics(profile);
        assertThat(percent(flow, ActionKind.REDUCE)).isBetween(25.0, 33.0);
        long takers = flow.timesInForce[TimeInForce.FOK.ordinal()] + flow.timesInForce[TimeInForce.IOC.ordinal()];
        assertThat(flow.trades).isGreaterThan(2 * takers);
        assertThat(Arrays.stream(flow.instrumentsByHalf[0]).max().orElseThrow()).isLessThan(500);
        var row = new FlowRow();
        profile.source().next(row);
        assertThat(row.action.clientId.toString()).matches("[a-z]{36}");
    }
}
