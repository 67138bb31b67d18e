package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;
import static halyard.orders.Site.WEST;

import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replace may repeat its order's terms or leave them out, and is invalid if it states others. */
class ReplaceTermsTest extends SharedVenue {
    private final String date = LocalDate.now(ZoneOffset.UTC).plusDays(2).format(DateTimeFormatter.BASIC_ISO_DATE);

    @ParameterizedTest
    @CsvSource({
        "40=2|44=5|20050=2, 40=2|44=6|20050=1, false",
        "40=2|44=5|20050=2, 40=2|44=6|20050=2, true",
        "40=2|44=5|20050=2, 40=2|44=6, true",
        "40=2|44=5, 40=2|44=6|20050=1, true",
        "40=2|44=5, 40=2|44=6|59=0, false",
        "40=2|44=5|59=0, 40=2|44=6|59=0, true",
        "40=3|99=7, 40=2|44=6, false",
        "40=4|99=7|44=5, 40=2|44=6, false",
        "40=3|99=7, 40=4|99=7|44=6, true",
        "40=2|44=5|59=6|126=DATE-12:00:00.123456, 40=2|44=6|59=6|126=DATE-12:00:00.123, true",
        "40=2|44=5|59=6|126=DATE-12:00:00.123456, 40=2|44=6|59=6|126=DATE-12:00:00.123456, true",
        "40=2|44=5|59=6|126=DATE-12:00:00.123456, 40=2|44=6|59=6|126=DATE-12:00:00.123999, false"
    })
    void theAnswerIsTheSameFromAnySession(String had, String stated, boolean fits) {
        String scope = "|1=1|54=1|38=5|55=" + venue().newSymbol() + "|";
        String replace = "35=G|41=a" + scope + stated.replace("DATE", date);
        String answer = fits ? "150=5" : "35=9|39=0|20002=";
        try (var owner = venue().trader(NORTH);
                var other = venue().trader(SOUTH)) {
            owner.ask("35=D|11=a" + scope + had.replace("DATE", date)).has("150=0");
            owner.ask(replace + "|11=b").has(answer);
            other.ask(replace + "|11=c").has(answer);
        }
    }

    @Test
    void aStopThatHasEndedIsNotTakenForParkedWhileItsRepeatIsOnItsWay() {
        String scope = "|1=1|54=1|38=5|55=" + venue().newSymbol();
        String stop = "35=D|11=a|40=3|99=7" + scope;
        try (var owner = venue().trader(NORTH);
                var other = venue().trader(WEST)) {
            owner.ask(stop).has("150=0");
            owner.ask("35=F|11=c|41=a" + scope).has("150=4");
            other.send(stop);
            other.send("35=G|11=b|41=a|40=2|44=6" + scope);

            other.next().has("11=a|97=Y");
            other.next().has("35=9|20007=REFUSED_NO_OPEN_ORDER");
        }
    }

    @Test
    void aStopThatWasTriggeredUnseenIsReplacedAsALimitOrder() {
        String symbol = venue().newSymbol();
        String scope = "|1=1|54=1|38=5|55=" + symbol;
        try (var owner = venue().trader(NORTH);
                var other = venue().trader(NORTH);
                var rival = venue().rival(NORTH)) {
            owner.ask("35=D|11=a|40=4|99=7|44=4" + scope).has("150=0");
            owner.ask("35=G|11=b|41=a|40=4|99=7|44=5" + scope).has("150=5");
            owner.logOut();
            rival.ask(order("s", 101, symbol, "sell", "1", "7"));
            rival.ask(order("b", 102, symbol, "buy", "1", "7"));

            other.ask("35=G|11=c|41=b|40=2|44=6" + scope).has("150=5|40=2|44=6.00");
        }
    }
}
