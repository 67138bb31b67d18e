package halyard.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.orders.TradingState;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Plays chain-stories.txt on each kind of connection that follows chains. */
final class ChainStoriesTest extends FixScenario {
    private static final String SCOPE = "'account': 1, 'instrument': 'I1', ";
    private static final String EXPIRED = ", 'deadline_ns': 1, 'resubmission': false";

    private record Step(String kind, String id, String namedId, boolean isRejected) {
        static Step of(String text) {
            String[] words = (text.replace(" !", "") + " - -").split(" ", -1);
            return new Step(words[0], words[1], words[2], text.endsWith("!"));
        }

        boolean isAmendment() {
            return kind.equals("replace") || kind.equals("cancel");
        }

        int price() {
            return kind.equals("other") ? 4 : 5;
        }
    }

    /** Sends a step, and returns what marks a retryable reject. */
    private interface Dialect {
        String send(Step step);
    }

    private int requests;

    static List<String> stories() throws IOException {
        try (InputStream in = Objects.requireNonNull(ChainStoriesTest.class.getResourceAsStream("chain-stories.txt"))) {
            return new String(in.readAllBytes(), UTF_8)
                    .lines()
                    .filter(line -> !line.isEmpty() && !line.startsWith("#"))
                    .toList();
        }
    }

    @ParameterizedTest
    @MethodSource("stories")
    void overFix(String story) {
        TextCaller client = logOnByFix(Site.SOUTH, 1);
        play(story, client, step -> {
            String names = "11=" + step.id + (step.isAmendment() ? "|41=" + step.namedId : "") + "|1=1|55=I1|54=1";
            if (step.kind.equals("cancel")) {
                client.sendFix(1, "F", names);
            } else {
                client.sendFix(1, step.isAmendment() ? "G" : "D", names + "|38=1|40=2|44=" + step.price());
            }
            return "|20020=";
        });
    }

    @ParameterizedTest
    @MethodSource("stories")
    void overAWebSocket(String story) {
        playOverAWebSocket(story, false);
    }

    @ParameterizedTest
    @MethodSource("stories")
    void overAWebSocketWithTheClientsOwnTags(String story) {
        playOverAWebSocket(story, true);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "new a, replace b a !, new a, cancel c b",
                "new a, new a, replace b a !, cancel c b",
                "new a !, replace b a !, new a, new a, cancel c b"
            })
    void withOwnTagsAndNoAckBeforeTheCancel(String story) {
        TextCaller client = logOnByWebSocket();
        run(500);
        for (Step step : Stream.of(story.split(", ")).map(Step::of).toList()) {
            client.sendMessage(message(step, true) + (step.isRejected ? EXPIRED : ""));
        }
        run(500);

        assertThat(client.heard).contains("\"reject\"", "\"outcome\":\"rested\"");
        assertThat(openOrders()).as("after " + client.heard).isEmpty();
    }

    /** The first attempt runs out on its way to the primary, and the third is a repeat. */
    @Test
    void withOwnTagsAndAnyOfThreeAttemptsSequenced() {
        TextCaller client = logOnByWebSocket();
        run(500);
        network.setDelay(Site.SOUTH.ordinal(), NORTH, 60 * SimulatedVenue.MS, 0);
        Step order = Step.of("new a");

        client.sendMessage(message(order, true) + ", 'deadline_ns': " + deadlineIn(40) + ", 'resubmission': false");
        client.sendMessage(message(Step.of("replace b a"), true) + EXPIRED);
        client.sendMessage(message(order, true));
        client.sendMessage(message(order, true));
        client.sendMessage(message(Step.of("cancel c b"), true));
        run(1500);

        assertThat(client.heard).contains("\"outcome\":\"rested\"");
        assertThat(openOrders()).as("after " + client.heard).isEmpty();
    }

    private long deadlineIn(long ms) {
        return venue.gateway(Site.SOUTH).loop().nanoTime() + ms * SimulatedVenue.MS;
    }

    private void playOverAWebSocket(String story, boolean hasOwnTags) {
        TextCaller client = logOnByWebSocket();
        play(story, client, step -> {
            client.sendMessage(message(step, hasOwnTags));
            return "\"reject\"";
        });
    }

    private TextCaller logOnByWebSocket() {
        TextCaller client = dial(Site.SOUTH);
        client.becomeWebSocket();
        run(50);
        client.sendMessage("'type': 'logon', 'session': 1, 'key': '" + SimulatedVenue.KEY + "'");
        venue.await("the logon", 5 * SimulatedVenue.SECOND, () -> client.heard.indexOf("logon_accepted") >= 0);
        return client;
    }

    private String message(Step step, boolean hasOwnTag) {
        String head = "'type': '%s', 'request': %d, ".formatted(step.isAmendment() ? step.kind : "new", ++requests);
        return head + (hasOwnTag ? "'attempt_tag': " + (1000 - requests) + ", " : "") + json(step);
    }

    private void play(String story, TextCaller client, Dialect dialect) {
        String[] stepsAndEnd = story.split(" => ?", -1);
        run(500);
        for (Step step : Stream.of(stepsAndEnd[0].split(", ")).map(Step::of).toList()) {
            switch (step.kind) {
                case "halt" -> setTrading(TradingState.HALTED);
                case "open" -> setTrading(TradingState.OPEN);
                case "elsewhere" -> dial(Site.WEST).post("", "'session': 1, " + json(step));
                default -> send(step, client, dialect);
            }
            run(500);
        }

        assertThat(String.join(" ", openOrders())).as("after " + client.heard).isEqualTo(stepsAndEnd[1]);
    }

    private void send(Step step, TextCaller client, Dialect dialect) {
        client.heard.setLength(0);
        if (!step.isRejected) {
            dialect.send(step);
            return;
        }
        venue.replicasOf(0).forEach(replica -> replica.loop().pause());
        run(1500);
        String reject = dialect.send(step);
        run(1800);
        assertThat(client.heard).contains(reject).doesNotContain("IN_DOUBT");
        venue.replicasOf(0).forEach(replica -> replica.loop().resume());
        run(3000);
    }

    private static String json(Step step) {
        return SCOPE + "'client_id': '" + step.id + "'"
                + (step.isAmendment() ? ", 'ref_id': '" + step.namedId + "'" : ", 'side': 'buy'")
                + (step.kind.equals("cancel") ? "" : ", 'quantity': 1, 'price': " + step.price());
    }

    private void setTrading(TradingState state) {
        var answers = new ArrayList<String>();
        Operator.changeRules(
                venue, venue.primaryOf(0).orElseThrow(), List.of(new Setting.Trading(1, state)), answers::add);
        run(500);
        assertThat(answers).containsExactly("");
    }

    private List<String> openOrders() {
        TextCaller caller = dial(Site.WEST);
        caller.get("/v1/orders?account=1");
        run(500);
        assertThat(caller.heard).contains("\"orders\"");
        return Pattern.compile("\"client_id\":\"(\\w+)\"")
                .matcher(caller.heard)
                .results()
                .map(id -> id.group(1))
                .sorted()
                .toList();
    }

    private TextCaller dial(Site site) {
        serveFix(site);
        var caller = new TextCaller(venue, site);
        run(5);
        return caller;
    }
}
