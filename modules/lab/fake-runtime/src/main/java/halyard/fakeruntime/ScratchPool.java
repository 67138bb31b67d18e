package halyard.fakeruntime;

import java.util.ArrayDeque;
import java.util.Arrays;

/** Memory for claimed frames, shared by all links and always full of junk. */
final class ScratchPool {
    private static final byte JUNK = (byte) 0xDB;

    private final ArrayDeque<byte[]> free = new ArrayDeque<>();

    static void spoil(byte[] bytes, int length) {
        Arrays.fill(bytes, 0, length, JUNK);
    }

    byte[] take(int length) {
        byte[] bytes = free.pollLast();
        if (bytes == null || bytes.length < length) {
            bytes = new byte[length];
            spoil(bytes, length);
        }
        return bytes;
    }

    void give(byte[] bytes, int usedLength) {
        spoil(bytes, usedLength);
        free.add(bytes);
    }
}
