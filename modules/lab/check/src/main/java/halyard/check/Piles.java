package halyard.check;

import halyard.orders.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Facts dealt onto numbered piles by many threads, so that each pile is small enough for one thread to hold. One thread's
 * facts stay in their order within a pile.
 */
final class Piles {
    private static final int CHUNK_LENGTH = 16 * 1024;
    private static final int FACTS_IN_HAND = 32 * 1024;

    private final Scratch scratch;
    private final Map<Long, Pile> piles = new ConcurrentHashMap<>();

    Piles(Scratch scratch) {
        this.scratch = scratch;
    }

    /** The numbers of the piles, rising. */
    List<Long> numbers() {
        return piles.keySet().stream().sorted().toList();
    }

    /** Removes a pile and returns its facts, one after another. */
    DirectBuffer take(long number) {
        return Objects.requireNonNull(piles.remove(number)).takeAll();
    }

    /** One thread's hand. */
    final class Dealer {
        private final Long2ObjectHashMap<Hand> hands = new Long2ObjectHashMap<>();
        private int factCount;

        /** Where to write one fact for a pile, before the next call. */
        Coder onto(long number) {
            if (++factCount > FACTS_IN_HAND) {
                finish();
            }
            return hands.computeIfAbsent(number, (long key) -> new Hand()).coder;
        }

        void finish() {
            hands.forEachLong((number, hand) ->
                    piles.computeIfAbsent(number, key -> new Pile()).add(hand.buffer.byteArray(), hand.out.offset()));
            hands.clear();
            factCount = 0;
        }
    }

    private static final class Hand {
        final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer(512);
        final ByteWriter out = new ByteWriter().wrap(buffer, 0);
        final Coder coder = new Coder.Writing(out);
    }

    /** All threads fill the same chunk, so the number of chunks doesn't grow with the number of dealers. */
    private final class Pile {
        private final List<Scratch.Chunk> chunks = new ArrayList<>();
        private byte[] top = {};
        private int topLength;

        synchronized void add(byte[] bytes, int length) {
            for (int from = 0; from < length; ) {
                int count = Math.min(length - from, CHUNK_LENGTH - topLength);
                if (topLength + count > top.length) {
                    top = Arrays.copyOf(top, Math.min(CHUNK_LENGTH, 2 * (topLength + count)));
                }
                System.arraycopy(bytes, from, top, topLength, count);
                from += count;
                topLength += count;
                if (topLength == CHUNK_LENGTH) {
                    chunks.add(scratch.keep(top));
                    topLength = 0;
                }
            }
        }

        synchronized DirectBuffer takeAll() {
            int full = Math.multiplyExact(chunks.size(), CHUNK_LENGTH);
            byte[] bytes = new byte[Math.addExact(full, topLength)];
            for (int i = 0; i < chunks.size(); i++) {
                scratch.take(chunks.get(i), bytes, i * CHUNK_LENGTH);
            }
            System.arraycopy(top, 0, bytes, full, topLength);
            return new UnsafeBuffer(bytes);
        }
    }
}
