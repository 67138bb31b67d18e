package halyard.book.memory;

import halyard.orders.Control;
import halyard.orders.EncodedLists;
import java.util.List;
import java.util.zip.CRC32C;

/** The mixing step of the state hash. */
public final class Hashing {
    private Hashing() {}

    public static long hash(long value) {
        long mixed = (value ^ value >>> 32) * 0xD6E8FEB86659FD93L;
        return mixed ^ mixed >>> 32;
    }

    public static long hash(byte[] bytes) {
        var checksum = new CRC32C();
        checksum.update(bytes);
        return hash(checksum.getValue());
    }

    public static long hash(Control control) {
        return hash(EncodedLists.encode(List.of(control), Control::write));
    }
}
