package halyard.check;

import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.ClientId;

/**
 * Writes values or reads them back. Each call takes the value to write and returns the value read, so one method states
 * a layout for both directions.
 */
interface Coder {
    /** Codes the low 63 bits. No field that the protocol allows is negative. */
    long number(long value);

    void id(ClientId id);

    void action(Action action);

    default int integer(int value) {
        return (int) number(Integer.toUnsignedLong(value));
    }

    default boolean flag(boolean value) {
        return number(value ? 1 : 0) != 0;
    }

    default <T extends Enum<T>> T constant(T[] values, T value) {
        return ByteReader.constant(values, integer(value.ordinal()));
    }

    /** Codes a value in few bytes if it is close to {@code base}, on either side. */
    default long near(long base, long value) {
        long difference = (value - base) << 1 >> 1;
        long zigzag = number(difference << 1 ^ difference >> 63);
        return (base + (zigzag >>> 1 ^ -(zigzag & 1))) & Long.MAX_VALUE;
    }

    /** The writing direction. */
    record Writing(ByteWriter out) implements Coder {
        @Override
        public long number(long value) {
            out.writeVarLong(value & Long.MAX_VALUE);
            return value & Long.MAX_VALUE;
        }

        @Override
        public void id(ClientId id) {
            id.write(out);
        }

        @Override
        public void action(Action action) {
            action.write(out);
        }
    }

    /** The reading direction. */
    record Reading(ByteReader in) implements Coder {
        @Override
        public long number(long ignored) {
            return in.readVarLong();
        }

        @Override
        public void id(ClientId id) {
            id.read(in);
        }

        @Override
        public void action(Action action) {
            action.read(in);
        }
    }
}
