package halyard.fix.wire;

import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXValue;
import halyard.orders.ClientId;
import org.agrona.concurrent.UnsafeBuffer;

/** Reads a message's fields, and throws {@link Malformed} for one that is missing or can't be read. */
public final class Fields {
    private static final int MAX_DIGITS = 18;

    private Fields() {}

    public static boolean has(FIXMessage message, int tag) {
        return message.indexOf(tag) >= 0;
    }

    public static FIXValue required(FIXMessage message, int tag) {
        FIXValue value = message.valueOf(tag);
        if (value == null) {
            throw new Malformed(tag, Malformed.TAG_MISSING, "is required");
        }
        if (value.length() == 0) {
            throw new Malformed(tag, Malformed.NO_VALUE, "has no value");
        }
        return value;
    }

    /** False if it is left out. */
    public static boolean flag(FIXMessage message, int tag) {
        return has(message, tag) && oneOf(message, tag, "YN") == 'Y';
    }

    public static char oneOf(FIXMessage message, int tag, String allowed) {
        FIXValue value = required(message, tag);
        if (value.length() != 1 || allowed.indexOf(value.charAt(0)) < 0) {
            throw new Malformed(tag, Malformed.WRONG_VALUE, "must be one of " + String.join(", ", allowed.split("")));
        }
        return value.charAt(0);
    }

    public static long number(FIXMessage message, int tag) {
        long number = numberOrNegative(required(message, tag));
        if (number < 0) {
            throw new Malformed(tag, Malformed.WRONG_FORMAT, "must be a whole number");
        }
        return number;
    }

    public static long numberOrNegative(FIXValue value) {
        for (int i = 0; i < value.length(); i++) {
            if (value.byteAt(i) < '0' || value.byteAt(i) > '9') {
                return -1;
            }
        }
        return value.length() == 0 || value.length() > MAX_DIGITS ? -1 : value.asInt();
    }

    /** Returns false, leaving the ID empty, if the value is no client ID. */
    public static boolean readId(FIXMessage message, int tag, ClientId id) {
        FIXValue value = required(message, tag);
        var text = new byte[value.length()];
        value.copyTo(text);
        return id.setText(new UnsafeBuffer(text), 0, text.length);
    }
}
