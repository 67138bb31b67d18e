package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.check.Allowance;
import halyard.check.CheckSettings;
import halyard.check.Checker;
import halyard.check.RecordWriter;
import halyard.check.Violation;
import halyard.client.Cursors;
import halyard.client.Failure;
import halyard.client.Reply;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.CallKind;
import halyard.orders.ClientId;
import halyard.orders.Corridor;
import halyard.orders.MarketControl;
import halyard.orders.MassCancel;
import halyard.orders.MassCancelResult;
import halyard.orders.SelfTradeMode;
import halyard.orders.Site;
import halyard.orders.TimeInForce;
import halyard.orders.TradingState;
import halyard.runtime.Address;
import halyard.runtime.ForwardingLoop;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import java.util.EnumSet;
import java.util.List;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A number in one request is changed after it has been recorded, so that the venue seems to break that term's rule. */
final class MarketCheckTest extends MarketScenario {
    private static final CheckSettings AMONG_OTHERS = CheckSettings.SIMULATION.withWholeHistory(false);

    private final RecordWriter record = RecordWriter.inMemory();

    @ParameterizedTest
    @CsvSource({
        "0, 0, ",
        "1003, 1009, comes before the triggers",
        "1008, 1004, is not the next stop",
        "1111, 1112, or its feed update is wrong",
        "2222, 2223, or its feed update is wrong"
    })
    void checkFindsWhatTheVenueDidOtherwise(long sent, long taken, @Nullable String fault) {
        ReportLog session = recorded(sent, taken);
        command(new MarketControl.StartCall(1, CallKind.OPENING, MINUTE_MICROS, TradingState.OPEN, false));
        Action quote = buy(5, "quote", 0, 0);
        quote.setQuote(900, 1, 1100, 2222);
        session.send(
                quote,
                with(sell(1, "iceberg", 9000, 1004), terms -> terms.peak = 1111),
                with(buy(2, "market", 3000, Action.MARKET_PRICE), terms -> terms.auctionOnly = true),
                with(buy(3, "near", 1, 1006), terms -> terms.stopPrice = 1003),
                with(buy(3, "far", 1, 1020), terms -> terms.stopPrice = 1008));
        command(new MarketControl.Uncross(1));
        session.send(buy(4, "last", 1, 1));

        assertFinds(fault, CheckSettings.SIMULATION);
    }

    @Test
    void aStopMayWaitInACallThatAMarketOrderBegan() {
        var session = new ReportLog(
                venue,
                Site.NORTH,
                1,
                Cursors.NONE,
                loop -> record.recorderFor(loop).clientLoop());
        command(new MarketControl.SetLastPrice(1, 1001), new MarketControl.SetCorridor(1, Corridor.DYNAMIC, 100));
        Action market = sell(3, "market", 2, Action.MARKET_PRICE);
        market.timeInForce = TimeInForce.IOC;
        session.send(
                buy(1, "inside", 1, 1000),
                buy(2, "outside", 1, 900),
                with(sell(2, "stop", 1, Action.MARKET_PRICE), terms -> terms.stopPrice = 1000),
                market);
        run(300);
        record.close();

        assertThat(Checker.check(record, CheckSettings.SIMULATION).violations()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "0, 0, ",
        "901, 890, or its feed update is wrong",
        "1010, 3, or its feed update is wrong",
        "3333, 3000, or its feed update is wrong",
        "1006, 1005, or its feed update is wrong",
        "902, 1004, or its feed update is wrong"
    })
    void anotherClientsIcebergExcusesNoAlteredOrder(long sent, long taken, @Nullable String fault) {
        ReportLog session = recorded(sent, taken);
        session.send(with(buy(3, "stop", 1, 2000), terms -> terms.stopPrice = 2000));
        unrecorded().send(with(sell(1, "iceberg", 2500, 1004), terms -> terms.peak = 1111));
        session.send(buy(2, "rests", 1010, 901), buy(2, "small", 7, 902), buy(2, "sweeps", 3333, 1006));

        assertFinds(fault, AMONG_OTHERS);
    }

    @ParameterizedTest
    @CsvSource({"0, 0, ", "1003, 1009, is not followed by the triggers", "1008, 1002, is not the next stop"})
    void aStopIsFollowedThroughOtherClientsTrades(long sent, long taken, @Nullable String fault) {
        recorded(sent, taken)
                .send(
                        with(buy(3, "near", 1, 900), terms -> terms.stopPrice = 1003),
                        with(buy(3, "far", 1, 901), terms -> terms.stopPrice = 1008));
        unrecorded().send(sell(1, "maker", 1, 1004), buy(2, "taker", 1, 1004));

        assertFinds(fault, AMONG_OTHERS);
    }

    @ParameterizedTest
    @EnumSource
    void whatNoRecordShowsPassesOnlyIfItsOwnKindIsAllowed(Allowance kind) {
        ReportLog session = recorded(0, 0);
        Action stop = with(buy(3, "stop", 1, 900), terms -> terms.stopPrice = 1003);
        session.send(stop);
        switch (kind) {
            case RISK_LIMITS -> {
                command(new MarketControl.LimitRisk(
                        MarketControl.Authority.OPERATOR, 1, 2, 1, new MarketControl.RiskLimit(5, 5)));
                session.send(buy(2, "large", 6, 900));
            }
            case DESK_CANCELS -> command(new MarketControl.Cancel(1, 3, stop.clientId, 0));
            case DELISTINGS -> command(new MarketControl.Delist(1));
            case SWEPT_QUOTES -> renewAQuoteBehindAMassCancel(session, unrecorded());
            case SHARED_STOPS -> {
                Action cancel = buy(3, "cancel", 0, 0);
                cancel.kind = ActionKind.CANCEL;
                cancel.refId.set(stop.clientId);
                ReportLog other = unrecorded();
                other.send(cancel);
                other.send(sell(1, "maker", 1, 1004), buy(2, "taker", 1, 1004));
            }
        }

        assertFinds(null, AMONG_OTHERS.allowing(EnumSet.of(kind)));
        assertThat(Checker.check(record, AMONG_OTHERS.allowing(EnumSet.complementOf(EnumSet.of(kind))))
                        .violations())
                .hasSize(1);
    }

    @Test
    void noAllowanceExplainsAnOrderThatExpiresBeforeItsTime() {
        long expiry = nowMicros() + MINUTE_MICROS / 50;
        recorded(expiry, expiry - MINUTE_MICROS / 100)
                .send(with(buy(2, "early", 1, 900), terms -> terms.expiresMicros = expiry));

        assertFinds("has a cause that doesn't suit", AMONG_OTHERS.allowing(EnumSet.allOf(Allowance.class)));
    }

    @Test
    void aRecordedMassCancelExplainsAQuoteThatLosesItsPlace() {
        renewAQuoteBehindAMassCancel(
                recorded(0, 0),
                new ReportLog(
                        venue,
                        Site.NORTH,
                        2,
                        Cursors.NONE,
                        loop -> record.recorderFor(loop).clientLoop()));

        assertFinds(null, CheckSettings.SIMULATION);
    }

    @Test
    void anIcebergThatAnotherClientHasMetMayHaveMoreLeftAfterAnUncross() {
        ReportLog session = recorded(0, 0);
        session.send(with(buy(1, "iceberg", 500, 900), terms -> terms.peak = 50));
        unrecorded().send(sell(2, "other", 1, 900));
        command(new MarketControl.StartCall(1, CallKind.OPENING, MINUTE_MICROS, TradingState.OPEN, false));
        session.send(sell(3, "own", 10, 900));
        command(new MarketControl.Uncross(1));

        assertFinds(null, AMONG_OTHERS);
    }

    @Test
    void aCutMayLackTheBustedFillOfAnotherClientsTrade() {
        ReportLog session = recorded(0, 0);
        session.send(sell(1, "resting", 10, 900));
        unrecorded().send(buy(2, "other", 3, 900));
        command(trades().get(0));
        session.send(with(buy(1, "own", 1, 900), terms -> terms.selfTrade = SelfTradeMode.CANCEL_RESTING));

        assertFinds(null, AMONG_OTHERS);
    }

    private void renewAQuoteBehindAMassCancel(ReportLog maker, ReportLog canceller) {
        maker.send(quote("first", 1, 800));
        canceller.core.massCancel(MassCancel.ofAccount(1, 0, ClientId.of("sweep")), new Reply<>() {
            @Override
            public void onAnswer(MassCancelResult result) {}

            @Override
            public void onFailure(Failure failure) {
                throw new AssertionError(failure);
            }
        });
        canceller.wake();
        run(1);
        maker.send(quote("same", 1, 800));
        assertThat(maker.reports).anyMatch(report -> report.startsWith("first REQUOTE"));
    }

    private ReportLog recorded(long sent, long taken) {
        return new ReportLog(
                venue,
                Site.NORTH,
                1,
                Cursors.NONE,
                loop -> record.recorderFor(new Changer(loop, sent, taken)).clientLoop());
    }

    private ReportLog unrecorded() {
        return new ReportLog(venue, Site.NORTH, 2, Cursors.NONE);
    }

    private void assertFinds(@Nullable String fault, CheckSettings settings) {
        run(2000);
        record.close();
        List<Violation> violations = Checker.check(record, settings).violations();
        if (fault == null) {
            assertThat(violations).isEmpty();
        } else {
            assertThat(violations).singleElement().asString().contains(fault);
        }
    }

    private record Changer(Loop loop, long sent, long taken) implements ForwardingLoop {

        @Override
        public Link connect(Address address, int maxFrameLength, LinkHandler handler) {
            Link real = loop.connect(address, maxFrameLength, handler);
            var frame = new UnsafeBuffer(new byte[4096]);
            return new Link() {
                @Override
                public MutableDirectBuffer claim(int maxLength) {
                    return frame;
                }

                @Override
                public void commit(int length) {
                    for (int at = 0; at + Long.BYTES <= length; at++) {
                        if (frame.getLong(at) == sent) {
                            frame.putLong(at, taken);
                        }
                    }
                    real.claim(length).putBytes(0, frame, 0, length);
                    real.commit(length);
                }

                @Override
                public boolean isOpen() {
                    return real.isOpen();
                }

                @Override
                public void flush() {
                    real.flush();
                }

                @Override
                public int backlog() {
                    return real.backlog();
                }

                @Override
                public void close() {
                    real.close();
                }
            };
        }
    }
}
