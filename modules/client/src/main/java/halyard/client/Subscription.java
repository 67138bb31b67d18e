package halyard.client;

import java.util.List;

/**
 * What to take of the public feed.
 *
 * @param instruments none means all
 * @param snapshot whether shards without a cursor start with a snapshot, or just from now
 */
public record Subscription(List<Integer> instruments, boolean snapshot, Cursors cursors) {
    public static final Subscription WHOLE_VENUE = new Subscription(List.of(), true, Cursors.NONE);

    /** Keeps the request within a gateway's frame limit. */
    public static final int MAX_INSTRUMENTS = 10_000;

    public Subscription {
        instruments = List.copyOf(instruments);
        if (instruments.size() > MAX_INSTRUMENTS) {
            throw new IllegalArgumentException("name at most " + MAX_INSTRUMENTS + " instruments, or none for all");
        }
    }
}
