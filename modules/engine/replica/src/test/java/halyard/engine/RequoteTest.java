package halyard.engine;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.orders.Action;
import halyard.orders.ByteWriter;
import halyard.orders.ClientId;
import halyard.orders.Control;
import halyard.orders.MarketControl;
import halyard.orders.MassCancel;
import halyard.orders.SessionKey;
import halyard.orders.Setting;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** What a quote does to the sides that stand. Each entry is also matched at level 6, whose journals must replay as they were. */
class RequoteTest {
    private static final int MAKER = SessionKey.of(1, 1);
    private static final int COLLEAGUE = SessionKey.of(1, 2);
    private static final ClientId SWEEP = ClientId.of("m");
    private static final List<String> BOTH_KEPT = List.of("RESTED 1 open 10", "RESTED 2 open 10");

    private final List<String> told = new ArrayList<>();
    private final List<String> toldAtLevel6 = new ArrayList<>();
    private final List<OfflineShard> shards = List.of(
            new OfflineShard(event -> note(event, told)), new OfflineShard(6, event -> note(event, toldAtLevel6)));

    @Test
    void aReservedQuoteRemovesTheSidesThatItCallsCancelled() {
        match(quote("p", MAKER, 99, 10, 10)::write);
        Action reserved = quote("q", MAKER, 99, 0, 10);
        reserved.reservation = true;
        match(reserved::write);

        assertThat(told)
                .containsExactly("CANCELLED 0 open 0", "cut 1 to 0", "cut 2 to 0", "CANCELLED_ON_ARRIVAL 4 open 0");
        assertThat(toldAtLevel6).containsExactly("CANCELLED_ON_ARRIVAL 1 open 10", "CANCELLED_ON_ARRIVAL 2 open 10");
    }

    @Test
    void aQuoteWhoseBidTripsItsProtectionIsNotHalfRefused() {
        Action other = quote("o", COLLEAGUE, 99, 0, 10);
        other.account = 2;
        match(other::write);
        match(new MarketControl.Protect(1, 1, 1000, 5, MarketControl.UNLIMITED, 0)::write);
        Action taker = quote("q", MAKER, 0, 0, 0);
        taker.setQuote(101, 10, 103, 10);
        match(taker::write);

        assertThat(told).containsExactly("TRADED 3 open 0", "RESTED 4 open 10", "CANCELLED 4 open 0");
        assertThat(toldAtLevel6).containsExactly("TRADED 3 open 0", "REFUSED_FROZEN 4 open 0");
    }

    @Test
    void onlyAnotherSessionsShrinkingIsACut() {
        match(quote("p", MAKER, 99, 10, 10)::write);
        match(quote("q", MAKER, 99, 9, 10)::write);
        assertThat(told).containsExactly("RESTED 1 open 9", "RESTED 2 open 10");

        match(quote("r", COLLEAGUE, 99, 4, 10)::write);
        assertThat(told).containsExactly("RESTED 1 open 4", "cut 1 to 4", "RESTED 2 open 10");
        assertThat(toldAtLevel6).containsExactly("RESTED 1 open 4", "RESTED 2 open 10");
    }

    @ParameterizedTest
    @MethodSource("sweepsOfTheQuote")
    void aSideThatASweepCoversIsNotKept(Control sweep) {
        match(new Setting.Guard(MAKER, 1000)::write);
        match(quote("p", MAKER, 99, 10, 10)::write);
        match(sweep::write);
        match(quote("q", MAKER, 99, 10, 10)::write);

        assertThat(told).containsExactly("RESTED 3 open 10", "cut 1 to 0", "cut 2 to 0", "RESTED 4 open 10");
        assertThat(toldAtLevel6).isEqualTo(BOTH_KEPT);

        match(quote("r", MAKER, 99, 10, 10)::write);
        assertThat(told).containsExactly("RESTED 3 open 10", "RESTED 4 open 10");
    }

    @Test
    void otherOwnersSweepsCostNoPriority() {
        match(quote("p", MAKER, 99, 10, 10)::write);
        match(massCancel(MassCancel.ofAccount(2, 0, SWEEP))::write);
        match(massCancel(MassCancel.ofSession(2, 0, SWEEP))::write);
        match(massCancel(MassCancel.ofFirm(2, SWEEP))::write);
        match(new Setting.Block(2, true)::write);
        match(quote("q", MAKER, 99, 10, 10)::write);

        assertThat(told).isEqualTo(BOTH_KEPT);
    }

    static Stream<Control> sweepsOfTheQuote() {
        return Stream.of(
                massCancel(MassCancel.ofAccount(1, 0, SWEEP)),
                massCancel(MassCancel.ofSession(1, 1, SWEEP)),
                massCancel(MassCancel.ofFirm(0, SWEEP)),
                new Control.Disconnect(List.of(MAKER)),
                new Setting.DayEnd(1, false, 0));
    }

    private static Control massCancel(MassCancel request) {
        return new Control.StartMassCancel(MAKER, request);
    }

    private void match(Consumer<ByteWriter> entry) {
        told.clear();
        toldAtLevel6.clear();
        shards.forEach(shard -> shard.match(1, entry));
    }

    private static Action quote(String id, int session, long bid, long bidSize, long offerSize) {
        var quote = new Action();
        quote.session = session;
        quote.account = 1;
        quote.instrument = 1;
        quote.clientId.setText(id);
        quote.setQuote(bid, bidSize, 101, offerSize);
        return quote;
    }

    private static void note(EventReader event, List<String> texts) {
        if (event.kind == EventKind.ACTION) {
            texts.add(event.result.outcome + " " + event.result.orderId + " open " + event.result.openQuantity);
        } else if (event.kind == EventKind.CUT) {
            assertThat(event.cut.order.session).isEqualTo(MAKER);
            texts.add("cut " + event.cut.order.orderId + " to " + event.cut.order.openQuantity);
        }
    }
}
