package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.fix.TestVenue.ACME_KEY;
import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SessionLevelTest extends SharedVenue {
    @ParameterizedTest
    @CsvSource({
        "35=A|98=0|108=30|554=wrong, 1, 1, no firm has this key",
        "35=A|98=0|108=30, 1, 1, Password",
        "35=A|98=0|108=0|554=acme-key, 1, 1, HeartBtInt",
        "35=A|98=0|108=30|554=acme-key, 123456789012345678901234567890123, 1, up to 32",
        "35=A|98=0|108=30|554=acme-key|141=Y, 1, 9, 1 with ResetSeqNumFlag",
        "35=A|98=0|108=30|554=acme-key|20032=5, 1, 1, grace period",
        "35=0, 1, 1, Logon"
    })
    void aBadLogonIsToldWhy(String fields, String sender, int number, String words) throws IOException {
        try (var client = new RawClient(venue().address(NORTH), 1)) {
            client.sender = sender;
            client.number = number;
            client.ask(fields).has("35=5").says(words);
            client.expectClosed();
        }
    }

    @Test
    void anotherVersionOfFixIsToldWhy() {
        try (var client = new RawClient(venue().address(NORTH), 1)) {
            client.sendBytes(client.frame("35=A|98=0|108=30").replace("FIX.4.4", "FIX.4.2"));
            client.next().has("35=5").says("FIX.4.4");
        }
    }

    @Test
    void requestsMayFollowTheLogonAtOnceAndComeByteByByte() {
        try (var client = new RawClient(venue().address(NORTH), venue().newSession())) {
            String bytes = client.frame("35=A|98=0|108=30|554=" + ACME_KEY)
                    + client.frame(order("a", 1, venue().newSymbol(), "buy", "1", "5"));
            bytes.chars().forEach(next -> client.sendBytes(Character.toString(next)));

            client.next().has("35=A|34=1|108=30");
            client.next().has("35=8|150=0|11=a");
        }
    }

    @ParameterizedTest
    @CsvSource({"38=1, 38=2", "9=, 9=-", "9=, 9=1", "9=9, 9=1", "8=FIX, 8=FAX"})
    void aGarbledMessageIsIgnoredAndAskedForAgain(String right, String wrong) {
        String order = order("padding-1", 1, venue().newSymbol(), "buy", "1", "5");
        try (var client = venue().trader(NORTH)) {
            String sound = client.frame(order);
            assertThat(sound).contains(right);
            client.sendBytes(sound.replaceFirst(right, wrong));
            client.sendBytes(client.frame("35=0") + client.frame("35=0") + client.frame("35=0"));

            client.next().has("35=2|7=2|16=0");
            client.number = 2;
            client.ask(order.replace("35=D", "35=D|43=Y")).has("150=0|38=1.0|20002=1");
            client.send("35=4|43=Y|123=Y|36=6");
            client.number = 6;
            client.expectNothingMore();
        }
    }

    @ParameterizedTest
    @CsvSource({"4000, 0", "900000, 0", "900000, 9000", "20000, 9000"})
    void aBodyLengthThatIsTooGreatSwallowsNoLaterMessage(int claimed, int padding) {
        try (var client = venue().trader(NORTH)) {
            String wrong = client.frame("35=0|58=" + "x".repeat(padding)).replaceFirst("9=\\d+", "9=" + claimed);
            client.sendBytes(wrong + client.frame("35=1|112=behind"));

            if (padding == 0) {
                client.next().has("35=2|7=2");
                client.number = 2;
                client.send("35=4|43=Y|123=Y|36=3");
            } else {
                client.next().has("35=3").says("over the limit");
            }
            client.next().has("35=0|112=behind");
        }
    }

    @Test
    void aDuplicateIsIgnoredAndANumberTooLowEndsTheSession() {
        try (var client = venue().trader(NORTH)) {
            client.expectNothingMore();
            client.number = 2;
            client.send("35=1|43=Y|112=again");
            client.expectNothingMore();
            client.number = 2;
            client.ask("35=0").has("35=5").says("too low");
        }
    }

    @Test
    void aResendRequestGetsTheReportsAgainAndGapFillsForTheRest() {
        try (var client = venue().trader(NORTH)) {
            Received report = client.ask(order("a", 1, venue().newSymbol(), "buy", "1", "5"));
            client.expectNothingMore();

            client.ask("35=2|7=1|16=0").has("35=4|34=1|43=Y|123=Y|36=" + report.get(34));

            client.next().has("35=8|43=Y|34=%s|17=%s|122=%s".formatted(report.get(34), report.get(17), report.get(52)));
            String next = client.next().has("35=4|123=Y").get(36);
            client.send("35=1|112=x");
            client.nextOfAnyType().has("43=|34=" + next);
        }
    }

    @Test
    void reportsTooOldToResendAreNeverFilledOver() {
        String symbol = venue().newSymbol();
        try (var client = venue().trader(NORTH)) {
            for (int i = 0; i < 599; i++) {
                client.ask(order("o" + i, 1, symbol, "buy", "1", "5"));
            }
            Received last = client.ask(order("o599", 1, symbol, "buy", "1", "5"));
            client.ask("35=2|7=" + last.get(34) + "|16=" + last.get(34)).has("43=Y|11=o599");
            client.ask("35=2|7=2|16=0").has("35=5").says("log on again");
        }
    }

    @Test
    void aMessageOverALimitIsRejectedAndBlocksNothing() {
        String symbol = venue().newSymbol();
        String order = order("a", 1, symbol, "buy", "1", "5");
        try (var client = venue().trader(NORTH)) {
            client.ask(order + "|58=" + "x".repeat(600)).has("35=3|371=58").says("511 bytes");
            client.ask(order + "|58=x".repeat(200)).has("35=3").says("128 fields");
            for (int length : new int[] {4096, 300_000}) {
                String data = "x".repeat(length) + "|8=FIX.4.4|9=99|";
                client.ask(order + "|354=" + data.length() + "|355=" + data)
                        .has("35=3")
                        .says("over the limit of 4096");
            }

            client.ask(order).has("150=0|20002=1");
            client.ask("35=F|11=c|41=a|1=1|55=" + symbol).has("150=4");
        }
    }

    @Test
    void muchNoiseEndsTheSession() {
        try (var noise = venue().trader(NORTH)) {
            noise.sendBytes("x".repeat(70_000));
            noise.next().has("35=5").says("garbled");
        }
    }

    @Test
    void mangledRequestsEachGetAValidAnswer() {
        String symbol = venue().newSymbol();
        List<String> requests = List.of(
                order("a", 1, symbol, "buy", "1", "5"),
                "35=G|11=b|41=a|38=8|44=5|40=2|54=1|1=1|55=" + symbol,
                "35=F|11=c|41=b|20012=1|1=1|55=" + symbol,
                "35=H|11=b|54=1|790=x|1=1|55=" + symbol,
                "35=q|11=m|530=1|20011=9|55=" + symbol);
        List<String> values = List.of(
                "",
                "0",
                "-1",
                "Y",
                "a",
                "b",
                " ",
                ".",
                "\u00ff",
                "99999999999999999999",
                "2147483648",
                "x".repeat(500));
        var random = new SplittableRandom(1);
        try (var client = venue().trader(NORTH)) {
            for (int i = 0; i < 600; i++) {
                String[] fields = requests.get(i % requests.size()).split("\\|", -1);
                int victim = random.nextInt(1, fields.length);
                String tag = random.nextInt(4) == 0 ? "58" : fields[victim].split("=", 2)[0];
                fields[victim] = tag + "=" + values.get(random.nextInt(values.size()));
                String number = Long.toString(client.number);

                Received answer = client.ask(String.join("|", fields));
                while (answer.get(20016).equals("MASS_CANCEL")) {
                    answer = client.next();
                }

                assertThat(answer.get(35) + answer.get(380)).isIn("3", "8", "9", "r", "j0");
                assertThat(answer.get(45) + answer.get(20023)).as("%s", answer).isIn("", number);
                if (answer.get(20007).equals("CANCELLED_ON_ARRIVAL")) {
                    client.next().has("150=4|97=" + answer.get(97));
                }
            }
        }
    }

    @Test
    void anotherSessionsNameEndsTheSession() {
        try (var client = venue().trader(NORTH)) {
            client.target = "HALYARD-COPY";
            client.ask("35=0").has("35=3|373=9");
            client.next().has("35=5");
        }
    }

    @Test
    void aSecondLogonOfASessionTakesItsPlace() {
        try (var first = venue().trader(NORTH);
                var second = RawClient.loggedOn(venue().address(NORTH), ACME_KEY, first.session)) {
            second.send("35=0");
            first.next().has("35=5").says("a later connection has the session");
            second.ask(order("a", 1, venue().newSymbol(), "buy", "1", "5")).has("150=0");
        }
    }

    @Test
    void silentConnectionsAreClosedAndCannotLockClientsOut() throws IOException {
        List<RawClient> strangers = new ArrayList<>();
        try (var silent = new RawClient(venue().address(NORTH), venue().newSession())) {
            silent.ask("35=A|98=0|108=1|554=" + ACME_KEY).has("35=A");
            for (int i = 0; i <= FixServer.MAX_STRANGERS; i++) {
                strangers.add(new RawClient(venue().address(WEST), 1));
            }
            strangers.get(0).expectClosed();
            venue().trader(WEST).logOut();

            List<String> types = new ArrayList<>();
            while (!types.contains("5")) {
                types.add(silent.nextOfAnyType().get(35));
            }
            assertThat(types).containsSubsequence("0", "1", "5");
            strangers.get(FixServer.MAX_STRANGERS).expectClosed();
        } finally {
            strangers.forEach(RawClient::close);
        }
    }
}
