package halyard.engine;

import halyard.history.History;
import halyard.history.PageCallback;
import halyard.runtime.Link;
import halyard.shardprotocol.sbe.FilterDecoder;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Sends the history down one link from an offset on, as fast as the link takes it and no faster. */
final class EventStream {
    private static final int MAX_BACKLOG = 512 << 10;
    private static final int MAX_MESSAGE = Dealer.MAX_PIECE;
    private static final long BACKLOG_RETRY_NS = 1_000_000;
    private static final long DAMAGE_RETRY_NS = 100_000_000;
    private static final long STOPPED = -1;

    private final History history;
    private final Dealer dealer;
    private final Link link;
    private final Replies replies;
    private final PageCallback onPage = this::onPage;
    private @Nullable Seat seat;
    private long cursor = STOPPED;
    private long upTo = Long.MAX_VALUE;
    private boolean reading;
    private boolean failed;
    private long retryNs;

    EventStream(History history, Dealer dealer, Link link, Replies replies) {
        this.dealer = dealer;
        this.history = history;
        this.link = link;
        this.replies = replies;
    }

    void follow(long offset) {
        cursor = Math.max(offset, STOPPED);
    }

    void filter(FilterDecoder change) {
        Seat own = seat == null ? new Seat(dealer) : seat;
        seat = own;
        change.added().forEach(each -> own.add(each.topic()));
        change.removed().forEach(each -> own.remove(each.topic()));
        replies.filtered(change.version());
    }

    void stop() {
        cursor = STOPPED;
        if (seat != null) {
            seat.leave();
            seat = null;
        }
    }

    /** Follows for a peer, which says how far it has room. */
    void copy(long offset, long newUpTo) {
        if (!isCopy()) {
            follow(offset);
        }
        upTo = newUpTo;
    }

    boolean isCopy() {
        return upTo != Long.MAX_VALUE;
    }

    /** Returns the next deadline. */
    long work(long nowNs) {
        if (failed) {
            failed = false;
            retryNs = nowNs + DAMAGE_RETRY_NS;
        }
        if (reading || nowNs < retryNs || !hasMore()) {
            return Long.MAX_VALUE;
        }
        if (link.backlog() > MAX_BACKLOG) {
            return nowNs + BACKLOG_RETRY_NS;
        }
        int sent = sendRecent();
        if (sent > 0) {
            cursor += sent;
            return hasMore() ? nowNs : Long.MAX_VALUE;
        }
        reading = true;
        history.read(cursor, MAX_MESSAGE, onPage);
        return Long.MAX_VALUE;
    }

    private int sendRecent() {
        if (seat == null || seat.wantsEverything()) {
            return replies.recentEvents(history, cursor, (int) Math.min(MAX_MESSAGE, history.end() - cursor));
        }
        int length = seat.dealer.load(history, cursor);
        if (length > 0) {
            replies.excerpts(cursor, length, seat);
        }
        return length;
    }

    private boolean hasMore() {
        return cursor != STOPPED && cursor < Math.min(upTo, history.end());
    }

    private void onPage(long offset, DirectBuffer blocks, int length) {
        reading = false;
        failed = length < 0;
        if (length <= 0 || offset != cursor) {
            return;
        }
        if (seat == null || seat.wantsEverything()) {
            replies.events(offset, blocks, length);
        } else {
            seat.dealer.load(offset, blocks, length);
            replies.excerpts(offset, length, seat);
        }
        cursor += length;
    }
}
