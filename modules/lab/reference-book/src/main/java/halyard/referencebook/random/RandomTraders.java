package halyard.referencebook.random;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.CallKind;
import halyard.orders.ClientId;
import halyard.orders.OrderTerms;
import halyard.orders.SelfTradeMode;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import halyard.orders.TradingPhase;
import halyard.referencebook.Input;
import halyard.referencebook.Market;
import halyard.referencebook.RestingOrder;
import java.util.List;

/** Well-formed actions and quotes, each with a new ID. */
final class RandomTraders {
    private static final List<ActionKind> AMENDMENTS =
            List.of(ActionKind.CANCEL, ActionKind.REDUCE, ActionKind.REPLACE, ActionKind.REPLACE);

    private final Draws draw;
    private long ids;

    RandomTraders(Draws draw) {
        this.draw = draw;
    }

    Input next(int instrument, Market market, long nowMicros) {
        List<RestingOrder> open = market.openOrders();
        if (draw.oneIn(6, Feature.QUOTES)) {
            return quote(instrument, open);
        }
        var action = new Action();
        var terms = new OrderTerms();
        action.instrument = instrument;
        action.clientId.set(nextId());
        action.account = draw.account();
        action.price = draw.price();
        action.quantity = draw.quantity();
        if (!open.isEmpty() && draw.oneIn(4)) {
            amend(draw.oneOf(open), action, terms);
        } else {
            place(market.phase() != TradingPhase.CONTINUOUS, nowMicros, action, terms);
        }
        action.session = Draws.sessionOf(action.account);
        return new Input.Order(action, terms);
    }

    private void place(boolean inCall, long nowMicros, Action action, OrderTerms terms) {
        action.side = draw.oneOf(Side.values());
        action.reservation = draw.oneIn(100);
        action.timeInForce = draw.oneIn(4) ? TimeInForce.DAY : TimeInForce.GTC;
        boolean mayBeMarket = true;
        if (draw.oneIn(5, Feature.STOPS)) {
            terms.stopPrice = draw.price();
        } else if (draw.oneIn(4, Feature.ICEBERGS)) {
            terms.peak = Math.max(1, draw.quantity() / 4);
            mayBeMarket = false;
        } else if (draw.oneIn(inCall ? 4 : 50, Feature.AUCTIONS)) {
            action.timeInForce = TimeInForce.GTC;
            terms.auctionOnly = true;
            terms.auctionKind = draw.oneIn(3) ? draw.oneOf(CallKind.values()) : null;
        } else {
            action.timeInForce = draw.oneOf(TimeInForce.values());
            mayBeMarket = !action.timeInForce.isPostOnly();
        }
        if (mayBeMarket && draw.oneIn(4)) {
            action.price = Action.MARKET_PRICE;
        }
        if (action.timeInForce == TimeInForce.GTC && !terms.auctionOnly && draw.oneIn(4, Feature.EXPIRY)) {
            terms.expiresMicros = nowMicros + draw.micros(30);
        }
        if (draw.oneIn(2, Feature.SELF_TRADE_MODES)) {
            terms.selfTrade = draw.oneOf(SelfTradeMode.values());
        }
    }

    private void amend(RestingOrder order, Action action, OrderTerms terms) {
        action.kind = draw.oneOf(AMENDMENTS);
        action.account = order.owner().account();
        boolean namesNothing = draw.oneIn(20);
        action.refId.set(namesNothing ? nextId() : order.owner().name());
        action.reservation = namesNothing && action.kind == ActionKind.CANCEL;
        if (action.kind == ActionKind.REPLACE && draw.oneIn(order.isParked() ? 2 : 20, Feature.STOPS)) {
            terms.stopPrice = draw.price();
        }
        if (draw.oneIn(2) && (!order.isMarket() || terms.stopPrice != OrderTerms.NO_STOP)) {
            action.price = order.price();
        }
    }

    private Input quote(int instrument, List<RestingOrder> open) {
        int account = draw.account();
        long one = draw.price();
        long other = draw.price();
        long bid = perhapsAsBefore(open, account, Side.BUY, Math.min(one, other));
        long offer = perhapsAsBefore(open, account, Side.SELL, Math.max(one, other));
        long bidSize = draw.oneIn(8) ? 0 : draw.quantity();
        long offerSize = draw.oneIn(8) || bid >= offer ? 0 : draw.quantity();
        int session = Draws.sessionOf(account) + (draw.oneIn(4) ? 1 : 0);
        var owner = new RestingOrder.Owner(account, session, nextId());
        return new Input.Quote(instrument, owner, bidSize, bid, offerSize, offer, draw.oneIn(50), 0);
    }

    private long perhapsAsBefore(List<RestingOrder> open, int account, Side side, long otherwise) {
        for (RestingOrder order : open) {
            if (order.instructions().quote() && order.owner().account() == account && order.side() == side) {
                return draw.oneIn(2) ? order.price() : otherwise;
            }
        }
        return otherwise;
    }

    private ClientId nextId() {
        return ClientId.of("r" + ++ids);
    }
}
