package halyard.engine.matcher;

import halyard.engine.RelayedLink;
import halyard.engine.Replies;
import halyard.engine.checkpoint.Checkpoints;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** A matcher's {@link Follower}s. A turn visits only those that are awake, so it costs the same however many others there are. */
final class Followers {
    /** More than a burst or a large sweep leaves a live stream behind. */
    private static final int FAR_BEHIND_CHUNKS = 32;

    private final MatcherParts parts;
    private final ShardMatcher matcher;
    private final Checkpoints checkpoints;
    private final ExcerptReads excerptReads;
    private final Int2ObjectHashMap<Follower> byLink = new Int2ObjectHashMap<>();
    private final List<Follower> awake = new ArrayList<>();

    /** These want no topic. They are woken together, when the rest is over or something may concern everyone. */
    private final List<Follower> resting = new ArrayList<>();

    private final CatchUpTurns<EventStream> catchUpTurns;
    private long restEndsNs = Long.MAX_VALUE;

    // As they were when nothing last concerned those that rest.
    private long seenOffset;
    private long seenRules;

    Followers(MatcherParts parts, Checkpoints checkpoints, ExcerptReads excerptReads) {
        this.parts = parts;
        this.checkpoints = checkpoints;
        this.excerptReads = excerptReads;
        matcher = parts.matcher();
        catchUpTurns =
                new CatchUpTurns<>((long) FAR_BEHIND_CHUNKS * parts.settings().chunkBytes());
    }

    void open(RelayedLink link) {
        byLink.put(link.id, new Follower(parts, checkpoints, matcher.eventFanOut(), excerptReads, catchUpTurns, link));
    }

    void close(RelayedLink link) {
        Follower follower = byLink.remove(link.id);
        awake.remove(follower);
        resting.remove(follower);
        follower.close();
    }

    @Nullable
    Replies repliesOf(int link) {
        Follower follower = byLink.get(link);
        return follower == null ? null : follower.replies;
    }

    void onRequest(int link, DirectBuffer frame) {
        Follower follower = byLink.get(link);
        follower.onRequest(frame);
        if (!awake.contains(follower)) {
            resting.remove(follower);
            awake.add(follower);
        }
    }

    /** Sends new events. Returns the next deadline. */
    long publish(long nowNs) {
        MatchedState state = matcher.state();
        long rules = state.books.rules().gatewayHash();
        boolean concernsAll = rules != seenRules
                || (state.historyOffset != seenOffset && !matcher.eventFanOut().hasOnlyTopicsFrom(seenOffset));
        seenRules = rules;
        seenOffset = state.historyOffset;
        if (concernsAll || nowNs >= restEndsNs) {
            restEndsNs = Long.MAX_VALUE;
            while (!resting.isEmpty()) {
                awake.add(resting.remove(resting.size() - 1));
            }
        }

        long deadline = restEndsNs;
        boolean serving = parts.isServing();
        for (int i = 0; i < awake.size(); i++) {
            deadline = Math.min(deadline, awake.get(i).publish(nowNs, serving));
        }
        return deadline;
    }

    /** Does what is off the ack path, just after a {@link #publish}. Returns whether more could be done at once. */
    boolean work(long nowNs) {
        catchUpTurns.onTurnEnded();
        boolean more = false;
        for (int i = awake.size() - 1; i >= 0; i--) {
            Follower follower = awake.get(i);
            more |= follower.work(nowNs);
            long restsUntilNs = follower.restsUntilNs();
            if (!follower.isBusy()) {
                awake.remove(i);
            } else if (restsUntilNs > nowNs) {
                resting.add(awake.remove(i));
                restEndsNs = Math.min(restEndsNs, restsUntilNs);
            }
        }
        return more;
    }

    /** The least of their {@link Follower#neededFrom}. */
    long neededFrom() {
        long offset = Long.MAX_VALUE;
        for (int i = 0; i < awake.size(); i++) {
            offset = Math.min(offset, awake.get(i).neededFrom());
        }
        return offset;
    }
}
