package halyard.flow;

import halyard.orders.Side;
import halyard.venue.Instrument;
import java.util.SplittableRandom;
import org.agrona.collections.Hashing;

/** The instruments of a generated flow: how active each is, and its price. */
final class Market {
    /** No mid is ever lower. Mids don't depend on the seed, so that runs can follow each other in the same books. */
    static final int LOWEST_MID = 10_000;

    private static final int MID_SPREAD = 40_000;

    private final SplittableRandom random;
    private final int[] instruments;
    private final Distribution ranks;
    private final Distribution lots;
    private final double hotShare;
    private final int nextHot;
    private int hot;

    Market(Profile profile, double hotShare, SplittableRandom random) {
        this.random = random;
        this.hotShare = hotShare;
        instruments =
                profile.scope().instruments().stream().mapToInt(Instrument::id).toArray();
        ranks = Distribution.ranks(instruments.length, profile.mix().busyInstruments());
        lots = profile.mix().lots();
        hot = profile.hotInstruments().get(0);
        nextHot = profile.hotInstruments().get(1);
    }

    /** In ticks. It drifts by a tick or two a second, as the sum of a slow and a fast zigzag. */
    static long mid(int instrument, long timeMicros) {
        int trait = Hashing.hash((long) instrument) >>> 1;
        long millis = timeMicros / 1000 + trait;
        return LOWEST_MID + trait % MID_SPREAD + zigzag(millis / 1300, 100) + zigzag(millis / 700, 7);
    }

    void changeHotInstrument() {
        hot = nextHot;
    }

    int drawInstrument() {
        return random.nextDouble() < hotShare ? hot : instruments[(int) ranks.draw(random)];
    }

    long drawQuantity() {
        return Math.round(lots.draw(random));
    }

    Side drawSide() {
        return random.nextBoolean() ? Side.BUY : Side.SELL;
    }

    private static long zigzag(long step, int height) {
        return Math.abs(step % (2L * height) - height);
    }
}
