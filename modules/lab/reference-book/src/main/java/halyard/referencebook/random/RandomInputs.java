package halyard.referencebook.random;

import halyard.orders.Setting;
import halyard.orders.TradingPhase;
import halyard.orders.TradingState;
import halyard.referencebook.Input;
import halyard.referencebook.Market;
import halyard.referencebook.ReferenceBooks;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A shard's journal from a seed: traders, operators, and a primary that is often late with its ticks, draws and sweeps.
 * It looks at the reference books to choose, so give them each entry before asking for the next.
 */
public final class RandomInputs {
    public static final int INSTRUMENTS = 3;
    public static final int ACCOUNTS = 6;

    /** A stamp may be behind the one before, as after a takeover. */
    public record Entry(long timeMicros, Input input) {}

    private final ReferenceBooks books;
    private final Draws draw;
    private final RandomTraders traders;
    private final RandomOperator operator;
    private final Queue<Input> followUps = new ArrayDeque<>();
    private long nowMicros;

    public RandomInputs(long seed, Set<Feature> features, ReferenceBooks books) {
        this.books = books;
        draw = new Draws(seed, features);
        traders = new RandomTraders(draw);
        operator = new RandomOperator(draw);
    }

    public Entry next() {
        nowMicros += draw.micros(1);
        int instrument = 1 + draw.below(INSTRUMENTS);
        Market market = books.market(instrument);
        Input input = draw.oneIn(2) ? fromPrimary(instrument, market) : null;
        if (input == null) {
            input = fromOperator(instrument, market);
        }
        if (input == null) {
            input = traders.next(instrument, market, nowMicros);
        }
        return new Entry(draw.oneIn(50) ? Math.max(0, nowMicros - draw.micros(10)) : nowMicros, input);
    }

    private @Nullable Input fromPrimary(int instrument, Market market) {
        List<Input.Cancel> owed = market.owedCancels();
        if (!owed.isEmpty()) {
            return draw.oneOf(owed);
        }
        OptionalLong awaited = market.awaitedDraw();
        if (awaited.isPresent()) {
            return new Input.DrawEnd(instrument, awaited.getAsLong() - (draw.oneIn(10) ? 1 : 0), draw.micros(5));
        }
        return market.isTickDue() ? new Input.Tick(instrument) : null;
    }

    private @Nullable Input fromOperator(int instrument, Market market) {
        if (market.state() != TradingState.OPEN && draw.oneIn(4)) {
            return new Input.Configure(new Setting.Trading(instrument, TradingState.OPEN));
        }
        if (market.phase() != TradingPhase.CONTINUOUS && draw.oneIn(market.phase() == TradingPhase.HELD ? 5 : 25)) {
            return new Input.ForceUncross(instrument);
        }
        if (!followUps.isEmpty() && draw.oneIn(20)) {
            return followUps.remove();
        }
        Feature feature = draw.oneOf(Feature.values());
        Input input = draw.oneIn(6, feature) ? operator.next(feature, instrument, market) : null;
        boolean isRepeated = input instanceof Input.Bust || input instanceof Input.StartCall;
        Input followUp = input == null || isRepeated ? input : RandomOperator.lifting(input);
        if (followUp != null) {
            followUps.add(followUp);
        }
        return input;
    }
}
