package halyard.referencebook.random;

import halyard.orders.Action;
import halyard.orders.SessionKey;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;

/** A flow's random values, from ranges so narrow that orders meet. Some seeds put them at the largest that are allowed. */
final class Draws {
    private static final int PRICES = 20;
    private static final int SIZES = 20;
    private static final long TIME_STEP_MICROS = 100_000;

    private final SplittableRandom random;
    private final Set<Feature> features;
    private final long tick;
    private final long lot;

    Draws(long seed, Set<Feature> features) {
        this.features = features;
        random = new SplittableRandom(seed);
        tick = oneIn(4) ? Action.MAX_PRICE / (100 + PRICES) : 1;
        lot = oneIn(4) ? Action.MAX_QUANTITY / SIZES : 1;
    }

    static int firmOf(int account) {
        return 1 + account % 2;
    }

    static int sessionOf(int account) {
        return SessionKey.of(firmOf(account), 1);
    }

    boolean oneIn(int times) {
        return random.nextInt(times) == 0;
    }

    /** Never, if the flow is without that feature. */
    boolean oneIn(int times, Feature feature) {
        return features.contains(feature) && oneIn(times);
    }

    int below(int bound) {
        return random.nextInt(bound);
    }

    <T> T oneOf(List<T> choices) {
        return choices.get(below(choices.size()));
    }

    <T> T oneOf(T[] choices) {
        return oneOf(List.of(choices));
    }

    int account() {
        return 1 + below(RandomInputs.ACCOUNTS);
    }

    long price() {
        return (101 + below(PRICES)) * tick;
    }

    long quantity() {
        return (1 + below(SIZES)) * lot;
    }

    /** All times are on one grid, so that they often coincide. */
    long micros(int maxSteps) {
        return below(maxSteps + 1) * TIME_STEP_MICROS;
    }
}
