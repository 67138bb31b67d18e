package halyard.runtime;

import java.util.BitSet;

/**
 * Some of the cores of a machine that the whole venue shares. Each site has a third of them, so that one which starts can't hold up
 * those that serve. West's is the last, which also takes the work that no ack waits for. See journal/site-return.md.
 */
public enum Zone {
    OWN_THIRD,
    OWN_AND_LAST_THIRDS,
    LAST_THIRD;

    public static final int LAST = 2;

    /** With fewer, a third is too few for the work that goes there. */
    private static final int MIN_CORES_TO_DIVIDE = 24;

    /** @param own the site's third, from 0 */
    BitSet among(BitSet cores, int own) {
        int count = cores.cardinality();
        int[] numbers = cores.stream().toArray();
        var chosen = new BitSet();
        for (int third = 0; third <= LAST; third++) {
            if (count < MIN_CORES_TO_DIVIDE
                    || (third == own && this != LAST_THIRD)
                    || (third == LAST && this != OWN_THIRD)) {
                for (int i = count * third / 3; i < count * (third + 1) / 3; i++) {
                    chosen.set(numbers[i]);
                }
            }
        }
        return chosen;
    }
}
