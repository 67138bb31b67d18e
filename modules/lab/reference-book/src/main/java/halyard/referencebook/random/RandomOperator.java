package halyard.referencebook.random;

import halyard.orders.Action;
import halyard.orders.CallKind;
import halyard.orders.Corridor;
import halyard.orders.KeptPrice;
import halyard.orders.Setting;
import halyard.orders.TradingState;
import halyard.referencebook.Cause;
import halyard.referencebook.Input;
import halyard.referencebook.Market;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What operators and firms set and do. */
final class RandomOperator {
    private static final List<TradingState> NOT_OPEN = List.of(TradingState.CANCEL_ONLY, TradingState.HALTED);
    /** Only the last instrument is delisted, and only once it has traded for a while. */
    private static final int STEPS_BEFORE_DELISTING = 400;

    private final Draws draw;

    RandomOperator(Draws draw) {
        this.draw = draw;
    }

    /** Null if the feature needs no operator. */
    @Nullable
    Input next(Feature feature, int instrument, Market market) {
        return switch (feature) {
            case CONTROLS -> control(instrument);
            case AUCTIONS -> auction(instrument);
            case CORRIDORS -> corridor(instrument, market.lastPrice());
            case RISK_LIMITS -> riskLimit(instrument);
            case DESK -> desk(instrument, market.sequence());
            case QUOTES -> protection(instrument);
            case STOPS, EXPIRY, ICEBERGS, SELF_TRADE_MODES -> null;
        };
    }

    /** What lifts a block or a band, or null for any other input. */
    static @Nullable Input lifting(Input input) {
        if (input instanceof Input.BlockAccount block) {
            return new Input.BlockAccount(block.by(), block.account(), false);
        }
        Setting setting = input instanceof Input.Configure configure ? configure.setting() : null;
        if (setting instanceof Setting.Block block) {
            return new Input.Configure(new Setting.Block(block.firm(), false));
        }
        return setting instanceof Setting.Limits limits
                ? new Input.Configure(Setting.Limits.widest(limits.instrument()))
                : null;
    }

    private Input control(int instrument) {
        long one = draw.price();
        long other = draw.price();
        long maxQuantity = draw.oneIn(4) ? draw.quantity() : Action.MAX_QUANTITY;
        return switch (draw.below(6)) {
            case 0 -> new Input.EndOfDay();
            case 1 -> new Input.Configure(new Setting.Block(Draws.firmOf(draw.account()), draw.oneIn(3)));
            case 2, 3 -> new Input.Configure(new Setting.Trading(instrument, draw.oneOf(NOT_OPEN)));
            default ->
                new Input.Configure(
                        new Setting.Limits(instrument, maxQuantity, Math.min(one, other), Math.max(one, other)));
        };
    }

    private Input auction(int instrument) {
        if (draw.oneIn(2)) {
            return new Input.ForceUncross(instrument, instrument == 1);
        }
        CallKind kind = draw.oneOf(CallKind.values());
        TradingState after = kind == CallKind.CLOSING ? draw.oneOf(NOT_OPEN) : TradingState.OPEN;
        return new Input.StartCall(instrument, kind, draw.micros(40), after);
    }

    private Input corridor(int instrument, long lastPrice) {
        return switch (draw.below(7)) {
            case 0 -> new Input.SetLastPrice(instrument, draw.price());
            case 1 -> new Input.SetStaticReference(instrument, draw.price());
            case 2 -> new Input.SetInterruption(instrument, draw.micros(15));
            case 3 ->
                new Input.CorrectPrice(
                        instrument, draw.oneOf(KeptPrice.values()), lastPrice, draw.oneIn(4) ? 0 : draw.price());
            default -> new Input.SetCorridor(instrument, draw.oneOf(Corridor.values()), 200L * draw.below(8));
        };
    }

    private Input riskLimit(int instrument) {
        Input.Authority by = draw.oneOf(Input.Authority.values());
        int account = draw.account();
        if (draw.oneIn(4)) {
            return new Input.BlockAccount(by, account, true);
        }
        return new Input.LimitRisk(
                by,
                Draws.firmOf(account),
                draw.oneIn(3) ? Input.EVERY : account,
                draw.oneIn(3) ? Input.EVERY : instrument,
                draw.oneIn(3) ? null : new Input.RiskLimit(8 * draw.quantity(), 8 * draw.quantity()));
    }

    private Input desk(int instrument, long sequence) {
        if (instrument == RandomInputs.INSTRUMENTS && sequence > STEPS_BEFORE_DELISTING && draw.oneIn(6)) {
            return new Input.Delist(instrument);
        }
        long recent = sequence - draw.below(12);
        return draw.oneIn(3)
                ? new Input.Cancel(instrument, recent, Cause.OPERATOR)
                : new Input.Bust(instrument, recent, draw.oneIn(4) ? 1 : 0);
    }

    private Input protection(int instrument) {
        int account = draw.account();
        return switch (draw.below(6)) {
            case 0 -> new Input.PullQuotes(account);
            case 1 -> new Input.Unfreeze(instrument, account);
            default ->
                new Input.Protect(
                        instrument, account, draw.micros(60), 2 * draw.quantity(), draw.quantity(), draw.micros(20));
        };
    }
}
