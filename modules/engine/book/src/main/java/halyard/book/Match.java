package halyard.book;

import halyard.book.markets.Market;
import halyard.book.markets.TermsTable;
import halyard.book.records.Ladder;
import halyard.book.records.Order;
import halyard.book.records.OrderTable;
import halyard.book.records.Peaks;
import halyard.book.resting.OrdersAhead;
import halyard.book.resting.RestingOrders;
import halyard.book.resting.SweepPrefetcher;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Cut;
import halyard.orders.FeatureLevel;
import halyard.orders.OpenOrder;
import halyard.orders.Outcome;
import halyard.orders.Result;
import halyard.orders.SelfTradeMode;
import halyard.orders.TimeInForce;
import org.jspecify.annotations.Nullable;

/** One incoming order's way through the other side of its book. Its fields tell of the latest. */
final class Match {
    private final RestingOrders resting;
    private final OrderTable orders;
    private final TermsTable terms;
    private final Steps steps;
    private final Fills fills;
    private final SweepPrefetcher sweeps;
    private final Cut cut = new Cut();

    final Foresight foresight;

    /** What the order has left, and how much of that it would hide. */
    long open;

    long reserve;

    long firstPrice;
    long lastPrice;

    /** Its next trade would have been outside a corridor. Whoever begins the call clears this. */
    boolean interrupts;

    private int meetingsOfEntry;
    private long openAfterLastFill;

    Match(RestingOrders resting, Steps steps, Fills fills) {
        this.resting = resting;
        this.steps = steps;
        this.fills = fills;
        orders = resting.table();
        terms = resting.terms();
        sweeps = new SweepPrefetcher(resting);
        foresight = new Foresight(steps);
    }

    void beginEntry() {
        meetingsOfEntry = 0;
    }

    int maxMeetings() {
        return resting.rules().featureLevel() >= FeatureLevel.BOUNDED_MATCHES ? Result.MAX_MEETINGS : Integer.MAX_VALUE;
    }

    /** Trades {@link #open} as far as it may. The result's details have the order's terms. Returns how it ended, or null if something is left. */
    @Nullable
    Outcome run(Market market, long book, long makers, long limit, Action action, Result result) {
        long lowest = market.isPlain() ? 0 : market.lowestInCorridors(book);
        long highest = market.isPlain() ? Long.MAX_VALUE : market.highestInCorridors(book);
        long filledBefore = result.filledQuantity;
        int meetings = 0;
        boolean metOwn = false;
        boolean isCutShort = false;
        while (open > 0 && Ladder.hasLevelThrough(makers, limit)) {
            // A fill-or-kill has been held to the bound beforehand.
            if (meetingsOfEntry++ >= maxMeetings()
                    && (action.kind != ActionKind.NEW || action.timeInForce != TimeInForce.FOK)) {
                isCutShort = true;
                break;
            }
            int maker = resting.first(makers);
            if (++meetings >= SweepPrefetcher.FIRST_MEETINGS) {
                if (meetings % SweepPrefetcher.FIRST_MEETINGS == 0 && sweeps.isSpent()) {
                    OrdersAhead ahead = lookAhead(makers, limit, action, result);
                    if (meetings == SweepPrefetcher.FIRST_MEETINGS
                            && (ahead.count() == 0 || (ahead.lastPrice() >= lowest && ahead.lastPrice() <= highest))) {
                        foresight.tellIfCertain(market, action, result, open, ahead);
                    }
                }
                sweeps.beforeMeeting(maker);
            }
            long at = orders.at(maker);
            long price = Ladder.price(makers, resting.levelOf(at));
            metOwn = Order.account(at) == action.account;
            if (metOwn) {
                preventSelfTrade(book, makers, maker, result);
            } else if (price < lowest || price > highest) {
                interrupts = true;
                break;
            } else {
                long quantity = Math.min(open, Order.openQuantity(at) - terms.reserve(at));
                firstPrice = result.fillCount == 0 ? price : firstPrice;
                lastPrice = price;
                reserve = Peaks.reserveAfterFill(open, reserve, result.details.terms.peak, quantity);
                open -= quantity;
                openAfterLastFill = open;
                fills.trade(market, book, makers, maker, price, quantity, result);
            }
        }
        if (meetings >= SweepPrefetcher.FIRST_MEETINGS) {
            sweeps.end();
        }
        if (result.fillCount > 0) {
            result.filledBefore = filledBefore;
            fills.count(
                    action.session,
                    action.account,
                    action.instrument,
                    result.side,
                    action.isQuote(),
                    result.filledQuantity - filledBefore);
            if (steps.describesOrders) {
                resting.setLastPrice(action.instrument, book, lastPrice);
            }
        }
        if (isCutShort) {
            return Outcome.CANCELLED_UNFILLED;
        }
        return open > 0 ? null : metOwn ? Outcome.CANCELLED_SELF_TRADE : Outcome.TRADED;
    }

    /** The meeting that is under way has been counted. */
    private OrdersAhead lookAhead(long makers, long limit, Action action, Result result) {
        int meetingsLeft = Math.max(1, maxMeetings() - meetingsOfEntry + 1);
        sweeps.ahead().list(makers, limit, open, action.account, result.details.terms.selfTrade, meetingsLeft);
        sweeps.begin();
        return sweeps.ahead();
    }

    /** For an order that ends unfilled. Otherwise only all its cuts, which may span blocks of the history, would tell its quantity. */
    void describeIfDecremented(Action action, Result result) {
        if (result.cutCount > 0
                && result.fillCount > 0
                && result.details.terms.selfTrade == SelfTradeMode.DECREMENT
                && resting.rules().featureLevel() >= FeatureLevel.DESCRIBED_BUSTS) {
            result.orderPrice = action.price;
            result.cancelledQuantity = openAfterLastFill;
        }
    }

    private void preventSelfTrade(long book, long makers, int own, Result result) {
        SelfTradeMode mode = result.details.terms.selfTrade;
        long ownOpen = Order.openQuantity(orders.at(own));
        long smaller = Math.min(open, ownOpen);
        if (mode != SelfTradeMode.CANCEL_INCOMING) {
            cut(book, makers, own, mode == SelfTradeMode.DECREMENT ? smaller : ownOpen, result);
        }
        long lost = switch (mode) {
            case CANCEL_RESTING -> 0;
            case CANCEL_INCOMING, CANCEL_BOTH -> open;
            case DECREMENT -> smaller;
        };
        open -= lost;
        reserve = Peaks.reserveAfterLoss(reserve, lost);
    }

    /** Takes a quantity from a resting order, in another order's step. */
    void cut(long book, long ladder, int order, long quantity, Result step) {
        long at = orders.at(order);
        OpenOrder after = cut.order;
        resting.read(order, after);
        after.openQuantity -= quantity;
        after.details.reserve = Peaks.reserveAfterLoss(after.details.reserve, quantity);
        if (after.openQuantity > 0) {
            resting.resize(ladder, order, at, after.openQuantity, after.filledQuantity, after.details.reserve);
        } else {
            after.details.priority = 0;
            resting.withdraw(ladder, order, at);
            resting.discard(book, order, at);
        }
        tellCut(quantity, step);
    }

    /** Reports as a cut what a resting order has just lost. */
    void tellLoss(int order, long quantity, Result step) {
        resting.read(order, cut.order);
        tellCut(quantity, step);
    }

    private void tellCut(long quantity, Result step) {
        cut.quantity = quantity;
        step.cutCount++;
        steps.listener.onCut(cut);
    }
}
