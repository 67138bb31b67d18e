package halyard.inspect;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Actions for the tests. All are of one session, so they are sequenced in the order given. */
final class Flow {
    private Flow() {}

    static Action order(int account, String id, Side side, long quantity, long price) {
        var action = new Action();
        action.session = SessionKey.of(1, 9);
        action.account = account;
        action.instrument = TradingShard.GOLD.id();
        action.clientId.setText(id);
        action.side = side;
        action.quantity = quantity;
        action.price = price;
        return action;
    }

    static Action amend(ActionKind kind, int account, String id, String ref, long quantity, long price) {
        Action action = order(account, id, Side.BUY, quantity, price);
        action.kind = kind;
        action.refId.setText(ref);
        return action;
    }

    /** Every kind of action on two instruments. A cancel, which may overtake, comes first among each ten. */
    static List<Action> random(long seed, int count) {
        var random = new SplittableRandom(seed);
        List<Action> actions = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
            long price = (side == Side.BUY ? 95 : 100) + random.nextLong(10);
            Action action = order(1 + random.nextInt(8), "a-" + i, side, 1 + random.nextInt(30), price);
            action.instrument = 1 + random.nextInt(2);
            if (i >= 20 && (i % 10 == 0 || random.nextInt(3) == 0)) {
                Action earlier = actions.get(i - 1 - random.nextInt(20));
                action.kind =
                        i % 10 == 0 ? ActionKind.CANCEL : random.nextBoolean() ? ActionKind.REDUCE : ActionKind.REPLACE;
                action.account = earlier.account;
                action.instrument = earlier.instrument;
                action.refId.set(earlier.clientId);
            } else if (random.nextInt(4) == 0) {
                action.timeInForce = TimeInForce.values()[random.nextInt(4)];
            }
            actions.add(action);
        }
        return actions;
    }
}
