package halyard.load;

import java.util.Arrays;

/** Finds the longest time that any shard had rows waiting and acked no newly sequenced one. */
final class AckGaps {
    private final long[] waiting;
    private final long[] sinceNs;
    private final long[] positions;
    private final long[] longestNs;

    AckGaps(int shardCount) {
        waiting = new long[shardCount];
        sinceNs = new long[shardCount];
        positions = new long[shardCount];
        longestNs = new long[shardCount];
    }

    void onOffered(int shard, long nowNs) {
        if (waiting[shard]++ == 0) {
            sinceNs[shard] = nowNs;
        }
    }

    /**
     * A row had its last answer. Only a position that no client has seen yet is progress: the acks that a resumed stream
     * brings late say nothing of the shard now.
     *
     * @param position that of its ack, or 0 for a repeat or no ack
     * @return the gap that this ends, or 0
     */
    long onAnswered(int shard, long nowNs, long position) {
        boolean progress = position > positions[shard];
        long gapNs = 0;
        if (--waiting[shard] == 0 || progress) {
            gapNs = nowNs - sinceNs[shard];
            longestNs[shard] = Math.max(longestNs[shard], gapNs);
            sinceNs[shard] = Math.max(sinceNs[shard], nowNs);
            positions[shard] = Math.max(positions[shard], position);
        }
        return gapNs;
    }

    /** Gaps that are still open count up to now. */
    long longestNs(long nowNs) {
        return Arrays.stream(longestByShardNs(nowNs)).max().orElse(0);
    }

    long[] longestByShardNs(long nowNs) {
        long[] longest = new long[waiting.length];
        Arrays.setAll(longest, shard -> Math.max(longestNs[shard], openNs(shard, nowNs)));
        return longest;
    }

    long longestOpenNs(long nowNs) {
        long longest = 0;
        for (int shard = 0; shard < waiting.length; shard++) {
            longest = Math.max(longest, openNs(shard, nowNs));
        }
        return longest;
    }

    /** The highest position that each shard has acked. */
    long[] positions() {
        return positions.clone();
    }

    private long openNs(int shard, long nowNs) {
        return waiting[shard] > 0 ? nowNs - sinceNs[shard] : 0;
    }
}
