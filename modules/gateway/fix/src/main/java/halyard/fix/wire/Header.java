package halyard.fix.wire;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** FIX's rules for the standard header. */
public final class Header {
    /** Each OnBehalfOf field, and the DeliverTo field that answers it. */
    private static final int[][] ROUTES = {{115, 128}, {116, 129}, {144, 145}};

    private static final DateTimeFormatter TIME = new DateTimeFormatterBuilder()
            .appendPattern("uuuuMMdd-HH:mm:ss")
            .appendFraction(ChronoField.NANO_OF_SECOND, 0, 9, true)
            .toFormatter(Locale.ROOT);

    private static final Instant LAST_TIME = Instant.parse("9999-12-31T23:59:59Z");

    private Header() {}

    /** Whether any message may have this field, in its header or trailer. Encrypted data is not among them. */
    public static boolean isEnvelope(int tag) {
        return switch (tag) {
            case 34, 35, 43, 49, 50, 52, 56, 57, 89, 93, 97, 115, 116, 122, 128, 129, 142, 143, 144, 145 -> true;
            case 212, 213, 347, 369, 627 -> true;
            default -> false;
        };
    }

    /** The optional fields may come anywhere, since programs often append PossResend to a message that is made. */
    public static void check(Message message) {
        boolean inBody = false;
        for (int i = 1; i < message.fieldCount(); i++) {
            int tag = message.tagAt(i);
            if (!isEnvelope(tag)) {
                inBody |= tag < 628 || tag > 630; // Those are the header's hops.
            } else if (message.valueAt(i).length() == 0 && FieldParser.lengthTagOf(tag) == 0) {
                throw new Malformed(tag, Malformed.NO_VALUE, "has no value");
            } else if (inBody && isRequired(tag)) {
                throw new Malformed(tag, Malformed.OUT_OF_ORDER, "must come before the body");
            }
        }
        Fields.required(message, Tag.SENDER_COMP_ID);
        Fields.required(message, Tag.TARGET_COMP_ID);
    }

    /** To the second, since an engine may give the two times with different precisions. */
    public static void checkOriginalTime(Message duplicate) {
        Instant first = time(duplicate, Tag.ORIG_SENDING_TIME);
        if (first.isAfter(time(duplicate, Tag.SENDING_TIME))) {
            throw new Malformed(Tag.ORIG_SENDING_TIME, Malformed.WRONG_TIME, "is later than SendingTime");
        }
    }

    /** Null if it is no UTC timestamp. A leap second counts as the one before it. */
    public static @Nullable Instant instantOf(CharSequence time) {
        try {
            return LocalDateTime.parse(time.toString().replace("-23:59:60", "-23:59:59"), TIME)
                    .toInstant(ZoneOffset.UTC);
        } catch (DateTimeParseException e) {
            return null;
        }
    }

    /** 0 if the message has no such time. */
    public static long millisOf(Message message, int tag) {
        Value value = message.valueOf(tag);
        Instant time = value == null ? null : instantOf(value);
        return time == null || time.isBefore(Instant.EPOCH) || time.isAfter(LAST_TIME) ? 0 : time.toEpochMilli();
    }

    /** Addresses an answer to the third party that a message came from. */
    public static Draft routeBack(Message message, Draft answer) {
        for (int[] pair : ROUTES) {
            for (int side = 0; side < 2; side++) {
                Value value = message.valueOf(pair[side]);
                if (value != null && value.length() > 0) {
                    answer.put(pair[1 - side], value);
                }
            }
        }
        return answer;
    }

    private static boolean isRequired(int tag) {
        return tag == Tag.MSG_SEQ_NUM
                || tag == Tag.SENDER_COMP_ID
                || tag == Tag.TARGET_COMP_ID
                || tag == Tag.SENDING_TIME;
    }

    private static Instant time(Message message, int tag) {
        Instant time = instantOf(Fields.required(message, tag));
        if (time == null) {
            throw new Malformed(tag, Malformed.WRONG_FORMAT, "must be a UTC timestamp");
        }
        return time.truncatedTo(ChronoUnit.SECONDS);
    }
}
