package halyard.gateway.directory;

import halyard.gateway.session.GatewayCore;
import java.util.Arrays;

/** Says which of a session's waiting requests may have come with a key that has ended since. Those are never sent. */
public final class SessionAccess {
    private final GatewayCore core;
    private final Login login;

    /** By shard. Only a session that a firm's keys share outlives one of them. */
    private final long[] firstTrustedTurns;

    private int knownLosses;
    private int checkedVersion;
    private boolean hasEnded;

    public SessionAccess(GatewayCore core, Login login) {
        this.core = core;
        this.login = login;
        firstTrustedTurns = new long[core.shards.length];
        knownLosses = losses();
    }

    /** For a session that goes on after a change of the logins. */
    public void review() {
        int losses = losses();
        if (losses != knownLosses && login.keyDigest().isEmpty()) {
            knownLosses = losses;
            Arrays.setAll(firstTrustedTurns, shard -> core.shards[shard].sessionOrderQueue.nextTurn());
        }
    }

    /** It holds for a closed session too, whose cancels would otherwise go on. */
    public boolean disowns(int shard, long turn) {
        return turn < firstTrustedTurns[shard] || hasEnded();
    }

    public boolean hasEnded() {
        int version = core.logins().version();
        if (version != checkedVersion) {
            checkedVersion = version;
            Login now = core.logins().renew(login);
            hasEnded |= now == null || !now.role().trades();
        }
        return hasEnded;
    }

    private int losses() {
        return core.logins().keysLostBy(login.firm().id());
    }
}
