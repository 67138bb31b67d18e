package halyard.check;

import halyard.clientprotocol.sbe.SnapshotPartDecoder;
import halyard.orders.ByteReader;
import halyard.orders.Side;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/** One shard's snapshot as it arrives. Each order is filed under its instrument's sequence number once that is known. */
final class SnapshotParts {
    private record Waiting(int instrument, SnapshotOrder order) {}

    final int number;
    final long position;
    final Long2LongHashMap sequences = new Long2LongHashMap(Watermark.UNKNOWN);
    private final History.Dealer history;
    private final List<Waiting> waiting = new ArrayList<>();

    SnapshotParts(History.Dealer history, int number, long position) {
        this.history = history;
        this.number = number;
        this.position = position;
    }

    void add(SnapshotPartDecoder part) {
        for (var entry : part.sequences()) {
            sequences.put(Wire.instrument(entry.instrument()), Math.max(0, entry.sequence()));
        }
        for (var entry : part.orders()) {
            int instrument = Wire.instrument(entry.instrument());
            Side side = ByteReader.constant(Wire.SIDES, entry.sideRaw());
            var order =
                    new SnapshotOrder(number, entry.orderId(), entry.priority(), side, entry.price(), entry.quantity());
            if (sequences.containsKey(instrument)) {
                history.snapshotOrder(instrument, sequences.get(instrument), order);
            } else {
                waiting.add(new Waiting(instrument, order));
            }
        }
    }

    void finish() {
        waiting.forEach(
                late -> history.snapshotOrder(late.instrument, sequences.getOrDefault(late.instrument, 0), late.order));
    }
}
