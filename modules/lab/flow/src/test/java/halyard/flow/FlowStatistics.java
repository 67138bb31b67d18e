package halyard.flow;

import halyard.book.Books;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.orders.Site;
import halyard.orders.TimeInForce;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.agrona.collections.LongArrayList;

/** Runs a profile through the books, and counts. */
final class FlowStatistics {
    final long[] kinds = new long[ActionKind.values().length];
    final long[] timesInForce = new long[TimeInForce.values().length];
    final long[] sites = new long[Site.COUNT];
    final long[] outcomes = new long[Outcome.values().length];
    final int[][] instrumentsByHalf = new int[2][FlowScope.DEFAULT.instruments().size() + 1];
    final int[] accounts = new int[FlowScope.DEFAULT.lastAccount() + 1];
    final int[] rowsByMilli;
    final LongArrayList openOrdersBySecond = new LongArrayList();
    final LongArrayList cancelAgesMicros = new LongArrayList();
    final Books books = new Books(1);
    long rows;
    long trades;
    long uuids;
    long marketOrders;

    private final Site[] siteByAccount = new Site[accounts.length];
    private final Map<ClientId, Long> entryTimes = new HashMap<>();

    FlowStatistics(Profile profile) {
        rowsByMilli = new int[(int) Math.ceil(profile.seconds() * 1000)];
        FlowSource source = profile.source();
        var result = new Result();
        long lastMicros = 0;
        for (var row = new FlowRow(); source.next(row); lastMicros = row.timeMicros) {
            require(row.timeMicros >= lastMicros, "time goes back", row);
            require(row.action.problem() == null, "malformed", row);
            if (row.timeMicros / 1_000_000 > openOrdersBySecond.size()) {
                openOrdersBySecond.addLong(books.openOrderCount());
            }
            instrumentsByHalf[rows++ < profile.rows() / 2 ? 0 : 1][row.action.instrument]++;
            count(row);
            followOrder(row);
            books.apply(row.action, result, fill -> trades++);
            outcomes[result.outcome.ordinal()]++;
        }
    }

    double percent(long count) {
        return 100.0 * count / rows;
    }

    double percentCancelledWithin(long micros) {
        return 100.0 * cancelAgesMicros.stream().filter(age -> age < micros).count() / cancelAgesMicros.size();
    }

    private void count(FlowRow row) {
        Action action = row.action;
        Site site = Objects.requireNonNull(row.site);
        require(accounts[action.account]++ == 0 || siteByAccount[action.account] == site, "the account moved", row);
        siteByAccount[action.account] = site;
        sites[site.ordinal()]++;
        kinds[action.kind.ordinal()]++;
        rowsByMilli[(int) (row.timeMicros / 1000)]++;
        uuids += action.clientId.isCounter() ? 0 : 1;
        if (action.kind == ActionKind.NEW) {
            timesInForce[action.timeInForce.ordinal()]++;
            marketOrders += action.price == Action.MARKET_PRICE ? 1 : 0;
        }
    }

    private void followOrder(FlowRow row) {
        Action action = row.action;
        require(!action.hasRef() || entryTimes.containsKey(action.refId), "no such order", row);
        if (action.kind == ActionKind.NEW) {
            entryTimes.put(action.clientId.copy(), row.timeMicros);
        } else if (action.kind == ActionKind.CANCEL) {
            cancelAgesMicros.addLong(row.timeMicros - Objects.requireNonNull(entryTimes.remove(action.refId)));
        }
    }

    private static void require(boolean condition, String otherwise, FlowRow row) {
        if (!condition) {
            throw new AssertionError(otherwise + ": line " + row.line + ", " + row.action);
        }
    }
}
