package halyard.history;

import java.util.Locale;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** Ways in which firms make IDs. */
enum IdStyle {
    COUNTER,
    PADDED_COUNTER,
    TWO_COUNTERS,
    SNOWFLAKE,
    ULID,
    UUID_7,
    DATE_AND_COUNTER,
    DATE_DESK_AND_COUNTER,
    ORDER_DOT_REVISION,
    PREFIX_MILLIS_RANDOM,
    THREE_PREFIXES_MILLIS_RANDOM,
    RANDOM_UUID,
    RANDOM_TEXT;

    private static final String BASE_32 = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";
    private static final int IDS_A_DAY = 90;

    /** An account's ID with this number, from 1. */
    String make(long number, RandomGenerator random) {
        long millis = 1_800_000_000_000L + number * 86_400_000 / IDS_A_DAY;
        long date = 20270101 + number / IDS_A_DAY;
        return switch (this) {
            case COUNTER -> Long.toString(number);
            case PADDED_COUNTER -> "ORD%033d".formatted(number);
            case TWO_COUNTERS -> (number % 2 == 0 ? "o" : "c") + number;
            case SNOWFLAKE -> Long.toString(millis << 22 | random.nextInt(1 << 22));
            case ULID -> base32(millis, 10) + base32(random.nextLong(), 8) + base32(random.nextLong(), 8);
            case UUID_7 -> uuid(millis << 16 | random.nextInt(1 << 12), 7, random);
            case DATE_AND_COUNTER -> "%d-%06d".formatted(date, number % IDS_A_DAY);
            case DATE_DESK_AND_COUNTER -> "%d-%c-%06d".formatted(date, (char) ('A' + number % 3), number % IDS_A_DAY);
            case ORDER_DOT_REVISION -> number / 3 + "." + number % 3;
            case PREFIX_MILLIS_RANDOM -> "web_" + millis + "_" + base32(random.nextLong(), 9);
            case THREE_PREFIXES_MILLIS_RANDOM -> "bot" + number % 3 + "_" + millis + "_" + base32(random.nextLong(), 9);
            case RANDOM_UUID -> {
                String text = uuid(random.nextLong(), 4, random);
                yield random.nextBoolean() ? text : text.toUpperCase(Locale.ROOT);
            }
            case RANDOM_TEXT -> base32(random.nextLong(), 12) + "0".repeat(random.nextInt(25));
        };
    }

    private static String uuid(long high, int version, RandomGenerator random) {
        return new UUID((high & ~0xF000L) | (long) version << 12, random.nextLong() >>> 2 | Long.MIN_VALUE).toString();
    }

    private static String base32(long bits, int digits) {
        var text = new StringBuilder();
        for (int i = digits - 1; i >= 0; i--) {
            text.append(BASE_32.charAt((int) (bits >>> (5 * i)) & 31));
        }
        return text.toString();
    }
}
