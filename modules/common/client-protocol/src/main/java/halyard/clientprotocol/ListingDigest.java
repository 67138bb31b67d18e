package halyard.clientprotocol;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;

/** Names the Listing frames of a logon, so that the next logon can do without them. */
public final class ListingDigest {
    private ListingDigest() {}

    public static long of(List<byte[]> frames) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            frames.forEach(digest::update);
            return ByteBuffer.wrap(digest.digest())
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .getLong();
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JVM has SHA-256", e);
        }
    }
}
