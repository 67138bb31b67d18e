package halyard.gateway.binary;

import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * The block of a Submit, an Ack or a FillReport. SBE's flyweights find the buffer and check its type and bounds anew for each field, which
 * was a sixth of a gateway's own time. Here that is done once, so each offset must be one of the schema's for that block.
 */
final class FixedFields {
    private byte @Nullable [] array;
    private long address;

    /** Valid as long as the frame is. */
    FixedFields wrap(DirectBuffer frame, int offset, int length) {
        Objects.checkFromIndexSize(offset, length, frame.capacity());
        array = frame.byteArray();
        address = frame.addressOffset() + offset;
        return this;
    }

    long getLong(int field) {
        return UnsafeApi.getLong(array, address + field);
    }

    int getInt(int field) {
        return UnsafeApi.getInt(array, address + field);
    }

    int getCode(int field) {
        return UnsafeApi.getByte(array, address + field) & 0xFF;
    }

    FixedFields putLong(int field, long value) {
        UnsafeApi.putLong(array, address + field, value);
        return this;
    }

    FixedFields putInt(int field, int value) {
        UnsafeApi.putInt(array, address + field, value);
        return this;
    }

    FixedFields putShort(int field, int value) {
        UnsafeApi.putShort(array, address + field, (short) value);
        return this;
    }

    FixedFields putCode(int field, int code) {
        UnsafeApi.putByte(array, address + field, (byte) code);
        return this;
    }
}
