package halyard.fix;

import halyard.adapter.QuietClient;
import halyard.events.EventReader;
import halyard.gateway.core.EndCause;
import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.Login;
import halyard.gateway.core.Lookup;
import halyard.gateway.core.Session;
import halyard.orders.Action;
import halyard.orders.RejectCause;
import java.util.List;
import java.util.function.IntConsumer;

/**
 * Finds the session's number for a SenderCompID that is a name. The name is journalled under the first free number from
 * its hash on, as a mark is. An ID keeps its first use, so every gateway finds the same number, and no two names share one.
 */
final class NameClaim extends QuietClient implements Lookup {
    static final int FIRST_NUMBER = 64_001;
    static final int NUMBERS = 1000;

    private final FixServer server;
    private final Connection connection;
    private final GatewayCore core;
    private final Login login;
    private final String name;
    private final String text;
    private final IntConsumer onNumber;
    private final Session session;
    private final long startedNs;
    private int taken;
    private boolean asking;
    private boolean found;
    private boolean ended;

    NameClaim(
            FixServer server, Connection connection, GatewayCore core, Login login, String name, IntConsumer onNumber) {
        this.server = server;
        this.connection = connection;
        this.core = core;
        this.login = login;
        this.name = name;
        this.onNumber = onNumber;
        text = "~n." + name;
        startedNs = core.awakeNs();
        session = core.open(login, 0, List.of(), this);
        server.stir(this::advance);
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
        found = text.equals(event.action.refId.toString());
        taken += found ? 0 : 1;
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
        int number = FIRST_NUMBER + Math.floorMod((long) name.hashCode() + taken, NUMBERS);
        if (found) {
            close();
            onNumber.accept(number);
        } else if (taken == NUMBERS) {
            connection.logOut("the firm has used " + NUMBERS + " names; use one of them, or a number");
        } else if (core.awakeNs() - startedNs > FixSession.LOGON_LIMIT_NS) {
            connection.logOut("the shard that keeps sessions' names has not answered; log on again");
        } else if (!asking) {
            claim(number);
        }
    }

    /** On the first shard that was seeded with an instrument. */
    private void claim(int number) {
        for (int shard = 0;
                shard < server.venue().shardCount() && core.definitionsOf(shard).isSeeded();
                shard++) {
            int instrument = core.definitionsOf(shard).firstInstrument();
            if (instrument != 0) {
                Action note = MarkStore.blankNote(server.venue(), login.firm(), instrument);
                note.clientId.setText("~fix." + login.firm().id() + ".n" + number);
                note.refId.setText(text);
                asking = true;
                session.keep(note, this);
                return;
            }
        }
    }
}
