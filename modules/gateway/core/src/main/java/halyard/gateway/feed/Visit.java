package halyard.gateway.feed;

import halyard.gateway.queries.ViewPart;
import halyard.gateway.reports.FeedUpdate;
import java.util.BitSet;

/** What one thread's visits to its {@link LogReader}s reuse, and what they have done. */
final class Visit {
    static final int UNKNOWN = -1;

    final FeedUpdate update = new FeedUpdate();
    final ViewPart part = new ViewPart();
    final BitSet marks = new BitSet();

    /** The work of all visits so far. */
    long words;

    long messages;
    long nowNs;

    /** The subscriber's, from before any of its shards added to it. */
    int backlog;

    /** In the latest. */
    boolean hasSent;

    void count(int wordsOfMessage) {
        words += wordsOfMessage;
        messages++;
        hasSent = true;
    }
}
