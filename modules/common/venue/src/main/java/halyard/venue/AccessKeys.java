package halyard.venue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** Adds and revokes keys in a venue file, which running nodes follow. A key's holder is a firm, or {@code operator}. */
public final class AccessKeys {
    private static final int KEY_BYTES = 24;
    private static final int SHORTEST_PREFIX = 8;

    private AccessKeys() {}

    /** Writes a new key to a new private file, and returns its digest. */
    public static String add(Path venueFile, String holder, Path keyFile) {
        if (Files.exists(keyFile)) {
            throw new IllegalArgumentException(keyFile + " exists, and may hold a key that is in use; name another");
        }
        String key = newKey();
        VenueEdit.apply(venueFile, edit -> {
            change(edit, holder, digests -> digests.add(Firm.digestOf(key)));
            VenueFolder.writeSecret(keyFile, key + "\n");
        });
        return Firm.digestOf(key);
    }

    /** Revokes the one key of the holder whose digest starts so. */
    public static void revoke(Path venueFile, String holder, String digestStart) {
        String start = digestStart.toLowerCase(Locale.ROOT);
        VenueEdit.apply(
                venueFile,
                edit -> change(edit, holder, digests -> {
                    int before = digests.size();
                    digests.removeIf(digest -> digest.startsWith(start));
                    if (start.length() < SHORTEST_PREFIX || digests.size() != before - 1) {
                        // What was given is not repeated, in case it was the key itself.
                        throw new IllegalArgumentException("give the first " + SHORTEST_PREFIX
                                + " or more digits of one of " + holder + "'s digests; 'halyard key list' shows them");
                    }
                }));
    }

    static String newKey() {
        byte[] secret = new byte[KEY_BYTES];
        new SecureRandom().nextBytes(secret);
        return HexFormat.of().formatHex(secret);
    }

    private static void change(VenueEdit edit, String holder, Consumer<List<String>> change) {
        if (holder.equals(Credentials.OPERATOR)) {
            List<String> digests = new ArrayList<>(edit.venue().operatorKeyDigests());
            change.accept(digests);
            edit.setOperatorKeys(digests);
            return;
        }
        Firm firm = edit.venue().firms().stream()
                .filter(each -> each.name().equals(holder))
                .findAny()
                .orElseThrow(() -> new IllegalArgumentException("the venue has no firm named '" + holder + "'"));
        List<String> digests = new ArrayList<>(firm.keyDigests());
        change.accept(digests);
        edit.setKeys(firm, digests);
    }
}
