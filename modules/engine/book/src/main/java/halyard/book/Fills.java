package halyard.book;

import halyard.book.markets.Market;
import halyard.book.markets.Protections;
import halyard.book.markets.TermsTable;
import halyard.book.records.Book;
import halyard.book.records.Order;
import halyard.book.records.OrderTable;
import halyard.book.records.Peaks;
import halyard.book.records.Trails;
import halyard.book.resting.RestingOrders;
import halyard.book.risk.Exposures;
import halyard.orders.Fill;
import halyard.orders.OrderDetails;
import halyard.orders.Result;
import halyard.orders.Side;
import halyard.orders.TradedValue;

/** Carries out trades, for an incoming order and for an uncross alike. */
final class Fills {
    private final RestingOrders resting;
    private final OrderTable orders;
    private final TermsTable terms;
    private final Trails trails;
    private final Exposures exposures;
    private final Protections protections;
    private final Steps steps;
    private final Fill fill = new Fill();
    private final TradedValue makerValue = new TradedValue();

    Fills(RestingOrders resting, Steps steps, Protections protections) {
        this.resting = resting;
        this.steps = steps;
        this.protections = protections;
        orders = resting.table();
        terms = resting.terms();
        trails = resting.trails();
        exposures = resting.exposures();
    }

    /** Fills a maker, and adds that to the taker's result. Returns whether the maker is still open. */
    boolean trade(Market market, long book, long makers, int maker, long price, long quantity, Result taker) {
        long at = orders.at(maker);
        fill.price = price;
        fill.quantity = quantity;
        fill.makerOrderId = Order.orderId(at);
        fill.makerAccount = Order.account(at);
        fill.makerSession = Order.session(at);
        orders.readId(at, fill.makerId);
        fill.makerOpenQuantity = Order.openQuantity(at) - quantity;
        fill.makerFilledQuantity = Order.filledQuantity(at) + quantity;
        trails.read(at, fill.makerTrail);
        if (market.isInCall()) {
            resting.readDetails(at, fill.makerDetails);
        } else {
            resting.readDetailsIfAny(at, fill.makerDetails);
        }
        fillQueued(market, book, makers, maker, quantity, fill.makerDetails);
        if (fill.makerOpenQuantity > 0) {
            makerValue.set(fill.makerTrail.value);
            makerValue.add(price, quantity);
            trails.extend(at, fill.makerTrail.latestId, makerValue);
        }
        taker.filledQuantity += quantity;
        taker.value.add(price, quantity);
        taker.trail.exists = trails.areKept();
        taker.fillCount++;
        steps.listener.onFill(fill);
        return fill.makerOpenQuantity > 0;
    }

    /** An iceberg that begins a new peak goes to the back of its level. The details are brought up to date. */
    void fillQueued(Market market, long book, long ladder, int order, long quantity, OrderDetails details) {
        long at = orders.at(order);
        long open = Order.openQuantity(at) - quantity;
        long filled = Order.filledQuantity(at) + quantity;
        count(
                Order.session(at),
                Order.account(at),
                Order.instrument(at),
                Order.side(at),
                Order.has(at, Order.QUOTE),
                quantity);
        if (open == 0) {
            resting.withdraw(ladder, order, at);
            resting.discard(book, order, at);
            details.priority = 0;
            details.reserve = 0;
        } else if (open > details.reserve) {
            resting.resize(ladder, order, at, open, filled, details.reserve);
        } else {
            details.reserve = Peaks.reserveAfterFill(open + quantity, details.reserve, terms.peak(at), quantity);
            details.priority = market.takePriority(Book.sequence(book));
            resting.withdraw(ladder, order, at);
            resting.enqueue(
                    resting.place(ladder, at, details.price, details.priority, open, filled, details.reserve),
                    order,
                    at);
        }
    }

    /** Counts one side of a trade towards its account's risk use and protection. */
    void count(int session, int account, int instrument, Side side, boolean isQuote, long quantity) {
        exposures.addTrade(session, account, instrument, side, quantity);
        if (isQuote) {
            protections.onQuoteFill(instrument, account, side, quantity);
        }
    }
}
