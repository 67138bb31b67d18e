package halyard.book;

import halyard.orders.Action;
import halyard.orders.CallKind;
import halyard.orders.MarketControl;
import halyard.orders.Result;
import halyard.orders.TimeInForce;
import halyard.orders.TradingPhase;
import halyard.orders.TradingState;

/** One book, and the entries that start and read its timers. */
abstract class TimedBooks {

    static final StepListener IGNORE = fill -> {};
    static final long SECOND = 1_000_000;
    static final long HOUR = 3600 * SECOND;
    static final long NOW = 1000 * HOUR;

    final Books books = new Books(1);
    private int ids;

    final void step(long micros, long fromMicros) {
        books.setClock(fromMicros);
        books.apply(new MarketControl.ClockStep(micros), 3, IGNORE);
    }

    final void startCall(long micros) {
        books.apply(new MarketControl.StartCall(1, CallKind.OPENING, micros, TradingState.OPEN, true), 1, IGNORE);
        books.apply(new MarketControl.DrawEnd(1, 1, 0), 2, IGNORE);
    }

    final TradingPhase phaseAt(long micros) {
        books.setClock(micros);
        books.apply(new MarketControl.Tick(1), 3, IGNORE);
        return books.statusOf(1).phase();
    }

    final void protect(long freezeMicros) {
        books.apply(new MarketControl.Protect(1, 1, SECOND / 5, 5, 5, freezeMicros), 1, IGNORE);
    }

    final boolean isFrozenAt(long micros) {
        books.setClock(micros);
        return books.riskOf(1, 1, 1, 1).isFrozen();
    }

    final void fillAQuote(long quantity) {
        var quote = new Action();
        quote.account = 1;
        quote.instrument = 1;
        quote.clientId.setText("quote-" + ids++);
        quote.setQuote(90, 10, 100, 10);
        books.apply(quote, new Result(), IGNORE);
        new TestMarket(books).buy(2, "buy-" + ids++, 100, quantity, TimeInForce.IOC);
    }
}
