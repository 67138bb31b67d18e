package halyard.dialects.fix;

import org.agrona.collections.LongArrayList;

/** The client library's request numbers by MsgSeqNum, for far longer than an answer may take. */
final class RecentRequests {
    private static final long KEPT_NS = 10_000_000_000L;
    /** The library ignores an answer to a request that it doesn't know. */
    private static final long NONE = -1;

    private LongArrayList older = new LongArrayList();
    private LongArrayList newer = new LongArrayList();
    private long firstNewer;
    private long turnedNs;

    void add(long number, long request, long nowNs) {
        if (nowNs - turnedNs > KEPT_NS) {
            turnedNs = nowNs;
            firstNewer += newer.size();
            older = newer;
            newer = new LongArrayList();
        }
        while (firstNewer + newer.size() < number) {
            newer.addLong(NONE);
        }
        newer.addLong(request);
    }

    long find(long number) {
        long index = number - firstNewer;
        if (index < -older.size() || index >= newer.size()) {
            return NONE;
        }
        return index < 0 ? older.getLong((int) (older.size() + index)) : newer.getLong((int) index);
    }
}
