package halyard.check;

import halyard.orders.ByteWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** Facts dealt onto numbered piles by many threads, so that each pile is small enough for one thread to hold. */
final class Piles {
    private static final int CHUNK_LENGTH = 16 * 1024;

    private final Scratch scratch;
    private final NavigableMap<Long, List<Scratch.Chunk>> piles = new ConcurrentSkipListMap<>();

    Piles(Scratch scratch) {
        this.scratch = scratch;
    }

    /** The numbers of the piles, rising. */
    List<Long> numbers() {
        return List.copyOf(piles.keySet());
    }

    /** Removes a pile and returns its facts, one after another. */
    DirectBuffer take(long number) {
        List<Scratch.Chunk> chunks = Objects.requireNonNull(piles.remove(number));
        byte[] bytes = new byte
                [Math.toIntExact(
                        chunks.stream().mapToLong(chunk -> chunk.length).sum())];
        int offset = 0;
        for (Scratch.Chunk chunk : chunks) {
            scratch.take(chunk, bytes, offset);
            offset += chunk.length;
        }
        return new UnsafeBuffer(bytes);
    }

    /** One thread's hand. */
    final class Dealer {
        private final Long2ObjectHashMap<Hand> hands = new Long2ObjectHashMap<>();

        /** Where to write one fact for a pile. */
        Coder onto(long number) {
            Hand hand = hands.computeIfAbsent(number, (long key) -> new Hand());
            if (hand.out.offset() >= CHUNK_LENGTH) {
                putDown(number, hand);
            }
            return hand.coder;
        }

        void finish() {
            hands.forEachLong(this::putDown);
            hands.clear();
        }

        private void putDown(long number, Hand hand) {
            Scratch.Chunk chunk = scratch.keep(hand.buffer.byteArray(), hand.out.offset());
            piles.computeIfAbsent(number, key -> Collections.synchronizedList(new ArrayList<>()))
                    .add(chunk);
            hand.out.wrap(hand.buffer, 0);
        }
    }

    private static final class Hand {
        final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer(1024);
        final ByteWriter out = new ByteWriter().wrap(buffer, 0);
        final Coder coder = new Coder.Writing(out);
    }
}
