package halyard.engine.matcher;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.book.memory.BookMemory;
import halyard.engine.TestShard;
import halyard.events.EventBlock;
import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.events.EventWriter;
import halyard.journal.Batch;
import halyard.orders.Action;
import halyard.orders.ByteWriter;
import halyard.orders.CallKind;
import halyard.orders.ClientId;
import halyard.orders.Control;
import halyard.orders.Cut;
import halyard.orders.FeatureLevel;
import halyard.orders.Fill;
import halyard.orders.MarketControl;
import halyard.orders.MassCancel;
import halyard.orders.OrderTerms;
import halyard.orders.Result;
import halyard.orders.SelfTradeMode;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import halyard.orders.TradingState;
import halyard.shardprotocol.EventFanOut;
import halyard.shardprotocol.LinkFilter;
import halyard.shardprotocol.Topic;
import halyard.shardprotocol.TopicNotes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A dealer that takes the matcher's notes must deal the same bytes as one that reads the blocks, or wider excerpts of them. */
class EventFanOutTest implements BatchMatcher.Sink {
    private static final int INSTRUMENTS = 3;
    private static final int DEEP_BOOK = 1500;
    private static final int BATCH_LENGTH_AT = 8;

    private record Seat(LinkFilter noting, LinkFilter reading) {}

    private final TopicNotes notes = new TopicNotes();
    private final EventFanOut noting = new EventFanOut(notes);
    private final EventFanOut reading = new EventFanOut();
    private final List<Seat> seats = new ArrayList<>();
    private final MatchedState state = MatchedState.empty(1, BookMemory.UNBOUNDED);
    private final BatchMatcher matcher = new BatchMatcher(this);
    private final ExpandableArrayBuffer batch = new ExpandableArrayBuffer();
    private final ByteWriter entries = new ByteWriter().wrap(batch, Batch.HEADER_LENGTH);
    private final ExpandableArrayBuffer undealt = new ExpandableArrayBuffer();

    private SplittableRandom random = new SplittableRandom(0);
    private int undealtLength;
    private int ids;
    private int continuedBlocks;
    private int massCancels;
    private int shortExcerpts;

    @Test
    void aFixMarkConcernsNoSeat() {
        var filter = new LinkFilter(reading);
        filter.add(SessionKey.of(1, 1));
        var writer = new EventWriter((block, length) -> reading.load(0, block, 0, length));

        writer.begin(1, 1, 0);
        writer.epochStart();
        writer.flush();
        assertThat(reading.seatsConcerned() & filter.bit).isNotZero();

        writer.begin(2, 1, 0);
        writer.control(new Control.SetSessionValues(List.of()));
        writer.flush();
        assertThat(reading.seatsConcerned()).isZero();
    }

    @Test
    void aLargeUncrossGivesEachSeatAllItsOwnFillsAndFewOthers() {
        int sessions = 20;
        int trades = 5000;
        state.raiseFeatureLevel(FeatureLevel.MARKETS);
        for (int number = 1; number <= sessions + 1; number++) {
            seatFor(SessionKey.of(1, number));
        }
        new MarketControl.StartCall(1, CallKind.OPENING, 0, TradingState.OPEN, true).write(entries);
        for (int i = 0; i < 2 * trades; i++) {
            add(SessionKey.of(1, 1 + i % sessions), 1, i % 2 == 0 ? Side.BUY : Side.SELL, 1, 100);
        }
        match();
        undealtLength = 0;
        new MarketControl.Uncross(1).write(entries);
        match();

        for (int number = 1; number <= sessions + 1; number++) {
            int session = SessionKey.of(1, number);
            long seat = seats.get(number - 1).reading.bit;
            var event = new EventReader();
            int fills = 0;
            int own = 0;
            for (int block = 0; block < undealtLength; block += EventBlock.length(undealt, block)) {
                // A gateway deals its excerpt on to its workers.
                reading.load(block, undealt, block, EventBlock.length(undealt, block));
                byte[] ofGateway = excerpts(reading, seat | seats.get(0).reading.bit);
                reading.load(block, new UnsafeBuffer(ofGateway), 0, ofGateway.length);
                for (event.wrapBlock(new UnsafeBuffer(excerpts(reading, seat)), 0); event.next(); ) {
                    if (event.kind == EventKind.FILL) {
                        fills++;
                        own += event.action.session == session || event.fill.makerSession == session ? 1 : 0;
                    }
                }
            }
            assertThat(own).isEqualTo(number <= sessions ? 2 * trades / sessions : 0);
            assertThat(fills - own).isLessThan(trades / 20);
            assertThat(event.position).isEqualTo(state.position);
            assertThat(event.endsGroup).isTrue();
        }
    }

    @Test
    void linksAtDifferentOffsetsAreDealtWithoutDecodingAnEvent() {
        for (int batches = 0; batches < 20; batches++) {
            for (int i = 0; i < 10; i++) {
                add(anySession(), 1, i % 2 == 0 ? Side.BUY : Side.SELL, 1, 100);
            }
            match();
        }
        // More than one fan-out has seats for, and all of them later than the blocks.
        for (int link = 0; link < 100; link++) {
            seatFor(anySession());
        }

        for (Seat seat : seats) {
            int block = 0;
            for (int skipped = random.nextInt(20); skipped > 0; skipped--) {
                block += EventBlock.length(undealt, block);
            }
            int length = EventBlock.length(undealt, block);
            seat.noting.eventFanOut.load(block, undecodable(block), 0, length);
            seat.reading.eventFanOut.load(block, undealt, block, length);

            assertThat(excerpts(seat.noting.eventFanOut, seat.noting.bit))
                    .hasSameSizeAs(excerpts(seat.reading.eventFanOut, seat.reading.bit));
        }
    }

    @Test
    void theMiddleOfASweepIsDealtWholeWithoutDecodingAnEvent() {
        seatFor(SessionKey.of(9, 1));
        for (int i = 0; i < DEEP_BOOK; i++) {
            add(anySession(), 1, Side.SELL, 1, 100);
        }
        match();
        long start = state.historyOffset;
        undealtLength = 0;
        add(anySession(), 1, Side.BUY, DEEP_BOOK, 100);
        match();

        int second = EventBlock.length(undealt, 0);
        int length = EventBlock.length(undealt, second);
        noting.load(start + second, undecodable(second), 0, length);

        assertThat(second + length).isLessThan(undealtLength);
        assertThat(excerpts(noting, seats.get(0).noting.bit)).hasSize(length);
    }

    @Test
    void fromLevel9TheMiddleOfASweepGoesOnlyToThoseWhomItConcerns() {
        state.raiseFeatureLevel(FeatureLevel.OMITTED_FILLS);
        int taker = SessionKey.of(1, 1);
        int maker = SessionKey.of(2, 1);
        List<Integer> concerned =
                List.of(taker, maker, SessionKey.of(1, 0), SessionKey.of(2, 0), Topic.TRADES, Topic.ofInstrument(1));
        concerned.forEach(this::seatFor);
        seatFor(SessionKey.of(1, 2));
        seatFor(Topic.ofInstrument(2));
        for (int i = 0; i < DEEP_BOOK; i++) {
            add(maker, 1, Side.SELL, 3, 100);
        }
        match();
        long start = state.historyOffset;
        undealtLength = 0;
        add(taker, 1, Side.BUY, 3 * DEEP_BOOK, 100);
        match();
        int second = EventBlock.length(undealt, 0);
        int fills = 0;
        for (var event = new EventReader().wrapBlock(undealt, second); event.next(); ) {
            fills++;
        }

        noting.load(start + second, undecodable(second), 0, EventBlock.length(undealt, second));

        for (Seat seat : seats.subList(0, concerned.size())) {
            assertThat(excerpts(noting, seat.noting.bit)).hasSize(EventBlock.length(undealt, second));
        }
        var withoutTopics = new ExpandableArrayBuffer();
        new LinkFilter(noting).dealLive(withoutTopics, 0);
        var others = new ArrayList<DirectBuffer>(List.of(withoutTopics));
        for (Seat seat : seats.subList(concerned.size(), seats.size())) {
            others.add(new UnsafeBuffer(excerpts(noting, seat.noting.bit)));
        }
        for (DirectBuffer excerpt : others) {
            var event = new EventReader().wrapBlock(excerpt, 0);
            assertThat(event.skipOmitted()).isEqualTo(fills);
            assertThat(event.omittedQuantity).isEqualTo(3L * fills);
            assertThat(event.next()).isFalse();
            assertThat(event.endsGroup).isFalse();
        }
    }

    @ParameterizedTest
    @CsvSource({"10000, 1", "3000, 80"})
    void blocksWhoseNotesAreGoneAreRead(int batches, int actionsInEach) {
        seatFor(SessionKey.of(1, 1));
        for (int i = 0; i < batches; i++) {
            trade(actionsInEach);
        }

        Seat seat = seats.get(0);
        for (int block = 0; block < undealtLength; block += EventBlock.length(undealt, block)) {
            noting.load(block, undealt, block, EventBlock.length(undealt, block));
            reading.load(block, undealt, block, EventBlock.length(undealt, block));
            assertThat(excerpts(noting, seat.noting.bit)).isEqualTo(excerpts(reading, seat.reading.bit));
        }
    }

    static LongStream seeds() {
        return LongStream.range(0, 12);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void notesGiveTheSameExcerptsAsReading(long seed) {
        random = new SplittableRandom(seed);
        state.raiseFeatureLevel(FeatureLevel.MARKETS);
        seatFor(Topic.TRADES);
        for (int firm = 1; firm <= 2; firm++) {
            seatFor(SessionKey.of(firm, 1));
            seatFor(SessionKey.of(firm, 2));
        }
        for (int round = 0; round < 200; round++) {
            switch (random.nextInt(12)) {
                case 0 -> massCancel();
                case 1 -> sweepADeepBook();
                case 2 -> changeATopic();
                case 3 -> makeGroupsOfSeveralSteps();
                default -> trade(1 << random.nextInt(10));
            }
            if (random.nextBoolean() || undealtLength > 32 << 10) {
                compareExcerpts();
            }
        }

        assertThat(List.of(continuedBlocks, massCancels, shortExcerpts)).allMatch(count -> count > 0);
    }

    @Override
    public void note(Action action, Result result, int startInBlock) {
        massCancels += MassCancel.isStandIn(action) ? 1 : 0;
        notes.note(action, BatchMatcher.otherOwner(action, result), startInBlock);
    }

    @Override
    public void note(Fill fill, int startInBlock) {
        notes.note(fill);
    }

    @Override
    public void note(Cut cut, int startInBlock) {
        notes.note(cut);
    }

    @Override
    public void noteLaterStep() {
        notes.noteLaterStep();
    }

    @Override
    public void noteControl() {
        notes.noteOtherEvent();
    }

    @Override
    public void onBlock(DirectBuffer block, int length, long historyOffset) {
        continuedBlocks += EventBlock.continuesGroup(block, 0) ? 1 : 0;
        notes.onBlock(block, historyOffset, state.featureLevel());
        undealt.putBytes(undealtLength, block, 0, length);
        undealtLength += length;
    }

    private void compareExcerpts() {
        if (undealtLength == 0) {
            return;
        }
        long offset = state.historyOffset - undealtLength;
        reading.load(offset, undealt, 0, undealtLength);
        noting.load(offset, undealt, 0, undealtLength);
        for (Seat seat : seats) {
            byte[] expected = excerpts(reading, seat.reading.bit);
            assertThat(excerpts(noting, seat.noting.bit)).isEqualTo(expected);
            shortExcerpts += expected.length < undealtLength ? 1 : 0;
        }
        byte[] ofAllSeats = excerpts(reading, -1);
        reading.load(offset, new UnsafeBuffer(ofAllSeats), 0, ofAllSeats.length);
        for (Seat seat : seats) {
            assertThat(excerpts(reading, seat.reading.bit)).isEqualTo(excerpts(noting, seat.noting.bit));
        }
        undealtLength = 0;
    }

    private UnsafeBuffer undecodable(int block) {
        var copy = new UnsafeBuffer(new byte[EventBlock.length(undealt, block)]);
        copy.setMemory(0, copy.capacity(), (byte) -1);
        copy.putBytes(0, undealt, block, EventBlock.HEADER_LENGTH);
        return copy;
    }

    private static byte[] excerpts(EventFanOut eventFanOut, long seat) {
        var into = new ExpandableArrayBuffer();
        int length = eventFanOut.deal(seat, into, 0);
        return Arrays.copyOf(into.byteArray(), length);
    }

    private void seatFor(int topic) {
        var seat = new Seat(new LinkFilter(noting), new LinkFilter(reading));
        seats.add(seat);
        want(seat, topic, true);
    }

    /** Mostly drops one, so that there are spells without a wide topic. */
    private void changeATopic() {
        compareExcerpts();
        int topic = random.nextBoolean() ? Topic.ofInstrument(1) : SessionKey.of(1, 0);
        want(seats.get(random.nextInt(2, 4)), topic, random.nextInt(3) == 0);
    }

    private static void want(Seat seat, int topic, boolean wanted) {
        for (LinkFilter filter : List.of(seat.noting, seat.reading)) {
            if (wanted) {
                filter.add(topic);
            } else {
                filter.remove(topic);
            }
        }
    }

    private void trade(int count) {
        for (int i = 0; i < count; i++) {
            Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
            add(anySession(), 1 + random.nextInt(INSTRUMENTS), side, random.nextInt(1, 9), random.nextInt(98, 103));
            if (random.nextInt(300) == 0) {
                new Control.EndSweep(0).write(entries);
            }
        }
        match();
    }

    private void makeGroupsOfSeveralSteps() {
        for (int i = 1 << random.nextInt(9); i > 0; i--) {
            Side side = random.nextBoolean() ? Side.BUY : Side.SELL;
            long price = random.nextInt(98, 103);
            Action action = TestShard.order(random.nextInt(1, 4), "order-" + ++ids, side, 5, price);
            action.session = anySession();
            action.instrument = 1 + random.nextInt(INSTRUMENTS);
            var terms = new OrderTerms();
            terms.selfTrade = SelfTradeMode.CANCEL_RESTING;
            terms.stopPrice = random.nextBoolean() ? price : OrderTerms.NO_STOP;
            action.setTerms(terms);
            if (random.nextBoolean()) {
                action.setQuote(price, 3, price + 1, 3);
            }
            action.write(entries);
        }
        match();
    }

    private void sweepADeepBook() {
        int maker = anySession();
        int depth = random.nextInt(1, DEEP_BOOK);
        for (int i = 0; i < depth; i++) {
            add(maker, INSTRUMENTS + 1, Side.SELL, 1, 100);
        }
        add(anySession(), INSTRUMENTS + 1, Side.BUY, depth, 100);
        trade(random.nextInt(3));
    }

    /** Its start, the venue's cancel and its end each come in a batch with orders. */
    private void massCancel() {
        int session = anySession();
        Action resting = add(session, 1, Side.BUY, 1, 1);
        new Control.StartMassCancel(session, MassCancel.ofFirm(0, ClientId.of("mass-" + ids))).write(entries);
        long sweep = state.position + 2;
        trade(2);
        new Control.CancelOrder(sweep, resting.account, 1, resting.clientId).write(entries);
        trade(2);
        new Control.EndSweep(sweep).write(entries);
        trade(2);
    }

    private int anySession() {
        return SessionKey.of(random.nextInt(1, 4), random.nextInt(1, 3));
    }

    private Action add(int session, int instrument, Side side, long quantity, long price) {
        Action order = TestShard.order(1 + side.ordinal(), "order-" + ++ids, side, quantity, price);
        order.session = session;
        order.instrument = instrument;
        order.write(entries);
        return order;
    }

    private void match() {
        batch.putInt(BATCH_LENGTH_AT, entries.offset());
        matcher.match(state, batch, 0);
        entries.wrap(batch, Batch.HEADER_LENGTH);
    }
}
