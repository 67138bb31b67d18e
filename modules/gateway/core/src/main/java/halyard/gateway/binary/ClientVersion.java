package halyard.gateway.binary;

import halyard.clientprotocol.sbe.MessageHeaderEncoder;
import halyard.orders.CancelCause;
import halyard.orders.OrderStatus;
import halyard.orders.Outcome;
import halyard.orders.RejectCause;
import java.nio.ByteOrder;
import org.agrona.MutableDirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** The version of the protocol that a client logged on with. */
record ClientVersion(int number) {
    static final int OLDEST = 2;

    private static final int BEFORE_SHARDS = 3;

    /** Such a client gets the nearest cause that it knows, and no trading status. */
    boolean isOldest() {
        return number == OLDEST;
    }

    RejectCause nearestTo(RejectCause cause) {
        RejectCause nearest = knowsCuts() ? cause : cause.inRelease02();
        return isOldest() && nearest == RejectCause.BOOK_FULL ? RejectCause.OVERLOAD : nearest;
    }

    /** On a shard that it has no cursor for, it skips the reports that are stamped before its first logon. */
    boolean cutsByTime() {
        return !knowsShards();
    }

    boolean knowsCuts() {
        return knowsShards();
    }

    boolean knowsShards() {
        return number > BEFORE_SHARDS;
    }

    /** Whether it knows calls, orders with terms, and all that comes of them. */
    boolean knowsTerms() {
        return knowsShards();
    }

    Outcome nearestTo(Outcome outcome) {
        return knowsTerms() ? outcome : outcome.inRelease02();
    }

    OrderStatus nearestTo(OrderStatus status) {
        return knowsTerms() ? status : status.inRelease02();
    }

    CancelCause nearestTo(CancelCause cause) {
        CancelCause nearest = knowsTerms() ? cause : cause.inRelease02();
        return isOldest() && nearest == CancelCause.END_OF_DAY ? CancelCause.MASS_CANCEL : nearest;
    }

    boolean knowsEntitlements() {
        return knowsShards();
    }

    /** Ends a message's block. Programs count on its length, so version 3 gets only the bytes that it has. */
    void endBlock(MessageEncoderFlyweight message, int lengthInVersion3) {
        if (!knowsShards()) {
            shorten(message.buffer(), MessageHeaderEncoder.blockLengthEncodingOffset(), lengthInVersion3);
            message.limit(MessageHeaderEncoder.ENCODED_LENGTH + lengthInVersion3);
        }
    }

    /** The same for the entry of a message's first group that starts at {@code entry}. */
    void endEntry(MessageEncoderFlyweight message, int entry, int lengthInVersion3) {
        if (!knowsShards()) {
            shorten(message.buffer(), MessageHeaderEncoder.ENCODED_LENGTH + message.sbeBlockLength(), lengthInVersion3);
            message.limit(entry + lengthInVersion3);
        }
    }

    /** Makes a frame one of version 3, in which the block or group entry whose length is at {@code field} is shorter. */
    static void shorten(MutableDirectBuffer frame, int field, int length) {
        frame.putShort(field, (short) length, ByteOrder.LITTLE_ENDIAN);
        frame.putShort(MessageHeaderEncoder.versionEncodingOffset(), (short) BEFORE_SHARDS, ByteOrder.LITTLE_ENDIAN);
    }
}
