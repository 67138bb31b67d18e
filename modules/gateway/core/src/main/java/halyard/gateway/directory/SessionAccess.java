package halyard.gateway.directory;

import halyard.orders.AccountRanges;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a session may still have sequenced. It is asked as each request leaves for a primary, wherever that has waited, and also
 * once the session has closed.
 */
public final class SessionAccess {
    private static final int UNCHECKED = -1;

    private final Logins logins;
    private final Login login;
    /** The other keys that have sent changes through it. Only HTTP's sessions have any. */
    private final List<Login> sharers = new ArrayList<>(0);

    private int checkedVersion = UNCHECKED;
    private boolean hasEnded;
    private AccountRanges accounts = AccountRanges.NONE;

    public SessionAccess(Logins logins, Login login) {
        this.logins = logins;
        this.login = login;
    }

    /** Call it before a request with that key is given to the session, whose access then ends with the key's. */
    public void shareWith(Login sharer) {
        for (Login known : sharers) {
            if (known.keyDigest().equals(sharer.keyDigest())) {
                return;
            }
        }
        sharers.add(sharer);
        checkedVersion = UNCHECKED;
    }

    /** Whether any of its keys has stopped opening the firm for trading. That is final. */
    public boolean hasEnded() {
        int version = logins.version();
        if (version != checkedVersion) {
            checkedVersion = version;
            Login now = logins.renew(login);
            accounts = now == null ? AccountRanges.NONE : now.firm().accounts();
            hasEnded |= !trades(now) || !sharers.stream().map(logins::renew).allMatch(SessionAccess::trades);
        }
        return hasEnded;
    }

    /** Account 0 is for a request that names none. */
    public boolean disowns(int account) {
        return hasEnded() || (account != 0 && !accounts.contains(account));
    }

    private static boolean trades(@Nullable Login now) {
        return now != null && now.role().trades();
    }
}
