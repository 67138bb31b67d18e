package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fix.wire.Tag;
import halyard.orders.Site;
import halyard.venue.Service;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** A FIX session that is behind with its reading goes on sending, and has its answers from a replay. */
final class FixSlowReaderTest extends FixScenario {
    private static final Pattern MESSAGE = Pattern.compile("8=FIX.*?\\|10=\\d+\\|");
    private static final int CLIENTS_ZONE = Site.COUNT;
    /** More than the gateway has room for at once. */
    private static final int ORDERS = 300;

    /** The replay brings the cancels' acks behind a refusal, which waits for its order's state. */
    @Test
    void nothingThatWasSequencedIsRejected() {
        List<String> messages = cancelBehindAReplay(ORDERS, 1);

        assertThat(messages).noneMatch(message -> message.contains("|35=j|"));
        assertThat(messages).filteredOn(message -> message.contains("|150=4|")).hasSize(ORDERS);
    }

    /** The report answers only one of them, and nothing says which of them was sequenced. */
    @Test
    void ofTwoWithOneIdTheOtherIsAtWorstInDoubt() {
        assertThat(cancelBehindAReplay(2 * ORDERS, 2))
                .filteredOn(message -> message.contains("|35=j|"))
                .isNotEmpty()
                .allMatch(message -> message.contains("=IN_DOUBT|"));
    }

    /** The core refuses to look up so many attempts at one action at once. */
    @Test
    void andSoAreManyWithOneId() {
        assertThat(cancelBehindAReplay(2 * ORDERS, 2 * ORDERS))
                .filteredOn(message -> message.contains("|35=j|"))
                .isNotEmpty()
                .allMatch(message -> message.contains("=IN_DOUBT|"));
    }

    private List<String> cancelBehindAReplay(int cancels, int copies) {
        logOnByFix(Site.SOUTH, 2).sendFix(2, "D", "11=gone" + TERMS + "|59=3");
        TextCaller earlier = logOnByFix(Site.NORTH, 1);
        for (int i = 0; i < ORDERS; i++) {
            earlier.sendFix(1, "D", "11=o" + i + TERMS);
            run(1);
        }
        run(100);
        TextCaller client = logOnAndStopReading();

        client.sendFix(1, "F", "11=late|41=gone|1=1|55=I1|54=1");
        for (int i = 0; i < cancels; i++) {
            client.sendFix(1, "F", "11=c%d|41=o%<d|1=1|55=I1|54=1".formatted(i / copies));
            run(1);
        }
        run(100);
        network.heal();
        run(2000);

        return MESSAGE.matcher(client.heard).results().map(MatchResult::group).toList();
    }

    private TextCaller logOnAndStopReading() {
        network.setWindow(16 << 10);
        var client = new TextCaller(venue, Site.NORTH, Service.FIX, CLIENTS_ZONE);
        run(5);
        client.sendFix(1, "A", "98=0|108=30|141=Y|554=" + SimulatedVenue.KEY + "|" + Tag.REPLAY_ALL + "=Y");
        venue.await("the logon", 5 * SimulatedVenue.SECOND, () -> client.heard.indexOf("|35=A|") >= 0);
        network.block(NORTH, CLIENTS_ZONE);
        run(500);
        return client;
    }
}
