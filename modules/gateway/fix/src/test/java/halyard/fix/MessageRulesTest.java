package halyard.fix;

import static halyard.fix.RawClient.TIME;
import static halyard.fix.RawClient.order;
import static halyard.fix.RawClient.wrap;
import static halyard.orders.Site.NORTH;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What FIX 4.4 says of a single message's header and tags. */
class MessageRulesTest extends SharedVenue {
    @ParameterizedTest
    @CsvSource({
        "35=0|49=ME|34=2|52=NOW, 371=56|373=1",
        "35=0|49=ME|56=|34=2|52=NOW, 371=56|373=4",
        "35=1|112=x|49=ME|56=HALYARD|34=2|52=NOW, 371=49|373=14",
        "35=0|HEADER|0=x, 371=0|373=0",
        "35=0|HEADER|-7=x, 371=-7|373=0",
        "35=0|HEADER|6000=x, 371=6000|373=0",
        "35=0|HEADER|44=1, 371=44|373=2",
        "35=1|HEADER|112=a|112=b, 371=112|373=13",
        "35=ZZ|HEADER, 372=ZZ|373=11",
        "35=D|HEADER|ORDER|40=2|44=+5, 371=44|373=6",
        "35=D|HEADER|ORDER|40=z, 371=40|373=5",
        "35=D|HEADER|ORDER|40=1|453=2|448=a|452=3, 371=453|373=16",
        "35=D|HEADER|ORDER|40=1|453=1|448=a|802=2|523=b, 371=802|373=16",
        "35=D|HEADER|ORDER|40=1|423=1, 371=423|373=5",
        "35=D|HEADER|ORDER|40=1|65=B, 371=65|373=2",
        "35=D|HEADER|ORDER|40=1|110=1, 371=110|373=2",
        "35=0|HEADER|115=FUND|144=NY|129=, 371=129|373=4|128=FUND|145=NY|116="
    })
    void aWrongMessageGetsItsRejectAndUsesUpItsNumber(String fields, String reject) {
        try (var client = venue().trader(NORTH)) {
            client.sendBytes(wrap(spelt(fields, client)));

            client.number = 3;
            client.next().has("35=3|45=2|" + reject);
            client.expectNothingMore();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "453=2|448=a|447=D|452=11|802=2|523=x|803=9|523=y|803=1|448=b|452=3|802=0",
                "107=Acme Inc|461=ESXXXX|460=5|454=2|455=US1|456=4|455=X|456=1",
                "581=1|529=1|582=4|376=c|377=N|47=A|109=client|1028=N",
                "63=0|114=N|423=2|854=0|77=O|12=0.5|13=3|75=20270105"
            })
    void descriptiveTagsAreIgnored(String tags) {
        String symbol = venue().newSymbol();
        try (var client = venue().trader(NORTH)) {
            client.ask(order("a", 1, symbol, "buy", "1", "5") + "|" + tags).has("150=0");
            client.ask("35=F|11=c|41=a|1=1|40=2|44=5|55=" + symbol + "|" + tags).has("150=4");
        }
    }

    @Test
    void aMarketOrderMayHavePriceZero() {
        try (var client = venue().trader(NORTH)) {
            client.ask("35=D|11=a|1=1|54=1|38=1|40=1|44=0.00|55=" + venue().newSymbol())
                    .has("150=0|40=1");
        }
    }

    @Test
    void aDuplicateMustSayWhenItWasFirstSent() {
        try (var client = venue().trader(NORTH)) {
            client.expectNothingMore();

            client.sendBytes(wrap(spelt("35=0|HEADER|43=Y", client)));
            client.next().has("35=3|371=122|373=1");
            client.expectNothingMore();

            client.sendBytes(wrap(spelt("35=0|HEADER|43=Y|122=20270105-06:00:01", client)));
            client.next().has("35=3|373=10");
            client.next().has("35=5");
        }
    }

    @Test
    void aResetIgnoresItsOwnNumberButMayNotGoBack() {
        try (var client = venue().trader(NORTH)) {
            client.number = 0;
            client.send("35=4|36=40");
            client.ask("35=4|36=39").has("35=3|373=5");
            client.number = 40;
            client.expectNothingMore();
        }
    }

    @Test
    void anotherBeginStringEndsTheSession() {
        try (var client = venue().trader(NORTH)) {
            client.sendBytes(client.frame("35=0").replace("FIX.4.4", "FIX.4.2"));
            client.next().has("35=5").says("BeginString");
        }
    }

    private static String spelt(String fields, RawClient client) {
        return fields.replace("HEADER", "49=ME|56=HALYARD|34=2|52=NOW")
                .replace("ORDER", "11=a|1=1|55=S60|54=1|38=1")
                .replace("ME", client.sender)
                .replace("NOW", TIME);
    }
}
