package halyard.gateway.feed;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The instruments that a subscriber wants of one shard. */
final class Selection {
    private final int @Nullable [] instruments;

    /** Null means all. */
    Selection(int @Nullable [] instruments) {
        this.instruments =
                instruments == null ? null : Arrays.stream(instruments).sorted().toArray();
    }

    /** By rising ID, or null for all. */
    int @Nullable [] instruments() {
        return instruments;
    }

    boolean has(int instrument) {
        return instruments == null || Arrays.binarySearch(instruments, instrument) >= 0;
    }
}
