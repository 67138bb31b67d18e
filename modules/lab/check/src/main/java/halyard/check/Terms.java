package halyard.check;

import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.Side;
import halyard.orders.TimeInForce;

/** What an attempt said that its ack doesn't repeat. */
record Terms(int session, Side side, TimeInForce timeInForce, long price, long quantity) {
    static Terms of(Action action) {
        return new Terms(action.session, action.side, action.timeInForce, action.price, action.quantity);
    }

    static Terms read(ByteReader in) {
        return new Terms(
                in.readVarInt(),
                Wire.SIDES[in.readVarInt()],
                Wire.TIMES_IN_FORCE[in.readVarInt()],
                in.readVarLong(),
                in.readVarLong());
    }

    void write(Coder out) {
        out.integer(session);
        out.constant(Wire.SIDES, side);
        out.constant(Wire.TIMES_IN_FORCE, timeInForce);
        out.number(price);
        out.number(quantity);
    }

    /** Puts together the action that an ack and these terms describe. */
    void restore(SeenAck ack, Action action) {
        action.kind = ack.kind;
        action.account = ack.account;
        action.instrument = ack.stamp.instrument;
        action.clientId.set(ack.clientId);
        action.refId.set(ack.refId);
        action.session = session;
        action.side = side;
        action.timeInForce = timeInForce;
        action.price = price;
        action.quantity = quantity;
    }
}
