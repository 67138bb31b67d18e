package halyard.gateway.directory;

import java.util.Arrays;
import java.util.function.IntToLongFunction;

/** Says which of a session's waiting requests may have come with a key that has ended since. Those are never sent. */
public final class SessionAccess {
    private final Logins logins;
    private final Login login;

    /** By shard. Only a session that a firm's keys share outlives one of them. */
    private final long[] firstTrustedTurns;

    private int knownLosses;
    private int checkedVersion;
    private boolean hasEnded;

    public SessionAccess(Logins logins, Login login, int shardCount) {
        this.logins = logins;
        this.login = login;
        firstTrustedTurns = new long[shardCount];
        knownLosses = losses();
    }

    /** For a session that goes on after a change of the logins. */
    public void review(IntToLongFunction nextTurnByShard) {
        int losses = losses();
        if (losses != knownLosses && login.keyDigest().isEmpty()) {
            knownLosses = losses;
            Arrays.setAll(firstTrustedTurns, nextTurnByShard);
        }
    }

    /** It holds for a closed session too, whose cancels would otherwise go on. */
    public boolean disowns(int shard, long turn) {
        return turn < firstTrustedTurns[shard] || hasEnded();
    }

    public boolean hasEnded() {
        int version = logins.version();
        if (version != checkedVersion) {
            checkedVersion = version;
            Login now = logins.renew(login);
            hasEnded |= now == null || !now.role().trades();
        }
        return hasEnded;
    }

    private int losses() {
        return logins.keysLostBy(login.firm().id());
    }
}
