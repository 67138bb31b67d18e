package halyard.gateway.core;

import halyard.venue.Firm;
import halyard.venue.Venue;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The keys that a venue file allows. */
public final class Logins {
    private final Map<String, Login> byKeyDigest = new HashMap<>();

    public Logins(Venue venue) {
        venue.firms()
                .forEach(firm -> firm.keyDigests().forEach(digest -> byKeyDigest.put(digest, new Login(firm, digest))));
    }

    public @Nullable Login find(String key) {
        return byKeyDigest.get(Firm.digestOf(key));
    }

    /** Whether a login from an earlier file still gives the same rights. */
    boolean allows(Login login) {
        if (login.equals(Login.PUBLIC)) {
            return true;
        }
        Login now = byKeyDigest.get(login.keyDigest());
        return now != null
                && now.firm().id() == login.firm().id()
                && now.firm().firstAccount() == login.firm().firstAccount()
                && now.firm().lastAccount() == login.firm().lastAccount();
    }
}
