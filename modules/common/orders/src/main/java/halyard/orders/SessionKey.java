package halyard.orders;

/** A session's durable name: a firm's number and the number that the firm chose, in one int. */
public final class SessionKey {
    public static final int MAX_FIRM = 0x7FFF;
    public static final int MAX_NUMBER = 0xFFFF;

    private SessionKey() {}

    public static int of(int firm, int number) {
        return firm << 16 | number;
    }

    public static int firm(int session) {
        return session >>> 16;
    }

    public static int number(int session) {
        return session & MAX_NUMBER;
    }
}
