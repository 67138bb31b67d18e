package halyard.gateway.directory;

import halyard.orders.AccountRanges;
import halyard.orders.KeyRole;
import halyard.venue.Firm;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A firm as the directory had it at the logon, and which of its keys was shown. */
public record Login(Firm firm, String keyDigest, KeyRole role, boolean isAtFeedNode) {
    /** For the gateway's own reading of the public feed. It owns no account, and has no key to revoke. */
    public static final Login PUBLIC =
            new Login(new Firm(0, "public", AccountRanges.NONE, Map.of()), "", KeyRole.MARKET_DATA);

    /** The same for another feed node, which is served like any subscriber. */
    public static final Login FOLLOWER = PUBLIC.atFeedNode();

    public Login(Firm firm, String keyDigest, KeyRole role) {
        this(firm, keyDigest, role, false);
    }

    /** For a session that requests with any of the firm's keys share. The adapter checks each key, and tells {@link SessionAccess}. */
    public Login forAnyKey() {
        return new Login(firm, "", KeyRole.TRADING);
    }

    /** Why it may not send actions or mass cancels, or null. */
    public @Nullable String barToTrading() {
        return role.trades() ? null : holder() + " can't send orders or cancels";
    }

    /** Why it may not read the firm's orders and fills, or null. */
    public @Nullable String barToReading() {
        return role.readsOrders() ? null : holder() + " can't read the firm's orders or fills";
    }

    /** Why it may not read all firms' orders and trades, or null. */
    public @Nullable String barToClearing() {
        return role == KeyRole.CLEARING ? null : holder() + " can't read the clearing streams";
    }

    /** Why it may not log on with that number, or null. A logon ends the session's other connection. */
    public @Nullable String barToSession(int number) {
        return number == 0 || role.trades() ? null : holder() + " can log on only as session 0";
    }

    /** Whatever its role, a key opens only market data there. */
    Login atFeedNode() {
        return new Login(firm, keyDigest, KeyRole.MARKET_DATA, true);
    }

    private String holder() {
        return isAtFeedNode ? "a feed node's client" : "a " + role + " key";
    }
}
