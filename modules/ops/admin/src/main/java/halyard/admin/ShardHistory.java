package halyard.admin;

import halyard.events.EventBlock;
import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.orders.MarketControl;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.DirectBuffer;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;

/** Searches a running shard's events. Failures are {@link ClusterException}s. */
record ShardHistory(ShardRules shard) {
    private record Numbered(long position, long sequence) {}

    /** It covers all that was final before the call. */
    long end() {
        return shard.ask(ReplicaLink::awaitFresh);
    }

    /** The first thing that a reader makes of an event between two positions, both included. */
    <T> Optional<T> find(long first, long last, Function<EventReader, @Nullable T> reader) {
        var event = new EventReader();
        var offset = new MutableLong(-1); // After a takeover, it goes on from here.
        return first > last
                ? Optional.empty()
                : shard.ask(link -> {
                    while (true) {
                        ReplicaLink.Page page = link.readHistory(first, offset.get());
                        DirectBuffer blocks = page.blocks();
                        for (int block = 0; block < blocks.capacity(); block += EventBlock.length(blocks, block)) {
                            event.wrapBlock(blocks, block);
                            while (event.next()) {
                                T found = event.position < first ? null : reader.apply(event);
                                if (found != null || (event.position >= last && event.endsGroup)) {
                                    return Optional.ofNullable(found);
                                }
                            }
                        }
                        if (blocks.capacity() == 0) {
                            throw new IOException("it has not matched that far");
                        }
                        offset.set(page.offset() + blocks.capacity());
                    }
                });
    }

    void forEach(long first, long last, Consumer<EventReader> reader) {
        find(first, last, event -> {
            reader.accept(event);
            return null;
        });
    }

    /** Journals a control, and gives the reader the events of its group. */
    <T> Optional<T> journalAndRead(MarketControl control, Function<EventReader, @Nullable T> reader) {
        long before = end();
        shard.journal(List.of(control));
        var position = new MutableLong();
        return find(before + 1, end(), event -> {
            if (event.kind == EventKind.CONTROL && control.equals(event.control)) {
                position.set(event.position);
            }
            return event.position == position.get() ? reader.apply(event) : null;
        });
    }

    /** An instrument's sequence numbers rise with the position, so this halves the range until it has the trade's step. */
    Optional<MarketControl.Bust> findTrade(int instrument, long sequence, int index) {
        long low = 1;
        long high = end();
        // Most busts are of recent trades, and old events may be in the archive, so it looks near the end first.
        for (long reach = 4096; low <= high; reach = Math.min(8 * reach, high)) {
            long from = Math.max(high - reach, (low + high) / 2);
            Numbered next = find(
                            from,
                            high,
                            event -> isStepOf(instrument, event)
                                    ? new Numbered(event.position, event.result.sequence)
                                    : null)
                    .orElse(null);
            if (next == null || next.sequence > sequence) {
                high = from - 1;
            } else {
                Optional<MarketControl.Bust> trade = findTradeAt(next.position, instrument, sequence, index);
                if (trade.isPresent() || next.sequence == sequence) {
                    return trade;
                }
                low = next.position + 1;
            }
        }
        return Optional.empty();
    }

    private Optional<MarketControl.Bust> findTradeAt(long position, int instrument, long sequence, int index) {
        var fills = new MutableLong();
        return find(
                position,
                position,
                event -> event.kind == EventKind.FILL
                                && event.action.instrument == instrument
                                && event.result.sequence == sequence
                                && fills.getAndIncrement() == index
                        ? event.bustOfFill(index)
                        : null);
    }

    private static boolean isStepOf(int instrument, EventReader event) {
        return event.kind == EventKind.ACTION && event.action.instrument == instrument;
    }
}
