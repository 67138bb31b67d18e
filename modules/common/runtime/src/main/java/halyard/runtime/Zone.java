package halyard.runtime;

import java.util.BitSet;

/** Where a thread may run, on a machine that the whole venue shares. See journal/idle-loops.md. */
public enum Zone {
    ANYWHERE,
    /** When a crowd returns, the last third is full of its replays and of compilers. See journal/crowd-tail.md. */
    FIRST_TWO_THIRDS,
    /** For the work that no ack waits for. */
    LAST_THIRD,
    /** Each site has a third, and West's is the last. */
    OWN_THIRD;

    /** With fewer, a third is too few for the work that goes there. */
    private static final int MIN_CORES_TO_DIVIDE = 24;

    /**
     * @param own the site's third, from 0
     * @param isApart whether the site keeps to that third, which is then divided as the machine otherwise is
     */
    BitSet among(BitSet cores, int own, boolean isApart) {
        if (cores.cardinality() < MIN_CORES_TO_DIVIDE) {
            return cores;
        }
        BitSet whole = isApart ? thirds(cores, own, own) : cores;
        return switch (this) {
            case ANYWHERE -> whole;
            case FIRST_TWO_THIRDS -> thirds(whole, 0, 1);
            case LAST_THIRD -> thirds(whole, 2, 2);
            case OWN_THIRD -> thirds(cores, own, own);
        };
    }

    private static BitSet thirds(BitSet cores, int first, int last) {
        int count = cores.cardinality();
        var chosen = new BitSet();
        cores.stream().limit(count * (last + 1) / 3).skip(count * first / 3).forEach(chosen::set);
        return chosen;
    }
}
