package halyard.engine.matcher;

import halyard.engine.Replies;
import halyard.history.History;
import halyard.history.PageCallback;
import halyard.runtime.Link;
import halyard.shardprotocol.EventFanOut;
import org.agrona.DirectBuffer;

/** Sends the history down one link from an offset on, as fast as the link takes it and no faster. */
final class EventStream {
    private static final int MAX_BACKLOG = 512 << 10;
    private static final int MAX_MESSAGE = 128 << 10;
    private static final long BACKLOG_RETRY_NS = 1_000_000;
    private static final long DAMAGE_RETRY_NS = 100_000_000;
    /** A link that wants no topic hears this often how far the history has come. */
    private static final long REST_NS = 50_000_000;

    private static final long STOPPED = -1;

    private final History history;
    private final EventFanOut.RecentBlocks recent;
    private final Link link;
    private final Replies replies;
    private final Queries queries;
    private final CatchUpTurns<EventStream> turns;
    private final PageCallback onPage = this::onPage;
    private long cursor = STOPPED;
    private long upTo = Long.MAX_VALUE;
    private boolean reading;
    private boolean failed;
    private long retryNs;
    private long restsUntilNs;
    /** This rest was broken for nothing, as by a FIX mark. A crowd makes thousands a second. */
    private boolean restsDeeply;

    EventStream(History history, Link link, Replies replies, Queries queries, CatchUpTurns<EventStream> turns) {
        this.turns = turns;
        this.history = history;
        recent = history::readRecent;
        this.link = link;
        this.replies = replies;
        this.queries = queries;
    }

    void follow(long offset) {
        cursor = Math.max(offset, STOPPED);
    }

    void stop() {
        cursor = STOPPED;
    }

    /** Follows for a peer, which says how far it has room. */
    void copy(long offset, long newUpTo) {
        if (!isCopy()) {
            follow(offset);
        }
        upTo = newUpTo;
    }

    void endRest() {
        restsUntilNs = 0;
    }

    /** 0 if it doesn't rest, or has something to send meanwhile. */
    long restsUntilNs() {
        boolean rests = replies.wantsNoTopic() && !reading && !failed;
        return rests && (!hasMore() || restsDeeply || replies.hasOnlyTopicsFrom(cursor)) ? restsUntilNs : 0;
    }

    boolean isRunning() {
        return cursor != STOPPED;
    }

    boolean isCopy() {
        return upTo != Long.MAX_VALUE;
    }

    /** Returns the next deadline. */
    long work(long nowNs) {
        if (failed) {
            failed = false;
            retryNs = nowNs + DAMAGE_RETRY_NS;
            if (isCopy()) {
                replies.queryFailed(0); // The stream goes on, but the peer may have a better source.
            }
        }
        if (reading || nowNs < retryNs || !hasMore()) {
            return Long.MAX_VALUE;
        }
        boolean isResting = nowNs < restsUntilNs && replies.wantsNoTopic();
        if (isResting && (restsDeeply || replies.hasOnlyTopicsFrom(cursor))) {
            return restsUntilNs;
        }
        if (link.backlog() > MAX_BACKLOG) {
            return nowNs + BACKLOG_RETRY_NS;
        }
        if (!turns.admits(this, end() - cursor)) {
            return nowNs;
        }
        int sent = replies.recentEvents(recent, cursor, (int) Math.min(MAX_MESSAGE, end() - cursor));
        if (sent > 0) {
            cursor += sent;
            if (!hasMore()) {
                restsDeeply = isResting && !replies.hasSentAnEventForAll();
                // All that rest end it together, and so share one reading of the history.
                restsUntilNs = (nowNs / REST_NS + 1) * REST_NS;
            }
            return hasMore() ? nowNs : Long.MAX_VALUE;
        }
        reading = true;
        history.read(cursor, MAX_MESSAGE, onPage);
        return Long.MAX_VALUE;
    }

    private boolean hasMore() {
        return isRunning() && cursor < Math.min(upTo, end());
    }

    private long end() {
        return Math.min(history.end(), queries.explainedEnd());
    }

    private void onPage(long offset, DirectBuffer blocks, int length) {
        reading = false;
        failed = length < 0;
        if (length > 0 && offset == cursor && offset < queries.explainedEnd()) {
            int explained = (int) Math.min(length, queries.explainedEnd() - offset);
            replies.events(offset, blocks, explained);
            cursor += explained;
        }
    }
}
