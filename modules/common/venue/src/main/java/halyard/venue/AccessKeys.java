package halyard.venue;

import halyard.orders.KeyRole;
import halyard.orders.Revocation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Adds and revokes keys in a venue file. A key's holder is a firm, or {@code operator}. */
public final class AccessKeys {
    private static final int KEY_BYTES = 24;
    private static final int SHORTEST_PREFIX = 8;

    private AccessKeys() {}

    /** Writes a new key to a new private file, and returns its digest. */
    public static String add(Path venueFile, String holder, Path keyFile) {
        return add(venueFile, holder, KeyRole.TRADING, keyFile);
    }

    /** The same with a role, which only a firm's key has. */
    public static String add(Path venueFile, String holder, KeyRole role, Path keyFile) {
        String key = newKey();
        VenueEdit.apply(venueFile, edit -> {
            // Under the lock, since another command may be writing it.
            if (Files.exists(keyFile)) {
                throw new IllegalArgumentException(
                        keyFile + " exists, and may hold a key that is in use; name another");
            }
            if (holder.equals(Credentials.OPERATOR)) {
                edit.setOperatorKeys(with(edit.venue().operatorKeyDigests(), Firm.digestOf(key)));
            } else {
                Firm firm = firmNamed(holder, edit.venue());
                edit.setKeys(firm, role, with(firm.keyDigests(role), Firm.digestOf(key)));
            }
            VenueFolder.writeSecret(keyFile, key + "\n");
        });
        return Firm.digestOf(key);
    }

    /** Revokes the one key of the holder in the file whose digest starts so. */
    public static void revoke(Path venueFile, String holder, String digestStart) {
        revoke(venueFile, find(VenueFile.read(venueFile), holder, digestStart, List.of()));
    }

    /** Takes a key out of the file. A firm's is also noted as revoked, so that no restored journal brings it back. */
    public static void revoke(Path venueFile, String digest) {
        VenueEdit.apply(venueFile, edit -> {
            Venue venue = edit.venue();
            if (venue.operatorKeyDigests().contains(digest)) {
                edit.setOperatorKeys(without(venue.operatorKeyDigests(), digest));
                return;
            }
            for (Firm firm : venue.firms()) {
                firm.keys().forEach((role, digests) -> {
                    if (digests.contains(digest)) {
                        edit.setKeys(firm, role, without(digests, digest));
                    }
                });
            }
            edit.addRevokedKey(Revocation.of(digest));
        });
    }

    /** The one digest that starts so, among the holder's in the file and those given. */
    public static String find(Venue venue, String holder, String digestStart, Collection<String> others) {
        List<String> inFile = holder.equals(Credentials.OPERATOR)
                ? venue.operatorKeyDigests()
                : venue.firms().stream()
                        .filter(firm -> firm.name().equals(holder))
                        .flatMap(firm -> firm.keyDigests().stream())
                        .toList();
        List<String> found = Stream.concat(inFile.stream(), others.stream())
                .filter(digest -> digest.startsWith(digestStart.toLowerCase(Locale.ROOT)))
                .distinct()
                .toList();
        if (digestStart.length() < SHORTEST_PREFIX || found.size() != 1) {
            // What was given is not repeated, in case it was the key itself.
            throw new IllegalArgumentException("give the first " + SHORTEST_PREFIX + " or more digits of one of "
                    + holder + "'s digests; 'halyard key list' shows them");
        }
        return found.get(0);
    }

    public static Firm firmNamed(String name, Venue venue) {
        return venue.firms().stream()
                .filter(each -> each.name().equals(name))
                .findAny()
                .orElseThrow(() -> new IllegalArgumentException("the venue file has no firm named '" + name + "'"));
    }

    static String newKey() {
        byte[] secret = new byte[KEY_BYTES];
        new SecureRandom().nextBytes(secret);
        return HexFormat.of().formatHex(secret);
    }

    private static List<String> with(List<String> digests, String added) {
        return Stream.concat(digests.stream(), Stream.of(added)).toList();
    }

    private static List<String> without(List<String> digests, String removed) {
        return digests.stream().filter(digest -> !digest.equals(removed)).toList();
    }
}
