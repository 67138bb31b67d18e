package halyard.client;

import halyard.orders.Generation;
import halyard.runtime.Loop;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/** Numbers a client's connections. They count up from the venue's offer, so of two clients the later outranks the other however often that moves. */
final class Generations {
    /** As in the message of that name. */
    record Offer(long generation, boolean isFromEveryShard) {}

    private static final long CLOCKS_AGREE_MICROS = 1_000_000;

    private final Loop loop;
    private final BitSet actedOn = new BitSet();
    private long last = Generation.NONE;
    private boolean outranksAllEarlier;
    private long startedNs;
    private long startedMicros;

    Generations(Loop loop) {
        this.loop = loop;
        startNow();
    }

    /** 0 if it is unknown: the monotonic clock stands still while a machine is suspended, and the client would seem younger. */
    long ageMicros() {
        long ageMicros = Math.max(1, TimeUnit.NANOSECONDS.toMicros(loop.nanoTime() - startedNs));
        return loop.wallMicros() - startedMicros - ageMicros < CLOCKS_AGREE_MICROS ? ageMicros : 0;
    }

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
     * Returns whether the client may go on, with a new offer, after a shard has refused it for a rival. Unless the venue says
     * so, that can be an earlier program only if a shard had no part in the offer, and one that is still connected keeps the session.
     */
    boolean startAgain(int shard, boolean isRivalConnected, boolean isRivalEarlier) {
        last = Generation.NONE;
        if (isRivalEarlier) {
            return true;
        }
        startNow(); // Or an ended program that started later would be held against it again.
        return !outranksAllEarlier && !actedOn.get(shard) && !isRivalConnected;
    }

    private void startNow() {
        startedNs = loop.nanoTime();
        startedMicros = loop.wallMicros();
    }
}
