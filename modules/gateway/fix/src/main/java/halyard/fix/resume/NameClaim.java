package halyard.fix.resume;

import halyard.fix.session.FixThread;
import halyard.fix.session.Logon;
import halyard.gateway.base.EndCause;
import halyard.gateway.directory.Login;
import halyard.gateway.session.FormerNotes;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.NumberOwner;
import halyard.gateway.session.QuietClient;
import halyard.gateway.session.Session;
import halyard.orders.SessionKey;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Finds the session's number for a SenderCompID that is a name. The name is journalled under the first free number from
 * its hash on. A number keeps its first owner, so every gateway finds the same number, and no two names share one.
 * A SenderCompID that is one of those numbers claims it likewise, since two that shared marks would lose reports.
 */
public final class NameClaim extends QuietClient {
    public static final int FIRST_NUMBER = SessionKey.FIRST_FOR_NAMES;
    public static final int NUMBERS = SessionKey.NUMBERS_FOR_NAMES;

    /** Numbered names hash to runs, so a name may be hundreds of numbers from its first. */
    private static final int MAX_AT_ONCE = 64;

    private final FixThread thread;
    private final Consumer<String> logOut;
    private final GatewayCore core;

    private final Logon logon;
    private final String owner;
    private final IntConsumer onNumber;
    private final Session session;
    private final long startedNs;
    /** The claims of the number in hand, and of the next few. */
    private final ArrayDeque<NumberOwner> claims = new ArrayDeque<>();

    private int taken;
    private boolean stirred;
    private boolean ended;

    public NameClaim(FixThread thread, Login login, Logon logon, IntConsumer onNumber, Consumer<String> logOut) {
        this.thread = thread;
        this.logOut = logOut;
        core = thread.core;

        this.logon = logon;
        this.onNumber = onNumber;
        owner = logon.session() == 0 ? logon.senderCompId() : Integer.toString(logon.session());
        startedNs = core.awakeNs();
        session = core.open(login, 0, List.of(), this);
        stir();
    }

    public static boolean isNeededFor(Logon logon) {
        return logon.session() == 0 || SessionKey.mayBeGivenToAName(logon.session());
    }

    public void close() {
        if (!ended) {
            ended = true;
            session.close();
        }
    }

    @Override
    public void onTick() {
        stir();
    }

    @Override
    public void onEnded(EndCause cause, String reason) {
        logOut.accept(reason);
    }

    private void stir() {
        if (!stirred) {
            stirred = true;
            thread.stir(this::advance);
        }
    }

    private void advance() {
        stirred = false;
        while (!ended && isDecided()) {
            if (owner.equals(claims.remove().owner())) {
                close();
                onNumber.accept(numberAt(taken));
            } else if (logon.session() != 0) {
                logOut.accept(NumberOwner.refusalOf(logon.session()));
            } else if (++taken == NUMBERS) {
                logOut.accept("the firm has used " + NUMBERS + " names; use one of them, or a number");
            }
        }
        if (!ended && claims.element().awaitsNotes()) {
            logOut.accept(FormerNotes.UNCOPIED);
        } else if (!ended && core.awakeNs() - startedNs > Logon.LIMIT_NS) {
            logOut.accept("the shard that keeps sessions' names has not answered; log on again");
        }
    }

    /** Whether the number in hand has an owner by now. Only one that seems free is written. */
    private boolean isDecided() {
        if (claims.isEmpty()) {
            int end = Math.min(NUMBERS, taken + Math.min(MAX_AT_ONCE, 3 * taken + 1));
            for (int step = taken; step < end; step++) {
                claims.add(new NumberOwner(core.shards, session.firmId(), numberAt(step), this::stir));
            }
        }
        claims.forEach(NumberOwner::find);
        return claims.element().claim(owner);
    }

    private int numberAt(int step) {
        return logon.session() != 0
                ? logon.session()
                : FIRST_NUMBER + Math.floorMod((long) logon.senderCompId().hashCode() + step, NUMBERS);
    }
}
