package halyard.engine;

import halyard.orders.MalformedDataException;
import halyard.orders.Site;
import halyard.runtime.DiskFile;
import halyard.shardprotocol.sbe.CheckpointPartDecoder;
import halyard.shardprotocol.sbe.CopyCheckpointEncoder;
import halyard.shardprotocol.sbe.HistoryPageDecoder;
import halyard.shardprotocol.sbe.Phase;
import halyard.shardprotocol.sbe.ReplicaStatusDecoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * For a replica that no peer's journal reaches back to: copies a checkpoint and the history up to it, and jumps there.
 *
 * <p>An empty one jumps first, and leaves the history to a {@link BackfillCopy}, if both peers hold all of that. So what
 * it lacks has two copies without it, and it may count as a copy of all that follows.
 */
final class CheckpointCopy extends HistoryCopy {
    private static final String NAME = "checkpoint.copy";

    private final Checkpoints checkpoints;
    private final long hashSeed;
    private final HistoryProof proof;
    private final List<HistoryHolder> holders = new ArrayList<>();
    private long fileLength = Long.MAX_VALUE;
    private long historyOffset = Long.MAX_VALUE;

    private long requested;
    private long received;
    private long written;
    private int tasks;
    private boolean checked;
    // The worker's own, and read by the loop only between tasks.
    private @Nullable DiskFile file;
    private @Nullable MatchedState loaded;

    CheckpointCopy(MatcherParts parts, Site peer, Checkpoints checkpoints) {
        super(parts, peer);
        this.checkpoints = checkpoints;
        proof = new HistoryProof(parts, this);
        hashSeed = parts.loop().random().nextLong();
        for (Site site : Site.values()) {
            if (site != parts.site() && parts.history().end() == 0) {
                holders.add(new HistoryHolder(parts, site));
            }
        }
        parts.loop().log("copies a checkpoint from " + peer);
    }

    @Override
    boolean isOver() {
        if (super.isOver()) {
            holders.forEach(PeerCall::end);
        }
        if (super.isOver() && tasks == 0 && file != null) {
            onWorker(this::closeFile, () -> {});
        }
        return super.isOver() && tasks == 0;
    }

    @Override
    long goal() {
        return historyOffset;
    }

    @Override
    boolean isServedBy(ReplicaStatusDecoder status) {
        return status.phase() != Phase.DIVERGED;
    }

    @Override
    void proceed(long nowNs) {
        if (requested < fileLength && requested <= written + window / 2) {
            requested = written + window;
            send(new CopyCheckpointEncoder()
                    .wrapAndApplyHeader(claim(), 0, header)
                    .upTo(requested)
                    .limit());
        }
        holders.forEach(holder -> holder.work(nowNs));
        if (mayJumpFirst()) {
            if (parts.history().canBeginLater()
                    && holders.stream().allMatch(holder -> holder.holdsAllBefore(historyOffset))) {
                onGoalReached();
            }
        } else if (proof.isDone()) {
            super.proceed(nowNs);
        }
    }

    private boolean mayJumpFirst() {
        return parts.history().end() == 0 && holders.stream().noneMatch(PeerCall::isOver);
    }

    @Override
    void onMessage(int templateId, DirectBuffer frame) {
        if (templateId == HistoryPageDecoder.TEMPLATE_ID) {
            proof.onPeersPage(frame);
            return;
        }
        if (templateId != CheckpointPartDecoder.TEMPLATE_ID) {
            super.onMessage(templateId, frame);
            return;
        }
        var part = new CheckpointPartDecoder().wrapAndApplyHeader(frame, 0, headerIn);
        fileLength = part.fileLength();
        historyOffset = part.historyOffset();
        byte[] bytes = new byte[part.bytesLength()];
        part.getBytes(bytes, 0, bytes.length);
        long position = received;
        received += bytes.length;
        onWorker(() -> write(position, bytes), () -> written += bytes.length);
        if (received >= fileLength) {
            onWorker(this::load, this::onLoaded);
        }
    }

    @Override
    void onGoalReached() {
        if (!checked || tasks > 0 || !checkpoints.isIdle()) {
            return;
        }
        MatchedState state = loaded;
        if (state == null || state.journalOffset <= parts.matcher().offset()) {
            end();
            return;
        }
        tasks++;
        checkpoints.install(NAME, state.journalOffset, state.historyOffset, fileLength, () -> {
            tasks--;
            if (state.journalOffset > parts.matcher().offset()) {
                if (parts.history().canBeginLater()) {
                    parts.history().beginAt(state.historyOffset, state.eventDigest);
                    parts.loop().log("leaves " + state.historyOffset + " bytes of older events for later");
                }
                parts.sequencer().adopt(state.anchor());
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
        MatchedState state = loaded;
        if (state == null) {
            end();
            return;
        }
        tasks++;
        parts.sequencer().adoptIfReached(state.anchor(), reached -> {
            tasks--;
            checked = true;
            if (reached) {
                end();
            } else {
                proof.begin(state);
            }
        });
    }

    private void onWorker(Runnable task, Runnable then) {
        tasks++;
        checkpoints.worker().run(task, () -> {
            tasks--;
            then.run();
        });
    }

    private void write(long position, byte[] bytes) {
        if (file == null) {
            parts.disk().delete(NAME);
            file = parts.disk().open(NAME);
        }
        file.write(position, ByteBuffer.wrap(bytes));
        file.sync();
    }

    private void load() {
        try {
            loaded = CheckpointFile.read(Objects.requireNonNull(file), hashSeed);
        } catch (MalformedDataException e) {
            loaded = null; // The next try has the peer write a fresh one.
        }
        closeFile();
    }

    private void closeFile() {
        Objects.requireNonNull(file).close();
        file = null;
    }
}
