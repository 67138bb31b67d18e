package halyard.orders;

import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * One step of the {@link Directory}. It has an effect only on a copy that holds just the changes it was made after, so
 * journaling it is a compare-and-set.
 *
 * @param number counts from 1
 * @param after the hash of all changes before it
 */
public record DirectoryChange(int number, long after, Edit edit) implements Setting.Definition {
    private static final int GRANT = 0;
    private static final int WITHDRAW = 1;
    private static final int KEY = 2;
    private static final int LISTED = 3;
    private static final int COMPLETE = 4;
    private static final int REMOVE_KEY = 5;
    private static final int DIGEST_BYTES = 32;
    private static final Pattern DIGEST = Pattern.compile("[0-9a-f]{64}");
    private static final KeyRole[] ROLES = KeyRole.values();

    public sealed interface Edit {}

    /** Lets a firm use accounts, which are its own from then on. The first for an ID makes the firm. */
    public record Grant(Setting.Accounts accounts) implements Edit {}

    /** The accounts stay the firm's own, and their orders rest. */
    public record Withdraw(int firm, AccountRanges.Range accounts) implements Edit {}

    /** Adds a key, or changes its role. The digest is its SHA-256 in lower-case hex. */
    public record AddKey(int firm, String digest, KeyRole role) implements Edit {

        public AddKey {
            if (!DIGEST.matcher(digest).matches()) {
                throw new IllegalArgumentException("a key's digest is 64 hexadecimal digits");
            }
        }
    }

    /** Unlike a {@link Revocation}, it lets the key be added again. */
    public record RemoveKey(int firm, String digest) implements Edit {}

    /**
     * Takes an ID and a symbol for good. Trading begins when that shard journals the listing itself.
     *
     * @param onlyReserved nobody carries it to the shard until a later change lists it again
     */
    public record Listed(Setting.Listing listing, int shard, boolean onlyReserved) implements Edit {}

    /** In this era of shard 0, no other shard holds anything that the changes so far lack. */
    public record Complete(int era) implements Edit {}

    @Override
    public int subject() {
        return 0;
    }

    void writeFields(ByteWriter out) {
        out.writeVarLong(number);
        out.writeWord(after, Long.BYTES);
        if (edit instanceof Grant grant) {
            out.writeByte(GRANT);
            ControlCodec.writeAccounts(grant.accounts, out);
        } else if (edit instanceof Withdraw lost) {
            ControlCodec.write(out, WITHDRAW, lost.firm, lost.accounts.first(), lost.accounts.last());
        } else if (edit instanceof AddKey key) {
            ControlCodec.write(out, KEY, key.firm);
            writeDigest(key.digest, out);
            out.writeByte(key.role.ordinal());
        } else if (edit instanceof RemoveKey removed) {
            ControlCodec.write(out, REMOVE_KEY, removed.firm);
            writeDigest(removed.digest, out);
        } else if (edit instanceof Listed listed) {
            out.writeByte(LISTED);
            ControlCodec.writeListing(listed.listing, out);
            out.writeVarLong(listed.shard);
            out.writeByte(listed.onlyReserved ? 1 : 0);
        } else {
            ControlCodec.write(out, COMPLETE, ((Complete) edit).era);
        }
    }

    static DirectoryChange readFields(ByteReader in) {
        return new DirectoryChange(in.readVarInt(), in.readWord(Long.BYTES), readEdit(in));
    }

    private static Edit readEdit(ByteReader in) {
        return switch (in.readByte()) {
            case GRANT -> new Grant(ControlCodec.readAccounts(in));
            case WITHDRAW -> new Withdraw(in.readVarInt(), new AccountRanges.Range(in.readVarInt(), in.readVarInt()));
            case KEY -> new AddKey(in.readVarInt(), readDigest(in), ByteReader.constant(ROLES, in.readByte()));
            case REMOVE_KEY -> new RemoveKey(in.readVarInt(), readDigest(in));
            case LISTED -> new Listed(ControlCodec.readListing(in), in.readVarInt(), in.readByte() != 0);
            case COMPLETE -> new Complete(in.readVarInt());
            default -> throw new MalformedDataException("unknown change to the directory");
        };
    }

    private static void writeDigest(String digest, ByteWriter out) {
        for (byte each : HexFormat.of().parseHex(digest)) {
            out.writeByte(each & 0xFF);
        }
    }

    private static String readDigest(ByteReader in) {
        var digest = new byte[DIGEST_BYTES];
        for (int i = 0; i < digest.length; i++) {
            digest[i] = (byte) in.readByte();
        }
        return HexFormat.of().formatHex(digest);
    }
}
