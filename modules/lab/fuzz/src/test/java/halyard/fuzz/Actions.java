package halyard.fuzz;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ByteWriter;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import halyard.orders.TradingState;
import java.util.List;

/** Well-formed actions to start the fuzzer from. */
final class Actions {
    private static final String UUID_TEXT = "123e4567-e89b-12d3-a456-426614174000";

    private Actions() {}

    /** Every kind, every time in force and every form of ID, with fills and the largest numbers. */
    static List<Action> varied() {
        return List.of(
                order(1, "sell-1", Side.SELL, TimeInForce.GTC, 10, 100),
                order(1, UUID_TEXT, Side.SELL, TimeInForce.POST, Action.MAX_QUANTITY, Action.MAX_PRICE),
                order(2, "text", Side.BUY, TimeInForce.IOC, 3, 100),
                order(2, "007", Side.BUY, TimeInForce.FOK, 2, Action.MARKET_PRICE),
                amend(ActionKind.REDUCE, "reduce", "sell-1", 1, 0),
                amend(ActionKind.REPLACE, "replace", "sell-1", 20, 99),
                amend(ActionKind.CANCEL, "cancel", UUID_TEXT, 0, 0),
                amend(ActionKind.CANCEL, "early", "late", 0, 0),
                order(1, "late", Side.BUY, TimeInForce.GTC, 1, 1));
    }

    static Action order(int account, String id, Side side, TimeInForce timeInForce, long quantity, long price) {
        var action = new Action();
        action.session = SessionKey.of(1, Trader.SESSION);
        action.account = account;
        action.instrument = 1;
        action.clientId.setText(id);
        action.side = side;
        action.timeInForce = timeInForce;
        action.quantity = quantity;
        action.price = price;
        return action;
    }

    static byte[] encode(List<Action> actions) {
        return Frames.encode(buffer -> {
            var out = new ByteWriter().wrap(buffer, 0);
            actions.forEach(action -> action.write(out));
            return out.offset();
        });
    }

    /** One of each kind. */
    static List<Setting> settings() {
        return List.of(
                new Setting.Listing(3, "C", "0.05", "10"),
                new Setting.Trading(2, TradingState.HALTED),
                new Setting.Limits(2, 100, 5, 500),
                new Setting.Block(2, true),
                new Setting.Rate(1, 1000),
                Setting.DayEnd.NONE.next(),
                new Setting.Guard(SessionKey.of(1, 9), 500));
    }

    private static Action amend(ActionKind kind, String id, String refId, long quantity, long price) {
        Action action = order(1, id, Side.BUY, TimeInForce.GTC, quantity, price);
        action.kind = kind;
        action.refId.setText(refId);
        return action;
    }
}
