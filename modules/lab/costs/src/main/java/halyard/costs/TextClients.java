package halyard.costs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import halyard.adapter.TextAdapter;
import halyard.adapter.WarmUpScript;
import halyard.orders.Action;
import halyard.orders.Outcome;
import halyard.venue.Instrument;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The FIX or WebSocket sessions of a {@link Rig}. They confirm no report, so they cause no FIX marks. */
final class TextClients {
    private static final long STEP_NS = 100_000;
    private static final long GREETING_NS = 100_000_000;
    private static final long MAX_WAIT_NS = 1_000_000_000;

    private record Session(WarmUpScript script, Rig.Connection connection) {
        void send(String text) {
            connection.send(text.getBytes(ISO_8859_1), text.length());
        }
    }

    private final Rig rig;
    private final List<Session> sessions = new ArrayList<>();
    private final StringBuilder heard = new StringBuilder();
    private int unanswered;

    TextClients(Rig rig, TextAdapter adapter, int count) {
        this.rig = rig;
        for (int i = 0; i < count; i++) {
            int number = 1 + i / Rig.FIRMS;
            sessions.add(new Session(
                    adapter.warmUpScripts(Rig.keyOf(1 + i % Rig.FIRMS), number).get(0),
                    rig.connect(
                            number % Rig.GATEWAYS,
                            (bytes, length) -> heard.append(new String(bytes, 0, length, ISO_8859_1)))));
        }
        rig.advance(0);
        List<List<String>> greetings =
                sessions.stream().map(session -> session.script.greetings()).toList();
        for (int step = 0; step < greetings.get(0).size(); step++) {
            for (int i = 0; i < count; i++) {
                sessions.get(i).send(greetings.get(i).get(step));
            }
            for (long ns = 0; ns < GREETING_NS; ns += 10 * STEP_NS) {
                rig.advance(10 * STEP_NS);
            }
        }
        heard.setLength(0);
    }

    /** An account always uses one session. */
    void send(Action action) {
        int firm = (action.account - 1) / Rig.ACCOUNTS_PER_FIRM;
        Session session = sessions.get(action.account % (sessions.size() / Rig.FIRMS) * Rig.FIRMS + firm);
        session.send(session.script.request(action, new Instrument(action.instrument, "I" + action.instrument), false));
        unanswered++;
    }

    /** Throws unless all that was sent is acked with this outcome. */
    void await(Outcome outcome) {
        for (long waitedNs = 0; countOf(outcome) < unanswered && waitedNs < MAX_WAIT_NS; waitedNs += STEP_NS) {
            rig.advance(STEP_NS);
        }
        if (countOf(outcome) != unanswered) {
            throw new IllegalStateException(countOf(outcome) + " of " + unanswered + " actions were " + outcome + ": "
                    + heard.substring(0, Math.min(heard.length(), 1000)));
        }
        unanswered = 0;
        heard.setLength(0);
    }

    private int countOf(Outcome outcome) {
        return countOf("=" + outcome + "\1")
                + countOf("\"outcome\":\"" + outcome.name().toLowerCase(Locale.ROOT) + '"');
    }

    private int countOf(String text) {
        int count = 0;
        for (int at = heard.indexOf(text); at >= 0; at = heard.indexOf(text, at + 1)) {
            count++;
        }
        return count;
    }
}
