package halyard.client;

import halyard.clientprotocol.sbe.SnapshotPartDecoder;
import halyard.clientprotocol.sbe.SnapshotStatusesDecoder;
import halyard.orders.InstrumentStatus;
import halyard.orders.Side;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Gathers the parts of one shard's snapshot and puts its orders in order. */
final class SnapshotAssembler {
    private static final Comparator<BookSnapshot.Order> ASKS =
            Comparator.comparingLong(BookSnapshot.Order::price).thenComparingLong(BookSnapshot.Order::priority);
    private static final Comparator<BookSnapshot.Order> BIDS = Comparator.comparingLong(BookSnapshot.Order::price)
            .reversed()
            .thenComparingLong(BookSnapshot.Order::priority);

    private final Map<Integer, Book> books = new TreeMap<>();
    private final List<InstrumentStatus> statuses = new ArrayList<>();

    void add(SnapshotPartDecoder part) {
        for (var entry : part.sequences()) {
            book(entry.instrument()).sequence = Wire.positive(entry.sequence());
        }
        for (var order : part.orders()) {
            Book book = book(order.instrument());
            (Wire.side(order.sideRaw()) == Side.BUY ? book.bids : book.asks)
                    .add(new BookSnapshot.Order(order.orderId(), order.priority(), order.price(), order.quantity()));
        }
    }

    void add(SnapshotStatusesDecoder part) {
        for (var each : part.instruments()) {
            statuses.add(new InstrumentStatus(
                    each.instrument(),
                    Wire.state(each.stateRaw()),
                    each.maxQuantity(),
                    each.minPrice(),
                    each.maxPrice(),
                    Wire.phase(each.phaseRaw())));
        }
    }

    List<InstrumentStatus> statuses() {
        return List.copyOf(statuses);
    }

    List<BookSnapshot> finish() {
        var sorted = new ArrayList<BookSnapshot>();
        books.forEach((instrument, book) -> {
            book.bids.sort(BIDS);
            book.asks.sort(ASKS);
            sorted.add(new BookSnapshot(instrument, book.sequence, List.copyOf(book.bids), List.copyOf(book.asks)));
        });
        return List.copyOf(sorted);
    }

    private Book book(int instrument) {
        return books.computeIfAbsent(instrument, unused -> new Book());
    }

    private static final class Book {
        long sequence;
        final List<BookSnapshot.Order> bids = new ArrayList<>();
        final List<BookSnapshot.Order> asks = new ArrayList<>();
    }
}
