package halyard.fix.resume;

import java.util.random.RandomGenerator;

/**
 * Orders the logons that write a session's marks. It is the logon's rank, with room below the next for logons that shard 0 has given
 * none. Marks of 0.4.0 have a time in its place, and older ones 0, so they are lower than every turn.
 */
final class Turn {
    static final long NONE = 0;

    private static final long FIRST = 1L << 55;
    private static final long PER_RANK = 1 << 24;
    private static final int MAX_UNRANKED_GAP = 256;

    private Turn() {}

    static long ofRank(long rank) {
        return FIRST + rank * PER_RANK;
    }

    /** For a logon with no rank. Chance tells two apart that have reached no shard in common. */
    static long after(long highestFound, RandomGenerator random) {
        return Math.max(FIRST, highestFound) + 1 + random.nextInt(MAX_UNRANKED_GAP);
    }

    /** Nothing orders a logon without a rank and those whose marks it didn't find. */
    static boolean mayFollow(long turn, long other) {
        return turn > other || (turn != other && isUnranked(turn));
    }

    static boolean isUnranked(long turn) {
        return turn > FIRST && turn % PER_RANK != 0;
    }
}
