package halyard.journal;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A pledge that may still heal this replica, so that a later life knows whom to ask to end it.
 *
 * @param keeper that process's nonce
 * @param gateway its node's name
 */
public record GivenPledge(long id, long keeper, String gateway) {
    public static final GivenPledge NONE = new GivenPledge(0, 0, "");

    private static final int MAX_NAME_LENGTH = 64;
    static final int LENGTH = 2 * Long.BYTES + MAX_NAME_LENGTH;

    public boolean isNone() {
        return id == 0;
    }

    void write(ByteBuffer to) {
        to.putLong(id).putLong(keeper).put(Arrays.copyOf(gateway.getBytes(StandardCharsets.US_ASCII), MAX_NAME_LENGTH));
    }

    static GivenPledge read(ByteBuffer from) {
        long id = from.getLong();
        long keeper = from.getLong();
        byte[] name = new byte[MAX_NAME_LENGTH];
        from.get(name);
        return new GivenPledge(id, keeper, new String(name, StandardCharsets.US_ASCII).trim());
    }
}
