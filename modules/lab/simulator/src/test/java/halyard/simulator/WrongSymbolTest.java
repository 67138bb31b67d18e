package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import halyard.venue.Service;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An ID belongs to its account and symbol. Where those have no such order, a FIX refusal says so, whatever else is going on. */
final class WrongSymbolTest extends FixScenario {
    private static final String[] NO_ORDER = {"|35=9|", "|37=NONE|", "|39=8|", "|102=1|"};

    @Test
    void everyIdOfALiveOrderNamesNothingUnderAnotherSymbol() {
        TextCaller owner = logOnByFix(Site.NORTH, 1);
        assertThat(ask(owner, "D", "11=a" + TERMS)).contains("|150=0|");
        assertThat(ask(owner, "G", "11=a1|41=a" + TERMS)).contains("|150=5|");
        assertThat(ask(owner, "G", "11=a2|41=a1" + TERMS)).contains("|150=5|");
        assertThat(cancelUnderTheWrongSymbol(owner, "a")).contains(NO_ORDER);

        TextCaller again = logOnByFix(Site.SOUTH, 1);
        assertThat(cancelUnderTheWrongSymbol(again, "a1")).contains(NO_ORDER);
        TextCaller colleague = logOnByFix(Site.NORTH, 2);
        colleague.sendFix(2, "F", "11=theirs|41=a2|1=1|55=I2");
        run(500);
        assertThat(colleague.heard).contains(NO_ORDER);

        assertThat(ask(again, "F", "11=right|41=a1|1=1|55=I1")).contains("|150=4|", "|41=a2|");
    }

    @Test
    void theAnswerNeedsNoOtherShard() {
        ask(logOnByFix(Site.NORTH, 1), "D", "11=a" + TERMS);
        List.of(Site.values()).forEach(site -> venue.replica(site, 0).kill());

        assertThat(cancelUnderTheWrongSymbol(logOnByFix(Site.SOUTH, 1), "a")).contains(NO_ORDER);
    }

    @Test
    void aReplayedRefusalIsNotAboutAnOrderThatTookItsIdLater() {
        TextCaller client = logOnByFix(Site.NORTH, 1);
        assertThat(cancelUnderTheWrongSymbol(client, "7")).contains(NO_ORDER);
        assertThat(ask(client, "G", "11=early|41=7" + TERMS)).contains(NO_ORDER);
        assertThat(ask(client, "D", "11=7" + TERMS)).contains("|150=0|");

        serveFix(Site.SOUTH);
        var again = new TextCaller(venue, Site.SOUTH, Service.FIX);
        run(5);
        again.sendFix(1, "A", "98=0|108=30|141=Y|20030=Y|554=" + SimulatedVenue.KEY);
        run(1000);

        assertThat(again.heard.toString().split("8=FIX"))
                .filteredOn(message -> message.contains("|35=9|"))
                .hasSize(2)
                .allSatisfy(refusal -> assertThat(refusal).contains(NO_ORDER));
    }

    private String cancelUnderTheWrongSymbol(TextCaller client, String id) {
        return ask(client, "F", "11=cancel-" + id + "|41=" + id + "|1=1|55=I2");
    }
}
