package halyard.client;

import halyard.orders.Generation;
import java.util.BitSet;

/** Numbers a client's connections. They count up from the venue's offer, so of two clients the later outranks the other however often that moves. */
final class Generations {
    /** As in the message of that name. */
    record Offer(long generation, boolean isFromEveryShard) {}

    private final BitSet actedOn = new BitSet();
    private long last = Generation.NONE;
    private boolean outranksAllEarlier;

    /** {@link Generation#NONE} while it needs an offer. */
    long last() {
        return last;
    }

    long next() {
        return ++last;
    }

    void startFrom(Offer offer) {
        last = offer.generation;
        outranksAllEarlier = offer.isFromEveryShard;
    }

    void onActed(int shard) {
        if (last != Generation.NONE) {
            actedOn.set(shard);
        }
    }

    /**
     * Returns whether the client may go on, with a new offer, after a higher generation has acted on the shard. That can be an
     * earlier program's only if a shard had no part in the offer, and one that is still connected keeps the session.
     */
    boolean startAgain(int shard, boolean isRivalConnected) {
        last = Generation.NONE;
        return !outranksAllEarlier && !actedOn.get(shard) && !isRivalConnected;
    }
}
