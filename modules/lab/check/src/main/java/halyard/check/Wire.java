package halyard.check;

import halyard.clientprotocol.sbe.SubmitDecoder;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ByteReader;
import halyard.orders.ClientId;
import halyard.orders.MalformedDataException;
import halyard.orders.Outcome;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Reads the parts of a client protocol frame that are not plain numbers. A bad one throws. */
final class Wire {
    static final ActionKind[] KINDS = ActionKind.values();
    static final Side[] SIDES = Side.values();
    static final Outcome[] OUTCOMES = Outcome.values();
    static final TimeInForce[] TIMES_IN_FORCE = TimeInForce.values();

    private Wire() {}

    /** Reads the ID whose length is at {@code offset}, and returns the offset after it. */
    static int readId(DirectBuffer frame, int offset, ClientId id) {
        int length = frame.getByte(offset) & 0xFF;
        if (!id.setText(frame, offset + 1, length)) {
            throw new MalformedDataException("a client ID is malformed");
        }
        return offset + 1 + length;
    }

    static int instrument(int number) {
        if (number < 1 || number > Action.MAX_INSTRUMENT) {
            throw new MalformedDataException("there is no instrument " + number);
        }
        return number;
    }

    static void readAction(SubmitDecoder submit, Action action) {
        action.kind = ByteReader.constant(KINDS, submit.kindRaw());
        action.account = submit.account();
        action.instrument = submit.instrument();
        action.price = submit.price();
        action.quantity = submit.quantity();
        int refOffset = readId(submit.buffer(), submit.limit(), action.clientId);
        if (action.hasRef()) {
            readId(submit.buffer(), refOffset, action.refId);
        } else {
            action.side = ByteReader.constant(SIDES, submit.sideRaw());
            action.timeInForce = ByteReader.constant(TIMES_IN_FORCE, submit.timeInForceRaw());
        }
        requireNo(action.problem());
    }

    static void requireNo(@Nullable String problem) {
        if (problem != null) {
            throw new MalformedDataException(problem);
        }
    }
}
