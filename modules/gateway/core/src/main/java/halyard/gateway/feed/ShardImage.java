package halyard.gateway.feed;

import halyard.orders.InstrumentStatus;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Some of a shard's books, copied at one place in its log for a snapshot. */
record ShardImage(LogHead head, List<Book> books, Lease lease) {
    /** Its orders are as {@link PublicBook} keeps them. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Book(InstrumentStatus status, long sequence, long[] orders) {}

    /** The answer is empty if the node has no room for those books, or for another copy. */
    record Request(Selection wanted, long freshPosition, CompletableFuture<Optional<ShardImage>> answer) {}

    /** Counts copied orders against a total until the last snapshot that shares them has been sent. */
    static final class Lease {
        private final AtomicLong total;
        private final AtomicLong orders = new AtomicLong();
        private final AtomicInteger holders = new AtomicInteger(1);

        Lease(AtomicLong total) {
            this.total = total;
        }

        void add(int copied) {
            orders.addAndGet(copied);
            total.addAndGet(copied);
        }

        Lease share() {
            holders.incrementAndGet();
            return this;
        }

        void release() {
            if (holders.decrementAndGet() == 0) {
                total.addAndGet(-orders.get());
            }
        }
    }
}
