package halyard.orders;

import java.util.HexFormat;

/**
 * Ends a key for good. Nothing undoes it, so it needs no place in the {@link Directory}'s order: any shard takes it from
 * anyone, also while shard 0 is away.
 *
 * @param digestStart the first 16 digits of the key's digest
 */
public record Revocation(long digestStart) implements Setting.Definition {
    public static final int DIGITS = 16;

    public static Revocation of(String digest) {
        return new Revocation(HexFormat.fromHexDigitsToLong(digest, 0, DIGITS));
    }

    @Override
    public int subject() {
        return 0;
    }

    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(digestStart);
    }
}
