package halyard.orders;

/** Moves between a number and its groups of seven bits, one to a byte, all at once. */
final class SevenBits {
    static final int IN_A_WORD = 7 * Long.BYTES;

    static final int IN_AN_INT = 7 * Integer.BYTES;
    static final int TOP_BITS_OF_INT = 0x80808080;

    private SevenBits() {}

    /** Most numbers fit an int, whose masks need no instructions of their own. */
    static int gatherInt(int bytes) {
        int bits = (bytes & 0x007F007F) | ((bytes & 0x7F007F00) >>> 1);
        return (bits & 0xFFFF) | (bits >>> 16 << 14);
    }

    /** The number must fit {@link #IN_AN_INT} bits. Adding its upper bits to it moves them up by one. */
    static int spreadInt(int number) {
        int bits = number + (number & ~0x7F);
        bits += bits & ~0x7FFF;
        return bits + (bits & ~0x7FFFFF);
    }

    /** Ignores each byte's top bit. */
    static long gather(long bytes) {
        long bits = (bytes & 0x007F007F007F007FL) | ((bytes & 0x7F007F007F007F00L) >>> 1);
        bits = (bits & 0x00003FFF00003FFFL) | ((bits & 0x3FFF00003FFF0000L) >>> 2);
        return (bits & 0x000000000FFFFFFFL) | ((bits & 0x0FFFFFFF00000000L) >>> 4);
    }

    /** Takes the number's low {@link #IN_A_WORD} bits. */
    static long spread(long number) {
        long bits = (number & 0x000000000FFFFFFFL) | ((number << 4) & 0x0FFFFFFF00000000L);
        bits = (bits & 0x00003FFF00003FFFL) | ((bits << 2) & 0x3FFF00003FFF0000L);
        return (bits & 0x007F007F007F007FL) | ((bits << 1) & 0x7F007F007F007F00L);
    }

    /** How many of a word's low bytes it takes to hold it, and at least one. */
    static int usedBytes(long word) {
        return Long.BYTES - (Long.numberOfLeadingZeros(word | 1) >>> 3);
    }
}
