package halyard.labcommands;

import halyard.book.memory.BookMemory;
import halyard.engine.matcher.BatchMatcher;
import halyard.engine.matcher.MatchedState;
import halyard.flow.FlowRow;
import halyard.flow.FlowSource;
import halyard.flow.Profile;
import halyard.journal.Batch;
import halyard.orders.Action;
import halyard.orders.ByteWriter;
import halyard.orders.CallKind;
import halyard.orders.Corridor;
import halyard.orders.FeatureLevel;
import halyard.orders.MarketControl;
import halyard.orders.OrderTerms;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import halyard.orders.TradingState;
import java.util.SplittableRandom;
import org.agrona.ExpandableArrayBuffer;

/** Times the largest things that the market's entries do, from batch to events, without the history. docs/scenarios.md has the command. */
public final class MarketBenchmark {
    private static final int BATCH_LENGTH = 8;
    private static final int BATCH_TIME = 16;
    private static final int INSTRUMENTS = 2400;

    private final MatchedState state = MatchedState.empty(1, BookMemory.UNBOUNDED);
    private final BatchMatcher matcher = new BatchMatcher((block, length, offset) -> {});
    private final ExpandableArrayBuffer batch = new ExpandableArrayBuffer();
    private final ByteWriter out = new ByteWriter().wrap(batch, Batch.HEADER_LENGTH);
    private final SplittableRandom random = new SplittableRandom(1);
    private final Action action = new Action();
    private final OrderTerms terms = new OrderTerms();
    private long ids;

    private MarketBenchmark() {
        state.raiseFeatureLevel(FeatureLevel.MARKETS);
    }

    /** The first run of each part is on cold code, as a real opening is. */
    public static void main(String[] parts) {
        for (String part : parts) {
            System.out.print(part + ":");
            for (int run = 0; run < 3; run++) {
                var benchmark = new MarketBenchmark();
                switch (part) {
                    case "uncross" -> benchmark.auctions(1, 500_000, 100);
                    case "open" -> benchmark.auctions(INSTRUMENTS, 2_000_000, 0);
                    case "open-crossed" -> benchmark.auctions(INSTRUMENTS, 2_000_000, 100);
                    case "cascade" -> benchmark.cascade();
                    case "expiry" -> benchmark.expiry();
                    case "spike" -> benchmark.spike(false);
                    case "spike-with-rules" -> benchmark.spike(true);
                    default -> throw new IllegalArgumentException("docs/scenarios.md names the parts");
                }
                benchmark.report();
            }
            System.out.println();
        }
    }

    private void auctions(int instruments, int orders, int overlap) {
        for (int instrument = 1; instrument <= instruments; instrument++) {
            new MarketControl.StartCall(instrument, CallKind.OPENING, 0, TradingState.OPEN, true).write(out);
        }
        for (int i = 0; i < orders; i++) {
            Side side = Side.values()[i % 2];
            order(
                    1 + random.nextInt(instruments),
                    side,
                    1000L + random.nextInt(100) + (side == Side.BUY ? overlap : 0),
                    1L + random.nextInt(100));
        }
        match(0);
        for (int instrument = 1; instrument <= instruments; instrument++) {
            new MarketControl.Uncross(instrument).write(out);
        }
    }

    /** Each stop's trade reaches the next. */
    private void cascade() {
        for (int price = 1; price <= 100_001; price++) {
            order(1, Side.SELL, price, 1);
            terms.stopPrice = price;
            order(1, Side.BUY, Action.MARKET_PRICE, 1);
        }
        match(0);
        order(1, Side.BUY, 1, 1);
    }

    private void expiry() {
        for (int i = 0; i < 150_000; i++) {
            terms.expiresMicros = 1L + random.nextInt(1000);
            order(1, Side.BUY, 1L + random.nextInt(100), 1);
        }
        match(0);
        new MarketControl.Tick(1).write(out);
    }

    /** With the rules, it has corridors, a risk limit on every account, and a stop or a peak on a tenth of the orders that could rest. */
    private void spike(boolean withRules) {
        for (int instrument = 1; withRules && instrument <= INSTRUMENTS; instrument++) {
            new MarketControl.SetCorridor(instrument, Corridor.DYNAMIC, 5000).write(out);
        }
        var limit = new MarketControl.RiskLimit(Action.MAX_QUANTITY, Action.MAX_QUANTITY);
        new MarketControl.LimitRisk(
                        MarketControl.Authority.FIRM,
                        1,
                        MarketControl.EVERY,
                        MarketControl.EVERY,
                        withRules ? limit : null)
                .write(out);
        match(0);
        try (FlowSource flow = Profile.named("spike", 1).withRows(4_000_000).source()) {
            for (var row = new FlowRow(); flow.next(row); ) {
                action.set(row.action);
                action.session = SessionKey.of(1, 1);
                int choice = withRules && !action.hasRef() && action.timeInForce == TimeInForce.GTC
                        ? random.nextInt(20)
                        : -1;
                terms.peak = choice == 0 ? 1 + action.quantity / 5 : OrderTerms.NO_PEAK;
                terms.stopPrice = choice == 1
                        ? Math.max(1, action.price + (action.side == Side.BUY ? 20 : -20))
                        : OrderTerms.NO_STOP;
                action.setTerms(terms);
                if (!row.resubmission) {
                    action.write(out);
                }
            }
        }
    }

    private void order(int instrument, Side side, long price, long quantity) {
        action.session = SessionKey.of(1, 1 + random.nextInt(100));
        action.account = 1 + 2 * random.nextInt(900_000) + side.ordinal();
        action.instrument = instrument;
        action.clientId.setText("order-" + ++ids);
        action.side = side;
        action.price = price;
        action.quantity = quantity;
        action.setTerms(terms);
        action.write(out);
        terms.clear();
    }

    private void match(long timeMicros) {
        batch.putInt(BATCH_LENGTH, out.offset());
        batch.putLong(BATCH_TIME, timeMicros);
        matcher.match(state, batch, 0);
        out.wrap(batch, Batch.HEADER_LENGTH);
    }

    private void report() {
        long orders = state.books.openOrderCount();
        long bytes = state.historyOffset;
        long startNs = System.nanoTime();
        match(1000);
        System.out.printf(
                " %d ms (%+d orders, %d MB);",
                (System.nanoTime() - startNs) / 1_000_000,
                state.books.openOrderCount() - orders,
                (state.historyOffset - bytes) >> 20);
    }
}
