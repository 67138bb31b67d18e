package halyard.fix.wire;

import halyard.orders.ClientId;

/** Reads a message's fields, and throws {@link Malformed} for one that is missing or can't be read. */
public final class Fields {
    private static final int MAX_DIGITS = 18;

    private Fields() {}

    public static boolean has(Message message, int tag) {
        return message.indexOf(tag) >= 0;
    }

    public static Value required(Message message, int tag) {
        Value value = message.valueOf(tag);
        if (value == null) {
            throw new Malformed(tag, Malformed.TAG_MISSING, "is required");
        }
        if (value.length() == 0) {
            throw new Malformed(tag, Malformed.NO_VALUE, "has no value");
        }
        return value;
    }

    /** False if it is left out. */
    public static boolean flag(Message message, int tag) {
        return has(message, tag) && oneOf(message, tag, "YN") == 'Y';
    }

    public static char oneOf(Message message, int tag, String allowed) {
        Value value = required(message, tag);
        if (value.length() != 1 || allowed.indexOf(value.charAt(0)) < 0) {
            throw new Malformed(tag, Malformed.WRONG_VALUE, "must be one of " + String.join(", ", allowed.split("")));
        }
        return value.charAt(0);
    }

    public static long number(Message message, int tag) {
        long number = numberOrNegative(required(message, tag));
        if (number < 0) {
            throw new Malformed(tag, Malformed.WRONG_FORMAT, "must be a whole number");
        }
        return number;
    }

    public static long numberOrNegative(Value value) {
        long number = 0;
        for (int i = 0; i < value.length(); i++) {
            char next = value.charAt(i);
            if (next < '0' || next > '9') {
                return -1;
            }
            number = 10 * number + next - '0';
        }
        return value.length() == 0 || value.length() > MAX_DIGITS ? -1 : number;
    }

    /** Returns false, leaving the ID empty, if the value is no client ID. */
    public static boolean readId(Message message, int tag, ClientId id) {
        return required(message, tag).readId(id);
    }
}
