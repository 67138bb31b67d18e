package halyard.book;

import halyard.orders.MarketControl;
import halyard.orders.Notice;
import halyard.orders.Rules;
import halyard.orders.Setting;
import halyard.orders.TradingPhase;
import halyard.orders.TradingState;

/** Begins calls, keeps their time, and announces each change of an instrument's phase. */
final class Phases {
    private final Markets markets;
    private final Rules rules;
    private final Steps steps;

    Phases(Markets markets, Rules rules, Steps steps) {
        this.markets = markets;
        this.rules = rules;
        this.steps = steps;
    }

    /** It takes over any other call, so that a close can't be lost to an interruption. A repeat does nothing. */
    void start(Market market, long book, MarketControl.StartCall call) {
        if (market.isDelisted) {
            steps.decline(market.instrument, Notice.Reason.DELISTED);
        } else if (!call.equals(market.request)) {
            market.request = call;
            startTime(market, call.minimumMicros());
            enter(market, book, TradingPhase.CALL);
        }
    }

    void interrupt(Market market, long book) {
        startTime(market, market.interruptionMicros);
        enter(market, book, TradingPhase.VOLATILITY);
    }

    /** The call can't end until the primary has drawn its extra time. */
    void startTime(Market market, long minimumMicros) {
        market.draw++;
        market.isDrawn = false;
        market.minimumMicros = minimumMicros;
        market.endMicros = markets.nowMicros() + minimumMicros;
    }

    static void onDraw(Market market, MarketControl.DrawEnd drawn) {
        if (!market.isDrawn && drawn.draw() == market.draw) {
            market.isDrawn = true;
            market.endMicros += drawn.extraMicros();
        }
    }

    boolean isEndDue(Market market, long nowMicros) {
        boolean runs = market.isInCall() && market.shownPhase() != TradingPhase.HELD;
        return runs
                && market.isDrawn
                && nowMicros >= market.endMicros
                && rules.stateOf(market.instrument) == TradingState.OPEN;
    }

    void enter(Market market, long book, TradingPhase phase) {
        markets.setWatched(market.instrument, true);
        market.phase = phase;
        market.isHeldByBand = false;
        announce(market, book);
    }

    void holdForBand(Market market, long book) {
        market.isHeldByBand = true;
        announce(market, book);
    }

    /** The engine itself makes an instrument's state stricter, and records that as the operator's command would have. */
    void restrict(Market market, TradingState state, boolean forVenue) {
        int subject = forVenue ? Setting.AskedState.VENUE : market.instrument;
        TradingState asked = rules.askedStateOf(subject);
        if (asked == null || state.isStricterThan(asked)) {
            rules.apply(new Setting.AskedState(subject, state));
        }
        rules.apply(new Setting.Trading(market.instrument, state));
    }

    private void announce(Market market, long book) {
        market.indicatedSequence = Market.UNPUBLISHED;
        steps.listener.onNotice(new Notice.PhaseChange(
                market.instrument,
                Book.sequence(book),
                market.shownPhase(),
                market.callKind(),
                rules.stateOf(market.instrument)));
    }
}
