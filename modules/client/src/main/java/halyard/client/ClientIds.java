package halyard.client;

import java.time.Instant;
import java.time.temporal.ChronoField;
import java.util.UUID;

/** Makes client IDs, for orders and cancels alike. Any thread may call it. */
public final class ClientIds {
    private static final long VERSION_7 = 7 << 12;
    private static final long NANOS_A_MILLI = 1_000_000;

    private ClientIds() {}

    /** A version 7 UUID. It starts with the time, so a venue of any age knows it to be new without reading its disk. */
    public static String next() {
        return at(Instant.now());
    }

    static String at(Instant time) {
        long fraction = ((time.getLong(ChronoField.NANO_OF_SECOND) % NANOS_A_MILLI) << 12) / NANOS_A_MILLI;
        long variantAndRandomBits = UUID.randomUUID().getLeastSignificantBits();
        return new UUID(time.toEpochMilli() << 16 | VERSION_7 | fraction, variantAndRandomBits).toString();
    }
}
