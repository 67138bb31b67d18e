package halyard.simulator;

import static halyard.simulator.MarketScenario.MINUTE_MICROS;
import static halyard.simulator.MarketScenario.buy;
import static halyard.simulator.MarketScenario.quote;
import static halyard.simulator.MarketScenario.sell;
import static halyard.simulator.MarketScenario.with;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.events.EventKind;
import halyard.fakeruntime.KnownBug;
import halyard.fix.session.Logon;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.CallKind;
import halyard.orders.FeatureLevel;
import halyard.orders.LevelRaise;
import halyard.orders.MarketControl;
import halyard.orders.SelfTradeMode;
import halyard.orders.Site;
import halyard.orders.TradingState;
import halyard.venue.Service;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** FIX reports an event of an earlier feature level as it does a later one. Session 1 hears of it only after the raise. */
final class EarlierReportsTest {
    private static final List<String> ORDER_TAGS = List.of("11", "41", "54", "39", "38", "44", "151", "14", "6", "111");

    @Test
    void itHasNoneOfItsOrdersLaterFills() {
        assertThat(bustsOf(day -> {
                    day.send(1, buy(1, "order", 100, 90));
                    day.send(2, sell(2, "a", 30, 90));
                    day.bust(0);
                    day.send(2, sell(2, "b", 20, 90));
                    day.send(3, amend(ActionKind.REPLACE, "order", "later", 200, 91));
                }))
                .containsExactly("11=order 39=0 54=1 38=70 44=90 151=70 14=0 6=0");
    }

    @Test
    void itHasWhatAnotherSessionAndEarlierBustsDid() {
        assertThat(bustsOf(day -> {
                    day.send(2, sell(2, "a", 30, 89));
                    day.send(1, buy(1, "order", 100, 90));
                    day.send(2, sell(2, "b", 10, 90), sell(2, "c", 5, 92));
                    day.send(3, amend(ActionKind.REPLACE, "order", "moved", 200, 92));
                    day.send(3, amend(ActionKind.REDUCE, "order", "less", 50, 0));
                    day.send(2, with(sell(1, "own", 5, 92), terms -> terms.selfTrade = SelfTradeMode.DECREMENT));
                    day.bust(1);
                    day.bust(0);
                    day.send(2, sell(2, "rest", 100, 92));
                }))
                .hasSize(2)
                .endsWith("11=less 39=1 54=1 38=105 44=92 151=100 14=5 6=92");
    }

    @Test
    void anOrderThatHadEndedHasNoLaterBust() {
        assertThat(bustsOf(day -> {
                    day.send(1, buy(1, "order", 30, 90));
                    day.send(2, sell(2, "a", 10, 90), sell(2, "b", 20, 90));
                    day.bust(0);
                    day.bust(1);
                }))
                .hasSize(2);
    }

    @Test
    void soItIsForAQuotesSideAndAnIcebergInAnAuction() {
        assertThat(bustsOf(day -> {
                    day.send(1, quote("q1", 1, 50));
                    day.send(2, sell(2, "a", 7, 50));
                    Action smaller = quote("q2", 1, 50);
                    smaller.setQuote(50, 400, 0, 0);
                    day.send(3, smaller);
                    day.command(new MarketControl.StartCall(
                            1, CallKind.REOPENING, MINUTE_MICROS, TradingState.OPEN, false));
                    day.send(1, with(buy(3, "iceberg", 100, 90), terms -> terms.peak = 10), sell(4, "b", 40, 88));
                    day.command(new MarketControl.Uncross(1));
                    day.bust(0);
                    day.bust(1);
                    day.send(2, sell(2, "c", 70, 50));
                }))
                .hasSize(3);
    }

    /** An earlier report of the bust had none. So the client would take it as new, and drop the cancel behind it. */
    @Test
    void anOrderThatWasCancelledLaterGetsNoRestatement() {
        var day = new Day(FeatureLevel.MARKETS);
        day.send(1, buy(1, "order", 100, 90));
        day.send(2, sell(2, "a", 30, 90));
        day.bust(0);
        day.send(3, amend(ActionKind.CANCEL, "order", "cancel", 0, 0));

        String heard = day.replay("HALYARD");

        assertThat(bustsIn(heard)).containsExactly("11=order 39=0 54=1 38=70 44=90 151=70 14=0 6=0");
        assertThat(heard).doesNotContain("|150=D|");
    }

    /** Session 1 lacks what session 3 did, so nothing but the history can tell it. */
    @ParameterizedTest
    @ValueSource(ints = {FeatureLevel.FIRST, FeatureLevel.TRAILS, FeatureLevel.DESCRIBED_ORDERS})
    void everyOtherReportIsAsAtThePresentLevel(int level) {
        var earlier = new Day(level);
        var later = new Day(FeatureLevel.CURRENT);
        for (Day day : List.of(earlier, later)) {
            day.send(1, buy(1, "a", 100, 90), buy(1, "b", 10, 80), buy(1, "c", 10, 70));
            day.send(3, amend(ActionKind.REPLACE, "a", "a1", 120, 91), amend(ActionKind.REPLACE, "c", "c1", 20, 71));
            day.send(2, sell(2, "hit", 30, 91), sell(2, "offer", 10, 95));
            day.send(3, amend(ActionKind.REPLACE, "a", "a2", 120, 95));
            day.send(1, amend(ActionKind.REDUCE, "a", "a3", 5, 0), amend(ActionKind.REPLACE, "c", "c2", 30, 72));
            day.send(2, sell(2, "again", 5, 95));
            day.send(1, amend(ActionKind.CANCEL, "a", "a4", 0, 0), amend(ActionKind.CANCEL, "b", "b1", 0, 0));
            day.send(3, amend(ActionKind.CANCEL, "c", "c3", 0, 0));
            day.send(1, amend(ActionKind.CANCEL, "c", "late", 0, 0));
        }

        for (String target : List.of("HALYARD", Logon.DROP_COPY)) {
            assertThat(reportsIn(earlier.replay(target), "|20002="))
                    .contains("11=a4 39=4 54=1 38=115 44=95 151=0 14=45 6=92.333333 41=a3")
                    .isEqualTo(reportsIn(later.replay(target), "|20002="));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureLevel.FIRST, FeatureLevel.TRAILS, FeatureLevel.MARKETS, FeatureLevel.CURRENT})
    void aRefusalAfterTheRaiseHasTheLastIdOfAnOrderThatEndedUntradedBeforeIt(int level) {
        var day = new Day(level);
        day.send(3, buy(1, "amended", 10, 70), buy(1, "plain", 10, 70));
        day.send(3, amend(ActionKind.REPLACE, "amended", "last", 20, 71));
        day.send(3, amend(ActionKind.CANCEL, "amended", "c1", 0, 0), amend(ActionKind.CANCEL, "plain", "c2", 0, 0));
        day.raise();
        day.send(1, amend(ActionKind.CANCEL, "amended", "c3", 0, 0), amend(ActionKind.CANCEL, "plain", "c4", 0, 0));

        assertThat(reportsIn(day.replay("HALYARD"), "|35=9|"))
                .containsExactly("11=c3 41=last 39=4", "11=c4 41=plain 39=4");
    }

    @Test
    @KnownBug("ended-order-has-first-id")
    void aStatusRequestSaysThatAnOrderExpiredBeforeTheRaise() {
        assertThat(statusOfAnOrderThatExpiredAt(FeatureLevel.MARKETS)).contains("|39=C|");
    }

    @Test
    void asItDoesOfOneThatExpiredLater() {
        assertThat(statusOfAnOrderThatExpiredAt(FeatureLevel.CURRENT)).contains("|39=C|");
    }

    private static String statusOfAnOrderThatExpiredAt(int level) {
        var day = new Day(level);
        day.letExpire("dated");
        day.raise();
        return day.askStatus("dated");
    }

    /** Also checks that a session and a drop copy get the same at both levels. */
    private static List<String> bustsOf(Consumer<Day> story) {
        var earlier = new Day(FeatureLevel.MARKETS);
        var later = new Day(FeatureLevel.CURRENT);
        story.accept(earlier);
        story.accept(later);
        List<String> busts = bustsIn(earlier.replay("HALYARD"));
        assertThat(busts).isEqualTo(bustsIn(later.replay("HALYARD")));
        assertThat(bustsIn(earlier.replay(Logon.DROP_COPY))).isEqualTo(bustsIn(later.replay(Logon.DROP_COPY)));
        return busts;
    }

    private static List<String> bustsIn(String heard) {
        return reportsIn(heard, "|150=H|");
    }

    private static List<String> reportsIn(String heard, String sign) {
        return Stream.of(heard.split("8=FIX"))
                .filter(report -> report.contains(sign))
                .map(report -> Stream.of(report.split("\\|"))
                        .filter(field -> ORDER_TAGS.contains(field.split("=", 2)[0]))
                        .collect(Collectors.joining(" ")))
                .toList();
    }

    private static Action amend(ActionKind kind, String firstId, String id, long quantity, long price) {
        Action amendment = buy(1, id, quantity, price);
        amendment.kind = kind;
        amendment.refId.setText(firstId);
        return amendment;
    }

    /** A venue of its own, which begins at a level. */
    private static final class Day extends MarketScenario {
        private final int level;

        Day(int level) {
            this.level = level;
            venue.replicas.forEach(each -> each.replica().writeAtLevel(level));
            open();
            venue.gateway(Site.NORTH).serveText();
            run(3000);
        }

        void send(int number, Action... actions) {
            var session = new ReportLog(venue, Site.NORTH, number, Cursors.NONE);
            session.send(actions);
            session.core.close();
            run(100);
        }

        void bust(int trade) {
            command(trades().get(trade));
        }

        void letExpire(String id) {
            send(3, with(buy(1, id, 10, 70), terms -> terms.expiresMicros = nowMicros() + 1_000_000));
            run(2000);
        }

        String askStatus(String id) {
            var caller = new TextCaller(venue, Site.NORTH, Service.FIX);
            run(5);
            caller.sendFix(1, "A", "98=0|108=30|141=Y|554=" + SimulatedVenue.KEY);
            run(1000);
            caller.sendFix(1, "H", "11=" + id + "|1=1|55=I1|54=1");
            run(1000);
            return caller.heard.toString();
        }

        void raise() {
            command(new LevelRaise(FeatureLevel.CURRENT));
        }

        String replay(String target) {
            var areOld = new ArrayList<Boolean>();
            HistoryReader.read(venue, 0, event -> {
                if (event.kind == EventKind.ACTION) {
                    areOld.add(event.predatesLevel7);
                }
            });
            assertThat(areOld).startsWith(level < FeatureLevel.UNTRADED_ENDINGS);
            raise();
            var caller = new TextCaller(venue, Site.NORTH, Service.FIX);
            caller.fixTarget = target;
            run(5);
            caller.sendFix(1, "A", "98=0|108=30|141=Y|20030=Y|554=" + SimulatedVenue.KEY);
            run(3000);
            return caller.heard.toString();
        }
    }
}
