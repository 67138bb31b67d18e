package halyard.gateway.core.directory;

import halyard.venue.Firm;
import java.util.List;

/** A firm, and which of its keys was shown. */
public record Login(Firm firm, String keyDigest) {
    /** For the gateway's own reading of the public feed. It owns no account, and has no key to revoke. */
    public static final Login PUBLIC = new Login(new Firm(0, "public", 1, 0, List.of()), "");

    /** For a session that requests with any of the firm's keys share. The adapter checks the key of each. */
    public Login forAnyKey() {
        return new Login(firm, "");
    }
}
