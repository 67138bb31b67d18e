package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.fix.RawClient.wrap;
import static halyard.fix.TestVenue.ACME_KEY;
import static halyard.orders.Site.NORTH;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.FIXConfig;
import com.paritytrading.philadelphia.FIXMessageParser;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import org.junit.jupiter.api.Test;

/** What an engine with its default settings can read, and expects of its counterparty. */
class StockEngineLimitsTest extends SharedVenue {
    @Test
    void philadelphiaReadsARetryableReject() throws IOException {
        try (var client = venue().trader(NORTH)) {
            client.clock = () ->
                    DateTimeFormatter.ofPattern("uuuuMMdd-HH:mm:ss.SSS").format(LocalDateTime.now(ZoneOffset.UTC));
            client.ask(order("prompt", 1, venue().newSymbol(), "buy", "1", "5")).has("150=0");
            client.expectNothingMore();
            String late = order("a", 1, venue().newSymbol(), "buy", "1", "5") + "|43=Y|122=20200105-05:00:00.000";

            assertStockPhiladelphiaReads(
                    client.ask(late).has("35=j|20020=OVERLOAD").says("same ClOrdID"));
        }
    }

    @Test
    void philadelphiaReadsOtherRefusals() throws IOException {
        try (var client = venue().trader(NORTH)) {
            String symbol = venue().newSymbol();

            assertStockPhiladelphiaReads(
                    client.ask("35=F|11=c|41=none|1=1|55=" + symbol).has("35=9"));
            assertStockPhiladelphiaReads(
                    client.ask(order("a", 1, symbol, "buy", "1", "1e3")).says("plain decimal"));
        }
    }

    @Test
    void theLongestTestReqIdComesBackWhole() {
        try (var client = venue().trader(NORTH)) {
            client.ask("35=1|112=" + "x".repeat(511)).has("35=0|112=" + "x".repeat(511));
        }
    }

    @Test
    void aResetStartsAtOneWhateverTheLogonExpects() {
        try (var client = new RawClient(venue().address(NORTH), venue().newSession())) {
            client.ask("35=A|98=0|108=30|141=Y|789=57|554=" + ACME_KEY).has("35=A|34=1|141=Y|789=2");
        }
    }

    @Test
    void aDuplicateFromALeapSecondIsIgnoredLikeAnyOther() {
        int session = venue().newSession();
        try (var client = RawClient.loggedOn(venue().address(NORTH), ACME_KEY, session)) {
            client.sendBytes(wrap("35=0|49=" + session + "|56=HALYARD|34=1|43=Y|52=" + RawClient.TIME
                    + "|122=20261231-23:59:60.500"));

            client.expectNothingMore();
        }
    }

    private static void assertStockPhiladelphiaReads(Received message) throws IOException {
        String fields = message.toString();
        String wire = wrap(fields.substring(fields.indexOf("35="), fields.lastIndexOf("|10=")));
        var parser = new FIXMessageParser(FIXConfig.DEFAULTS, read -> {});

        assertThat(parser.parse(ByteBuffer.wrap(wire.getBytes(ISO_8859_1)))).isTrue();
    }
}
