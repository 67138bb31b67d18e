package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.client.Failure;
import halyard.client.Reply;
import halyard.client.RestingOrder;
import halyard.events.EventKind;
import halyard.orders.Action;
import halyard.orders.CallKind;
import halyard.orders.Control;
import halyard.orders.Corridor;
import halyard.orders.MarketControl;
import halyard.orders.Notice;
import halyard.orders.OrderTerms;
import halyard.orders.SelfTradeMode;
import halyard.orders.Setting;
import halyard.orders.Site;
import halyard.orders.TradingState;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients are told of calls, and of orders with terms. */
final class OrderTypesTest extends MarketScenario {

    @Test
    void anInstrumentInACallIsNeverSaidToTradeContinuously() {
        ReportLog early = session(1);
        command(
                new Setting.Trading(1, TradingState.HALTED),
                new MarketControl.StartCall(1, CallKind.OPENING, MINUTE_MICROS, TradingState.OPEN, false),
                new Setting.Trading(1, TradingState.OPEN));
        assertThat(session(3).statuses).containsExactly("OPEN OPENING");

        early.send(buy(1, "b", 1, 100), sell(2, "s", 1, 100), sell(2, "far", 1, 120));
        command(new MarketControl.Uncross(1), new MarketControl.SetCorridor(1, Corridor.DYNAMIC, 100));
        assertThat(early.send(quote("q", 1, 120), quote("q", 1, 120)))
                .containsExactly("RESTED 0, RESTED 0", "again RESTED 0, RESTED 0");
        assertThat(early.send(quote("q", 1, 120))).containsExactly("again RESTED 0, RESTED 0");

        assertThat(early.statuses)
                .containsExactly(
                        "HALTED CONTINUOUS", "HALTED OPENING", "OPEN OPENING", "OPEN CONTINUOUS", "OPEN VOLATILITY");
    }

    @Test
    void aDelistingsHaltIsToldAtItsOwnPosition() {
        command(new MarketControl.Delist(1));
        var positions = new ArrayList<Long>();
        HistoryReader.read(venue, 0, event -> {
            if (event.control instanceof Notice.Delisting || event.control instanceof Notice.StateChange) {
                positions.add(event.position);
            }
        });

        assertThat(positions).hasSize(2).containsOnly(positions.get(0));
    }

    @Test
    void aStopIsParkedAndTriggeredAndADatedOrderExpires() {
        ReportLog owner = session(1);
        assertThat(owner.send(
                        with(buy(1, "stop", 5, Action.MARKET_PRICE), terms -> terms.stopPrice = 100),
                        with(buy(1, "dated", 1, 50), terms -> terms.expiresMicros = nowMicros() + 1_000_000)))
                .containsExactly("PARKED 0", "RESTED 0");
        assertThat(openOrders(owner))
                .map(order -> order.terms().stopPrice() + " " + (order.terms().expiry() != null))
                .containsExactly("100 false", "0 true");
        session(2).send(sell(2, "ask", 3, 100), buy(3, "lift", 1, 100));
        run(1200);

        assertEveryReaderHas(
                owner,
                List.of(
                        "stop ACTION PARKED 5",
                        "dated ACTION RESTED 1",
                        "stop TRIGGER CANCELLED_UNFILLED 0",
                        "stop fills 2 leaving 3",
                        "dated EXPIRY CANCELLED 0"));
    }

    @Test
    void decrementsAmongAnOrdersFillsAndABustTakeTheirPlacesInTheReports() {
        ReportLog owner = session(1);
        owner.send(sell(1, "small", 2, 100));
        session(2).send(sell(2, "other", 3, 100));
        owner.send(sell(1, "large", 9, 100));
        Action taker = with(buy(1, "taker", 10, 100), terms -> terms.selfTrade = SelfTradeMode.DECREMENT);
        assertThat(owner.send(taker)).containsExactly("CANCELLED_SELF_TRADE 3");
        assertThat(owner.send(taker)).containsExactly("again CANCELLED_SELF_TRADE 3");
        var trades = new ArrayList<Control>();
        HistoryReader.read(venue, 0, event -> {
            if (event.kind == EventKind.FILL) {
                trades.add(event.bustOfFill(0));
            }
        });
        command(trades.get(0), trades.get(0));

        assertEveryReaderHas(
                owner,
                List.of(
                        "small ACTION RESTED 2",
                        "large ACTION RESTED 9",
                        "taker ACTION CANCELLED_SELF_TRADE 0",
                        "small SELF_TRADE CANCELLED 0",
                        "taker fills 3 leaving 5",
                        "large SELF_TRADE RESTED 4",
                        "taker loses 3 of trade 4"));
    }

    /** The larger answer spans several blocks. */
    @ParameterizedTest
    @ValueSource(ints = {1, 400})
    void eachEntryOfAMassQuoteIsAnsweredWithBothSidesAndSoIsItsRepeat(int fills) {
        ReportLog maker = session(1);
        ReportLog other = session(2);
        assertThat(maker.send(quote("q1", 1, 90), quote("q1", 2, 90))).containsOnly("RESTED 0, RESTED 0");
        for (int i = 0; i < fills; i++) {
            other.send(buy(2, "b" + i, 1, 80));
        }
        maker.reports.clear();

        assertThat(maker.send(quote("q2", 1, 70), quote("q2", 2, 90)))
                .containsExactly("RESTED 0, RESTED " + fills, "RESTED 0, RESTED 0");
        assertThat(other.send(quote("q2", 1, 5))).containsExactly("again RESTED 0, RESTED " + fills);
        assertThat(maker.reports)
                .hasSize(6 + fills)
                .startsWith(
                        "q2 BID RESTED 500",
                        "q1 REQUOTE CANCELLED 0",
                        "q1 REQUOTE CANCELLED 0",
                        "q2 OFFER RESTED " + (600 - fills),
                        "q2 fills 1 leaving 599");
        assertThat(openOrders(maker))
                .filteredOn(RestingOrder::quote)
                .map(RestingOrder::clientId)
                .containsExactly("q2", "q2", "q1", "q1");
    }

    @Test
    void aSessionHearsWhenAnothersQuoteShrinksItsSides() {
        ReportLog owner = session(1);
        ReportLog other = session(2);
        owner.send(quote("q1", 1, 90));
        owner.reports.clear();
        Action smaller = quote("q2", 1, 90);
        smaller.setQuote(90, 4, 100, 5);

        assertThat(other.send(smaller)).containsExactly("RESTED 0, RESTED 0");
        assertThat(other.send(smaller)).containsExactly("again RESTED 0, RESTED 0");
        assertThat(owner.reports).containsExactly("q1 REQUOTE RESTED 4", "q1 REQUOTE RESTED 5");
    }

    @Test
    void anExpiryThatIsTooFarAheadIsInvalidAndLeavesTheIdFree() {
        ReportLog owner = session(1);
        Action order = with(
                buy(1, "id", 1, 100),
                terms -> terms.expiresMicros = nowMicros() + OrderTerms.MAX_LIFE_MICROS + MINUTE_MICROS);

        assertThat(owner.send(order)).containsExactly("the expiry must be at most 360 days ahead");
        assertThat(owner.send(buy(1, "id", 1, 100))).containsExactly("RESTED 0");
    }

    @Test
    void aGatewaysWrongClockDoesNotMoveThatLimit() {
        ReportLog owner = session(1);
        long limitMicros = nowMicros() + OrderTerms.MAX_LIFE_MICROS;
        Action longest = with(buy(1, "longest", 1, 100), terms -> terms.expiresMicros = limitMicros);
        assertThat(owner.send(longest)).containsExactly("RESTED 0");

        venue.gateways.forEach(gateway -> gateway.loop().jumpWallClock(-60 * MINUTE_MICROS));
        assertThat(owner.send(longest)).containsExactly("again RESTED 0");

        venue.gateways.forEach(gateway -> gateway.loop().jumpWallClock(120 * MINUTE_MICROS));
        assertThat(owner.send(with(buy(1, "far", 1, 100), terms -> terms.expiresMicros = limitMicros + MINUTE_MICROS)))
                .containsExactly("the expiry must be at most 360 days ahead");
    }

    private void assertEveryReaderHas(ReportLog live, List<String> reports) {
        assertThat(live.reports).isEqualTo(reports);
        var replay = new ReportLog(venue, Site.WEST, 1, venue.firstCursors());
        assertThat(replay.reports).isEqualTo(reports);
    }

    private List<RestingOrder> openOrders(ReportLog session) {
        var orders = new ArrayList<RestingOrder>();
        session.core.openOrders(0, 0, new Reply<>() {
            @Override
            public void onAnswer(List<RestingOrder> answer) {
                orders.addAll(answer);
            }

            @Override
            public void onFailure(Failure failure) {
                throw new AssertionError(failure);
            }
        });
        run(100);
        return orders;
    }

    private ReportLog session(int number) {
        return new ReportLog(venue, Site.NORTH, number, Cursors.NONE);
    }
}
