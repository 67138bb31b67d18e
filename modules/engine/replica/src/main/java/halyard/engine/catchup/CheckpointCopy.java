package halyard.engine.catchup;

import halyard.engine.checkpoint.CheckpointFile;
import halyard.engine.checkpoint.Checkpoints;
import halyard.engine.matcher.MatchedState;
import halyard.engine.matcher.MatcherParts;
import halyard.engine.matcher.SequencerView;
import halyard.history.DigestAt;
import halyard.history.History;
import halyard.orders.MalformedDataException;
import halyard.orders.Site;
import halyard.replication.Replication;
import halyard.runtime.DiskFile;
import halyard.shardprotocol.sbe.CopyCheckpointEncoder;
import halyard.shardprotocol.sbe.FilePartDecoder;
import halyard.shardprotocol.sbe.Phase;
import halyard.shardprotocol.sbe.ReplicaStatusDecoder;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * For a replica that no peer's journal reaches back to: copies a checkpoint and the history up to it, and jumps there.
 * It jumps only to a checkpoint of its own shard and era, to which its own events and the copied ones lead.
 *
 * <p>One that is empty or far behind jumps first, and leaves the history to a {@link BackfillCopy}, as soon as that is
 * {@linkplain Replication#heldByPeers held by its peers}. It then counts as a copy of all that follows.
 */
final class CheckpointCopy extends HistoryCopy {
    private static final String NAME = "checkpoint.copy";

    /** A stretch of up to so many times the journal that is kept for an absent peer takes seconds, and is copied first. */
    private static final int SHORT_STRETCH = 4;

    private final Checkpoints checkpoints;
    private final long hashSeed;
    private final HistoryProof proof;

    private final FileReceiver file;
    private final int incarnation;
    private boolean hasBegunToLoad;
    private int tasks;
    private long heldByPeers;
    private boolean isAskingOfPeers;

    /** It may then be fetching its own older events, and pass them on only as slowly. */
    private boolean peerIsRecovering;

    /** The checkpoint, once it is known that this replica needs it. */
    private @Nullable MatchedState target;

    private long targetNs;

    // The worker's own, and read by the loop only between tasks.

    private @Nullable MatchedState loaded;

    CheckpointCopy(MatcherParts parts, Site peer, Checkpoints checkpoints, HistoryProof proof) {
        super(parts, peer);
        this.checkpoints = checkpoints;
        this.proof = proof;
        file = new FileReceiver(
                parts.disk(), NAME, checkpoints.worker(), parts.settings().chunkBytes());
        incarnation = parts.sequencer().standing().incarnation();
        hashSeed = parts.loop().random().nextLong();

        parts.loop().log("copies a checkpoint from " + peer);
    }

    @Override
    boolean isOver() {

        return super.isOver() && tasks == 0 && !file.isWriting();
    }

    @Override
    long goal() {
        return target == null ? 0 : target.historyOffset;
    }

    @Override
    long reached() {
        return Math.min(proof.offset(), parts.history().end());
    }

    @Override
    void take(DirectBuffer frame, int block, int length) {
        if (tasks > 0) {
            return; // It is jumping, and this was still on its way.
        }
        long offset = reached();
        if (offset == proof.offset()) {
            proof.take(frame, block);
        }
        if (offset == parts.history().end()) {
            super.take(frame, block, length);
        } else {
            parts.matcher().historyCheck().expect(offset, frame, block);
        }
    }

    /** The peer tries again, and another would have to begin with a new checkpoint. */
    @Override
    void onReadFailed() {}

    @Override
    boolean isServedBy(ReplicaStatusDecoder status) {
        peerIsRecovering = status.phase() == Phase.RECOVERING;
        return status.phase() != Phase.DIVERGED;
    }

    @Override
    void proceed(long nowNs) {
        SequencerView.Standing standing = parts.sequencer().standing();
        Site source = standing.checkpointSource();
        boolean hasBetterSource = source != null && source != peer && (peerIsRecovering || isStalled(nowNs));
        if (standing.incarnation() != incarnation || hasBetterSource) {
            end();
            return;
        }
        if (file.isComplete() && !hasBegunToLoad) {
            hasBegunToLoad = true;
            tasks++;
            checkpoints.worker().run(this::load, this::onLoaded);
        }
        if (tasks > 0 || file.isWriting()) {
            excuseWait(nowNs);
        }
        if (file.makeRoom()) {
            send(new CopyCheckpointEncoder()
                    .wrapAndApplyHeader(claim(), 0, header)
                    .upTo(file.limit())
                    .limit());
        }

        if (target == null || tasks > 0) {
            return;
        }
        if (!isAskingOfPeers) {
            isAskingOfPeers = true;
            parts.sequencer().askHeldByPeers(offset -> {
                isAskingOfPeers = false;
                heldByPeers = offset;
            });
        }
        // A peer's word can be seconds late on a slow link, and the events may come sooner than that.
        boolean awaitsWord = heldByPeers < target.journalOffset;
        if (!jumpsFirst() || (awaitsWord && nowNs - targetNs > parts.timeouts().patienceNs())) {
            super.proceed(nowNs);
        } else if (!awaitsWord
                && parts.matcher().historyCheck().isDone()
                && parts.history().flush()) {
            jumpTo(target);
        }
    }

    /** A history can lack only one stretch, and must know the digest where that begins. */
    private boolean jumpsFirst() {
        History history = parts.history();
        boolean isUrgent = history.end() == 0 || heldByPeers == Long.MAX_VALUE;
        long shortBytes = isUrgent ? 0 : SHORT_STRETCH * parts.settings().maxKeptBytes();
        return heldByPeers != Replication.NOT_HELD
                && goal() - history.end() > shortBytes
                && history.missingBytes() == 0
                && proof.offset() == history.end();
    }

    @Override
    void onMessage(int templateId, DirectBuffer frame) {
        if (templateId != FilePartDecoder.TEMPLATE_ID) {
            super.onMessage(templateId, frame);
        } else if (!file.take(new FilePartDecoder().wrapAndApplyHeader(frame, 0, headerIn))) {
            refuse("a part has the wrong length");
        }
    }

    @Override
    void onGoalReached() {
        MatchedState state = Objects.requireNonNull(target);
        if (state.journalOffset > parts.matcher().offset() && !proof.hasArrivedAt(state)) {
            proof.forget();
            refuse("this replica's events and the copied ones don't lead to it");
        } else if (parts.matcher().historyCheck().isDone()) {
            jumpTo(state);
        }
    }

    private void jumpTo(MatchedState state) {
        if (state.journalOffset <= parts.matcher().offset() || parts.sequencer().isDiverged()) {
            end();
            return;
        }
        if (!checkpoints.isIdle()) {
            return;
        }
        long lacked = state.historyOffset - parts.history().end();
        if (lacked > 0) {
            parts.history().skipTo(proof.digest(), state.historyOffset, state.eventDigest);
            parts.loop().log("leaves " + lacked + " bytes of older events for later");
        }
        tasks++;

        var events = new DigestAt(state.historyOffset, state.eventDigest);
        checkpoints.install(NAME, state.journalOffset, events, file.length(), () -> {
            tasks--;
            if (state.journalOffset > parts.matcher().offset()) {

                parts.sequencer().adopt(state.anchor(), peer, incarnation);
                parts.matcher().jumpTo(state);
                parts.loop().log("jumps to position " + state.position);
            }
            end();
        });
    }

    /**
     * A checkpoint shows what is final. If this journal already reaches it, matching makes the same history, which may
     * be the only way to get a block that is damaged on the peer.
     */
    private void onLoaded() {
        tasks--;
        MatchedState state = loaded;
        MatchedState own = parts.matcher().state();
        if (state == null) {
            refuse("it is damaged");
        } else if (state.shardMark != own.shardMark) {
            refuse("it belongs to another venue or shard");
        } else if (state.journalOffset <= own.journalOffset) {
            end();
        } else if (state.position <= own.position || state.historyOffset <= own.historyOffset) {
            refuse("it is of another history");
        } else {
            tasks++;
            parts.sequencer().adoptIfReached(state.anchor(), incarnation, reached -> {
                tasks--;
                if (reached) {
                    end();
                } else {
                    proof.aim(parts.matcher().state(), state);
                    target = state;
                    targetNs = parts.loop().nanoTime();
                }
            });
        }
    }

    @Override
    void onIdle() {
        if (!super.isOver()) {
            refuse("the copy has stalled");
        }
    }

    private void refuse(String why) {
        parts.loop().log("refuses the checkpoint from " + peer + ": " + why);
        parts.sequencer().passOver(peer);
        end();
    }

    private void load() {
        try (DiskFile copy = parts.disk().open(NAME)) {
            loaded = CheckpointFile.read(copy, hashSeed, parts.bookMemory());
        } catch (MalformedDataException e) {
            loaded = null; // The next try has the peer write a fresh one.
        }
    }
}
