package halyard.orders;

/** A session's durable name: a firm's number and the number that the firm chose, in one int. */
public final class SessionKey {
    public static final int MAX_FIRM = 0x7FFF;
    public static final int MAX_NUMBER = 0xFFFF;

    /** FIX names are given numbers from here on, of those that their firm has not used. */
    public static final int FIRST_FOR_NAMES = 64_001;

    public static final int NUMBERS_FOR_NAMES = 1000;

    private SessionKey() {}

    public static int of(int firm, int number) {
        return firm << 16 | number;
    }

    public static boolean mayBeGivenToAName(int number) {
        return number >= FIRST_FOR_NAMES && number < FIRST_FOR_NAMES + NUMBERS_FOR_NAMES;
    }

    public static int firm(int session) {
        return session >>> 16;
    }

    public static int number(int session) {
        return session & MAX_NUMBER;
    }
}
