package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.orders.Site.NORTH;

import halyard.fix.session.HeldMessages;
import org.junit.jupiter.api.Test;

class GapTest extends SharedVenue {
    @Test
    void anOrderBehindAGapIsServedThoughTheClientFillsOverIt() {
        String symbol = venue().newSymbol();
        try (var client = venue().trader(NORTH)) {
            client.confirms = false;
            client.number = 3;
            String order = client.frame(order("a", 1, symbol, "buy", "1", "5"));
            String cancel = client.frame("35=F|11=c|41=a|1=1|55=" + symbol);
            client.number = 2;
            String gapFill = client.frame("35=4|43=Y|123=Y|36=5");

            client.sendBytes(order + cancel + gapFill);

            client.next().has("35=2|7=2");
            client.next().has("150=0|11=a");
            client.next().has("150=4|11=c");
            client.number = 5;
            client.expectNothingMore();
        }
    }

    @Test
    void heldOrdersAreServedOnceAndInTurnAndAGapFillMayStartAmongThem() {
        String symbol = venue().newSymbol();
        try (var client = venue().trader(NORTH)) {
            client.confirms = false;
            client.number = 3;
            String second = client.frame(order("b", 1, symbol, "buy", "1", "5")) + client.frame("35=0");
            client.number = 2;
            String resent = client.frame(order("a", 1, symbol, "buy", "1", "5") + "|43=Y")
                    + client.frame(order("b", 1, symbol, "buy", "1", "5") + "|43=Y")
                    + client.frame("35=4|43=Y|123=Y|36=9");

            client.sendBytes(second + resent);

            client.next().has("35=2|7=2");
            client.next().has("150=0|11=a|20002=1");
            client.next().has("150=0|11=b|20002=2");
            client.number = 9;
            client.expectNothingMore();
        }
    }

    @Test
    void aDuplicateGapFillSkipsNothing() {
        try (var client = venue().trader(NORTH)) {
            client.number = 1;
            client.send("35=4|43=Y|123=Y|36=20");
            client.expectNothingMore();
        }
    }

    @Test
    void anOrderThatWasHeldForLongIsRejectedRatherThanEnteredLate() {
        String symbol = venue().newSymbol();
        try (var client = venue().trader(NORTH)) {
            client.confirms = false;
            client.number = 3;
            client.send(order("a", 1, symbol, "buy", "1", "5"));
            client.next().has("35=2|7=2");
            RawClient.pause(2000);

            client.number = 2;
            client.send("35=4|43=Y|123=Y|36=4");

            client.next().has("35=j|379=a|20020=OVERLOAD");
            client.number = 4;
            client.ask("35=H|11=a|54=1|1=1|55=" + symbol).has("37=NONE");
        }
    }

    @Test
    void aMessageThatIsTooLongIsRejectedInItsTurn() {
        try (var client = venue().trader(NORTH)) {
            client.confirms = false;
            client.number = 3;
            String tooLong = client.frame("35=0|58=" + "x".repeat(9000));
            client.number = 2;

            client.sendBytes(tooLong + client.frame("35=4|43=Y|123=Y|36=3"));

            client.next().has("35=2|7=2");
            client.next().has("35=3|45=3");
            client.number = 4;
            client.expectNothingMore();
        }
    }

    @Test
    void tooMuchBehindAGapEndsTheSession() {
        try (var client = venue().trader(NORTH)) {
            client.confirms = false;
            client.number = 3;
            for (int sent = 0; sent <= HeldMessages.MAX_BYTES; ) {
                String frame = client.frame("35=0|58=" + "x".repeat(500));
                client.sendBytes(frame);
                sent += frame.length();
            }

            client.next().has("35=2|7=2");
            client.next().has("35=5").says("behind the gap at 2");
        }
    }
}
