package halyard.client;

import halyard.clientprotocol.sbe.Bool;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.MalformedDataException;
import halyard.orders.MarketPhase;
import halyard.orders.OrderStatus;
import halyard.orders.Outcome;
import halyard.orders.RejectCause;
import halyard.orders.Side;
import halyard.orders.TradingState;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** Translates between the protocol's fields and the venue's vocabulary. */
final class Wire {
    private static final ActionKind[] KINDS = ActionKind.values();
    private static final Side[] SIDES = Side.values();
    private static final Outcome[] OUTCOMES = Outcome.values();
    private static final RejectCause[] CAUSES = RejectCause.values();
    private static final OrderStatus[] STATUSES = OrderStatus.values();
    private static final FeedEventKind[] EVENT_KINDS = FeedEventKind.values();
    private static final TradingState[] STATES = TradingState.values();

    private Wire() {}

    static TradingState state(int code) {
        return constant(STATES, code);
    }

    static MarketPhase phase(int code) {
        return constant(MarketPhase.values(), code);
    }

    static ActionKind kind(int code) {
        return constant(KINDS, code);
    }

    static Side side(int code) {
        return constant(SIDES, code);
    }

    static Outcome outcome(int code) {
        return constant(OUTCOMES, code);
    }

    static RejectCause cause(int code) {
        return constant(CAUSES, code);
    }

    static OrderStatus status(int code) {
        return constant(STATUSES, code);
    }

    static FeedEventKind eventKind(int code) {
        return constant(EVENT_KINDS, code);
    }

    /** For positions and sequence numbers, which count from 1. */
    static long positive(long field) {
        if (field < 1) {
            throw new MalformedDataException("a position or sequence number is " + field);
        }
        return field;
    }

    static Bool bool(boolean value) {
        return value ? Bool.YES : Bool.NO;
    }

    /** Reads an ID field in place, and returns the offset after it. */
    static int readId(DirectBuffer frame, int offset, ClientId id) {
        int length = frame.getByte(offset) & 0xFF;
        id.setText(frame, offset + 1, length);
        return offset + 1 + length;
    }

    /** Writes an ID field in place, and returns the offset after it. */
    static int writeId(MutableDirectBuffer frame, int offset, ClientId id) {
        int length = id.getText(frame, offset + 1);
        frame.putByte(offset, (byte) length);
        return offset + 1 + length;
    }

    static <T> T ofShard(T[] shards, int shard) {
        if (shard < 0 || shard >= shards.length) {
            throw new MalformedDataException("there is no shard " + shard);
        }
        return shards[shard];
    }

    private static <T> T constant(T[] constants, int code) {
        if (code >= constants.length) {
            throw new MalformedDataException("unknown code " + code);
        }
        return constants[code];
    }
}
