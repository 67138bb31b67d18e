package halyard.referencebook;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Outcome;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import halyard.orders.TradingState;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What an operator's settings refuse. Plain and slow, to be compared with. */
public final class ReferenceRules {
    private final Map<Integer, TradingState> states = new HashMap<>();
    private final Map<Integer, Setting.Limits> limits = new HashMap<>();
    private final Map<Integer, Boolean> blocks = new HashMap<>();

    public void set(Setting setting) {
        if (setting instanceof Setting.Trading trading) {
            states.put(trading.instrument(), trading.state());
        } else if (setting instanceof Setting.Limits set) {
            limits.put(set.instrument(), set);
        } else if (setting instanceof Setting.Block block) {
            blocks.put(block.firm(), block.blocked());
        }
    }

    TradingState stateOf(int instrument) {
        return states.getOrDefault(instrument, TradingState.OPEN);
    }

    boolean isBlocked(int firm) {
        return blocks.getOrDefault(firm, false);
    }

    public Band bandOf(int instrument) {
        Setting.Limits set = limits.get(instrument);
        return set != null && set.boundsTrades() ? new Band(set.minPrice(), set.maxPrice()) : Band.ANY;
    }

    /** The first of the refusals that apply, or null. */
    public @Nullable Outcome refusal(Action action) {
        TradingState state = stateOf(action.instrument);
        if (action.kind == ActionKind.CANCEL || action.kind == ActionKind.REDUCE) {
            return state == TradingState.HALTED && !action.isByVenue() ? Outcome.REFUSED_HALTED : null;
        }
        if (isBlocked(SessionKey.firm(action.session))) {
            return Outcome.REFUSED_BLOCKED;
        }
        if (state != TradingState.OPEN) {
            return state == TradingState.HALTED ? Outcome.REFUSED_HALTED : Outcome.REFUSED_CANCEL_ONLY;
        }
        Setting.Limits set = limits.getOrDefault(action.instrument, Setting.Limits.widest(action.instrument));
        if (action.quantity > set.maxQuantity()) {
            return Outcome.REFUSED_TOO_LARGE;
        }
        boolean outside = action.price < set.minPrice() || action.price > set.maxPrice();
        return outside && action.price != Action.MARKET_PRICE ? Outcome.REFUSED_PRICE_BAND : null;
    }
}
