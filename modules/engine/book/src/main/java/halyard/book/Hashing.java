package halyard.book;

/** The mixing step of the state hash. */
final class Hashing {
    private Hashing() {}

    static long hash(long value) {
        long mixed = (value ^ value >>> 32) * 0xD6E8FEB86659FD93L;
        return mixed ^ mixed >>> 32;
    }
}
