package halyard.journal;

/** An experiment's variant, which changes every 200 ms in all processes at once. */
final class Knob {
    private Knob() {}

    static int now() {
        long mixed = System.currentTimeMillis() / 200 * 0x9E3779B97F4A7C15L;
        return (int) (((mixed ^ mixed >>> 32) * 0xD6E8FEB86659FD93L) >>> 56);
    }
}
