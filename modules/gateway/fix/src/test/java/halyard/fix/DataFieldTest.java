package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.orders.Site.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quickfix.ConfigError;
import quickfix.DataDictionary;

class DataFieldTest extends SharedVenue {
    private static final String DATA = "a|44=9|10=000|8=FIX.4.4|9=5|\u00ff" + "x".repeat(1000);

    @Test
    void encodedTextMayHoldAnyBytes() {
        try (var client = venue().trader(NORTH)) {
            String order = order("a", 1, venue().newSymbol(), "buy", "1", "5");

            client.ask(order + "|347=UTF-8|354=" + DATA.length() + "|355=" + DATA)
                    .has("150=0|44=5.00");
        }
    }

    @Test
    void everyDataFieldOfTheStandardIsReadByItsLength() throws ConfigError {
        var dictionary = new DataDictionary("FIX44.xml");
        List<Integer> tags =
                IntStream.range(1, 1000).filter(dictionary::isDataField).boxed().toList();
        assertThat(tags).hasSize(16);
        try (var client = venue().trader(NORTH)) {
            for (int tag : tags) {
                int lengthTag = tag == 89 ? 93 : tag - 1;
                client.ask("35=1|%d=%d|%d=%s|112=t%d".formatted(lengthTag, DATA.length(), tag, DATA, tag))
                        .has(tag == 89 || tag == 213 ? "35=0|112=t" + tag : "35=3|373=2|371=" + lengthTag);
            }
        }
    }

    @Test
    void aLogonMayCarryRawData() {
        try (var client = new RawClient(venue().address(NORTH), venue().newSession())) {
            client.logOn(TestVenue.ACME_KEY, "95=3|96=a|b").has("35=A");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "354=2|355=a|b, 371=354|373=5",
        "354=9999999999|355=a|b, 371=354|373=5",
        "354=-1|355=a, 371=354|373=5",
        "355=a|b, 371=|373=6",
        "58=a|b, 371=|373=6",
        "|58=a, 371=|373=6",
        "362=3|363=a|b, 371=362|373=2"
    })
    void aMessageThatCannotBeReadIsRejectedAndBlocksNothing(String fields, String reject) {
        String order = order("a", 1, venue().newSymbol(), "buy", "1", "5");
        try (var client = venue().trader(NORTH)) {
            client.ask(order + "|" + fields).has("35=3|" + reject);

            client.ask(order).has("150=0|20002=1");
        }
    }
}
