package halyard.gateway.core.directory;

import halyard.venue.Firm;
import halyard.venue.Venue;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The keys that a venue file allows. */
public final class Logins {
    private final Map<String, Login> byKeyDigest = new HashMap<>();
    private final Map<Integer, Login> byFirm = new HashMap<>();

    public Logins(Venue venue) {
        for (Firm firm : venue.firms()) {
            for (String digest : firm.keyDigests()) {
                var login = new Login(firm, digest);
                byKeyDigest.put(digest, login);
                byFirm.put(firm.id(), login.forAnyKey());
            }
        }
    }

    public @Nullable Login find(String key) {
        return byKeyDigest.get(Firm.digestOf(key));
    }

    /** What a login from an earlier file is now, or null if its key no longer opens its firm. */
    public @Nullable Login renew(Login earlier) {
        if (earlier.equals(Login.PUBLIC)) {
            return earlier;
        }
        int firm = earlier.firm().id();
        Login now = earlier.keyDigest().isEmpty() ? byFirm.get(firm) : byKeyDigest.get(earlier.keyDigest());
        return now != null && now.firm().id() == firm ? now : null;
    }
}
