package halyard.engine.matcher;

import halyard.engine.Crossing;
import halyard.engine.Progress;
import halyard.engine.RelayedLink;
import halyard.engine.catchup.Catchup;
import halyard.engine.checkpoint.Checkpoints;
import halyard.engine.sequencer.MatcherView;
import halyard.orders.Directory;
import halyard.runtime.Duty;
import halyard.runtime.Mailbox;
import org.jspecify.annotations.Nullable;

/**
 * A replica's second loop, which owns the books and the history. {@link ShardMatcher} matches the final batches, and
 * each {@link Follower} is sent the events. In the time that is left it answers {@link Lookups} and queries, finds the
 * orders of sweeps, and writes checkpoints. However long any of that takes, the sequencer's heartbeats go on.
 */
public final class MatchingStage implements Duty {
    private static final int REQUESTS_A_TURN = 256;
    /** Events go out after each slice, so the gateways work on the start of a burst while its end is matched. */
    private static final int SLICE_BYTES = 4 << 10;

    private static final int SLICES_A_TURN = 8;

    private final MatcherParts parts;
    private final ShardMatcher matcher;
    private final SequencerView sequencer;
    private final Mailbox.Receiver requests;
    private final Lookups lookups;
    private final ExcerptReads excerptReads;
    private final Sweeper sweeper;
    private final TrailRestorer trailRestorer;
    private final Ticker ticker;
    private final SeedCheck seedCheck;
    private final Checkpoints checkpoints;
    private final Catchup catchup;
    private final Followers followers;

    private final Progress progress = new Progress();
    private @Nullable Sweeps reportedSweeps;
    private long reportedSweepChanges;
    private long turnNs;

    public MatchingStage(MatcherParts parts, Crossing crossing) {
        this.parts = parts;
        matcher = parts.matcher();
        sequencer = parts.sequencer();
        requests = crossing.requests.receiver;
        excerptReads = new ExcerptReads(parts);
        sweeper = new Sweeper(matcher, sequencer);
        trailRestorer = new TrailRestorer(parts, sweeper);
        ticker = new Ticker(parts, sweeper);
        seedCheck = new SeedCheck(parts);
        checkpoints = new Checkpoints(parts, parts.loop().worker("checkpoints"));
        catchup = new Catchup(parts, checkpoints);
        followers = new Followers(parts, checkpoints, excerptReads);
        lookups = new Lookups(parts, followers::repliesOf);
        matcher.duringLongGroup(this::publishAmidGroup);
        report();
    }

    public MatcherParts parts() {
        return parts;
    }

    public Sweeper sweeper() {
        return sweeper;
    }

    public SeedCheck seedCheck() {
        return seedCheck;
    }

    public void onOpened(RelayedLink link) {
        followers.open(link);
    }

    public void onClosed(RelayedLink link) {
        followers.close(link);
    }

    public void onStanding(SequencerView.Standing standing) {
        sequencer.onStanding(standing);
        parts.history().holdMerges(standing.isDiskLow());
    }

    public MatcherView.Start lead(int epoch) {
        sweeper.lead(epoch);
        trailRestorer.lead(epoch);
        ticker.lead(epoch);
        report();
        MatchedState state = matcher.state();
        return new MatcherView.Start(
                epoch,
                state.position,
                state.journalOffset,
                state.historyOffset,
                state.featureLevel(),
                state.journalMicros,
                state.uncountedMicros,
                state.books.rules().guards(),
                state.books.rules().oldBands());
    }

    public void stopLeading() {
        sweeper.lead(0);
        trailRestorer.lead(0);
        ticker.lead(0);
        lookups.onEpochEnded();
    }

    @Override
    public long work(long nowNs) {
        turnNs = nowNs;
        boolean writes = !sequencer.standing().isDiskFull();
        boolean more = writes && match();
        more |= readRequests();
        more |= lookups.work();
        excerptReads.work(nowNs);
        long deadline = followers.publish(nowNs);
        more |= followers.work(nowNs);
        deadline = Math.min(deadline, matcher.queryScans().deadline(nowNs));

        deadline = Math.min(deadline, Math.min(sweeper.work(nowNs), trailRestorer.work(nowNs)));
        deadline = Math.min(deadline, Math.min(ticker.work(nowNs), matcher.markIfQuiet(nowNs)));
        if (!sequencer.standing().isDiskFull()) {
            deadline = Math.min(deadline, Math.min(checkpoints.work(nowNs), catchup.work(nowNs)));
            deadline = Math.min(deadline, parts.history().work(nowNs));
            more |= matcher.hasWork();
        } else {
            deadline = Math.min(deadline, parts.history().makeRoom(nowNs));
        }
        report();
        return more ? nowNs : deadline;
    }

    /** Returns whether more could be matched at once. */
    private boolean match() {
        for (int slice = 0; slice < SLICES_A_TURN; slice++) {
            if (!matcher.hasWork()) {
                return false;
            }
            matcher.work(SLICE_BYTES);
            followers.publish(turnNs);
            report();
        }
        return true;
    }

    private boolean readRequests() {
        for (int count = 0; count < REQUESTS_A_TURN; count++) {
            int tag = requests.peek();
            if (tag == Mailbox.EMPTY) {
                return false;
            }
            requests.remove();
            if (tag == Crossing.QUESTION) {
                lookups.take(requests.message());
            } else {
                followers.onRequest(tag, requests.message());
            }
        }
        return true;
    }

    /** Lets the gateways work on the first fills of a sweep while the rest are being written. */
    private void publishAmidGroup() {
        followers.publish(turnNs);
        progress.venueWork = matcher.venueWork();
        sequencer.report(progress);
    }

    private void report() {
        MatchedState state = matcher.state();
        if (!state.sweeps.equals(reportedSweeps) || state.sweeps.changes() != reportedSweepChanges) {
            reportedSweeps = state.sweeps;
            reportedSweepChanges = state.sweeps.changes();
            sequencer.onSweepsChanged(state.sweeps.countsByFirm());
        }
        progress.journalOffset = state.journalOffset;
        progress.position = state.position;
        progress.historyOffset = state.historyOffset;
        progress.missingBytes = parts.history().missingBytes();
        progress.hasWholeHistory = matcher.hasExactHistory() && progress.missingBytes == 0;
        progress.hasWholeIndex = parts.history().hasWholeIndex();
        progress.unorderedIds = parts.history().unorderedIds();
        progress.diskLookups = parts.history().diskLookups();
        progress.replayFrom = checkpoints.journalOffset();
        progress.neededByCopiesFrom = followers.neededFrom();
        Directory directory = state.books.rules().definitions().directory();
        if (progress.directoryVersion != directory.version()) {
            progress.directoryVersion = directory.version();
            sequencer.onDirectoryChanged(directory);
        }
        progress.instrumentLimit = state.books.instrumentLimit();
        progress.missedCloses = state.books.missedCloses();
        progress.trailsWholeFrom = state.trailsWholeFrom;
        progress.featureLevel = state.featureLevel();
        progress.questionsSeen = lookups.seen();
        progress.questionsEnded = lookups.ended();
        sequencer.report(progress);
    }
}
