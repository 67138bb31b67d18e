package halyard.fix;

import halyard.adapter.QuietClient;
import halyard.events.EventReader;
import halyard.gateway.core.EndCause;
import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.Login;
import halyard.gateway.core.Lookup;
import halyard.gateway.core.Notes;
import halyard.gateway.core.Session;
import halyard.orders.Action;
import halyard.orders.RejectCause;
import halyard.orders.SessionKey;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Finds the session's number for a SenderCompID that is a name. The name is journalled under the first free number from
 * its hash on, as a mark is. An ID keeps its first use, so every gateway finds the same number, and no two names share one.
 * A SenderCompID that is one of those numbers claims it likewise, since two that shared marks would lose reports.
 */
final class NameClaim extends QuietClient implements Lookup {
    static final int FIRST_NUMBER = SessionKey.FIRST_FOR_NAMES;
    static final int NUMBERS = SessionKey.NUMBERS_FOR_NAMES;

    private static final int KINDS_OF_SESSION = 2;

    private final FixServer server;
    private final Connection connection;
    private final GatewayCore core;
    private final Login login;
    private final Logon logon;
    private final String owner;
    private final IntConsumer onNumber;
    private final Session session;
    private final long startedNs;
    private int taken;
    /** Of the number in hand. Its sessions for orders and for a drop copy each have marks of their own. */
    private int kindsWithoutMarks;

    private boolean hasMarks;
    private boolean asking;
    private boolean found;
    private boolean ended;

    NameClaim(
            FixServer server, Connection connection, GatewayCore core, Login login, Logon logon, IntConsumer onNumber) {
        this.server = server;
        this.connection = connection;
        this.core = core;
        this.login = login;
        this.logon = logon;
        this.onNumber = onNumber;
        owner = logon.session() == 0 ? logon.senderCompId() : Integer.toString(logon.session());
        startedNs = core.awakeNs();
        session = core.open(login, 0, List.of(), this);
        server.stir(this::advance);
    }

    static boolean isNeededFor(Logon logon) {
        return logon.session() == 0 || SessionKey.mayBeGivenToAName(logon.session());
    }

    void close() {
        if (!ended) {
            ended = true;
            session.close();
        }
    }

    @Override
    public void onTick() {
        server.stir(this::advance);
    }

    @Override
    public void onFound(EventReader event) {
        found = Notes.textOfClaim(owner).equals(event.action.refId.toString());
        taken += found ? 0 : 1;
        kindsWithoutMarks = 0;
        hasMarks = false;
        asking = false;
        server.stir(this::advance);
    }

    @Override
    public void onMissing() {
        asking = false;
    }

    @Override
    public void onFailed(RejectCause cause) {
        asking = false;
    }

    @Override
    public void onEnded(EndCause cause, String reason) {
        connection.logOut(reason);
    }

    private void advance() {
        if (ended) {
            return;
        }
        int number = logon.session() != 0
                ? logon.session()
                : FIRST_NUMBER + Math.floorMod((long) logon.senderCompId().hashCode() + taken, NUMBERS);
        if (found) {
            close();
            onNumber.accept(number);
        } else if (taken > 0 && logon.session() != 0) {
            connection.logOut(Notes.refusalOf(number));
        } else if (taken == NUMBERS) {
            connection.logOut("the firm has used " + NUMBERS + " names; use one of them, or a number");
        } else if (core.awakeNs() - startedNs > FixSession.LOGON_LIMIT_NS) {
            connection.logOut("the shard that keeps sessions' names has not answered; log on again");
        } else if (!asking) {
            claim(number);
        }
    }

    /** Sessions of 0.1.0 have marks and no claim. A name that meets one makes that claim for it, and so moves on. */
    private void claim(int number) {
        Action note =
                Notes.claim(core, server.venue(), login.firm(), number, hasMarks ? Integer.toString(number) : owner);
        if (note == null) {
            return;
        }
        asking = true;
        if (logon.session() == 0 && !hasMarks && kindsWithoutMarks < KINDS_OF_SESSION) {
            note.clientId.setText(MarkStore.stemOf(login.firm(), kindsWithoutMarks > 0, number) + 1);
            session.lookUp(note, new FirstMark());
        } else {
            session.keep(note, this);
        }
    }

    private final class FirstMark implements Lookup {
        @Override
        public void onFound(EventReader event) {
            hasMarks = true;
            goOn();
        }

        @Override
        public void onMissing() {
            kindsWithoutMarks++;
            goOn();
        }

        @Override
        public void onFailed(RejectCause cause) {
            asking = false;
        }

        private void goOn() {
            asking = false;
            server.stir(NameClaim.this::advance);
        }
    }
}
