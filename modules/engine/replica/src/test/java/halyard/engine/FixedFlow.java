package halyard.engine;

import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import java.util.UUID;

/** Actions of every kind, with every form of ID. The stored folders were made from them, so they must not change. */
final class FixedFlow {
    private static final int ROUND = 10;

    private FixedFlow() {}

    /** The action with a number, from 1. Those of one round share an instrument. */
    static Action action(int number) {
        int step = number % ROUND;
        boolean amends = step >= 7;
        int subject = amends ? number - 6 : number;
        Side side = subject % 3 == 0 ? Side.BUY : Side.SELL;
        int account = 1 + subject % 2 * 2 + side.ordinal();
        Action action = TestShard.order(account, id(number), side, 1 + number * 7 % 11, 95 + number * 5 % 13);
        action.instrument = 1 + number / ROUND % 3;
        if (amends) {
            action.kind = ActionKind.values()[step - 6];
            action.refId.setText(id(subject));
        } else if (step >= 4) {
            action.timeInForce = TimeInForce.values()[step - 3];
        }
        return action;
    }

    private static String id(int number) {
        return switch (number % 7) {
            case 0 -> new UUID(number, -number).toString();
            case 1 -> number + "-text";
            default -> "order-" + number;
        };
    }
}
