package halyard.fix.wire;

import org.agrona.concurrent.UnsafeBuffer;

/** FIX's CheckSum: the sum of a message's bytes, modulo 256. */
final class Checksum {
    private static final long LOW_BYTES = 0x00FF00FF00FF00FFL;

    private Checksum() {}

    static int of(UnsafeBuffer bytes, int from, int to) {
        long lanes = 0;
        int at = from;
        for (; at + Long.BYTES <= to; at += Long.BYTES) {
            long word = bytes.getLong(at);
            lanes = (lanes + (word & LOW_BYTES) + (word >>> Byte.SIZE & LOW_BYTES)) & LOW_BYTES;
        }
        int sum = (int) ((lanes * 0x0001000100010001L) >>> 48);
        for (; at < to; at++) {
            sum += bytes.getByte(at);
        }
        return sum & 0xFF;
    }
}
