package halyard.engine.catchup;

import halyard.engine.Replies;
import halyard.engine.checkpoint.CheckpointFile;
import halyard.engine.checkpoint.Checkpoints;
import halyard.engine.matcher.MatcherParts;
import halyard.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Has a fresh checkpoint written for a peer that is far behind, and sends it as far as the peer has room. */
public final class CheckpointSender {
    private static final long NEWS_INTERVAL_NS = 1_000_000_000;

    private final MatcherParts parts;
    private final Checkpoints checkpoints;
    private final Replies replies;
    private long upTo;
    private long installsWhenAsked = -1;
    private long journalOffset = Long.MAX_VALUE;
    private long historyOffset;
    private long sent;
    private boolean busy;
    private long lengthAtNews;
    private long nextNewsNs;
    // The worker's own, and read by the loop only between tasks.
    private @Nullable DiskFile file;
    private long fileLength = Long.MAX_VALUE;
    private byte[] part = new byte[0];
    private int partLength;

    public CheckpointSender(MatcherParts parts, Checkpoints checkpoints, Replies replies) {
        this.parts = parts;
        this.checkpoints = checkpoints;
        this.replies = replies;
    }

    public long journalOffset() {
        return journalOffset;
    }

    public void sendUpTo(long offset) {
        if (installsWhenAsked < 0) {
            installsWhenAsked = checkpoints.installs();
            checkpoints.request();
        }
        upTo = offset;
    }

    public void work() {
        if (busy || sent >= Math.min(upTo, fileLength)) {
            return;
        }
        if (journalOffset == Long.MAX_VALUE) {
            if (checkpoints.installs() == installsWhenAsked || checkpoints.isInstalling()) {
                tellOfProgress();
                return;
            }
            journalOffset = checkpoints.journalOffset();
            historyOffset = checkpoints.historyOffset();
            part = new byte[parts.settings().chunkBytes()];
        }
        busy = true;
        checkpoints.worker().run(this::readPart, () -> {
            busy = false;
            sent += partLength;
            replies.checkpointPart(fileLength, historyOffset, part, partLength);
        });
    }

    public void close() {
        if (journalOffset != Long.MAX_VALUE) {
            checkpoints.worker().run(() -> Objects.requireNonNull(file).close(), () -> {});
        }
    }

    /** An empty part keeps the peer waiting, for as long as the checkpoint grows. */
    private void tellOfProgress() {
        long nowNs = parts.loop().nanoTime();
        if (nowNs >= nextNewsNs && checkpoints.unfinishedLength() != lengthAtNews) {
            nextNewsNs = nowNs + NEWS_INTERVAL_NS;
            lengthAtNews = checkpoints.unfinishedLength();
            replies.checkpointPart(0, 0, part, 0);
        }
    }

    private void readPart() {
        if (file == null) {
            file = parts.disk().open(CheckpointFile.NAME);
            fileLength = file.size();
        }
        partLength = file.read(sent, ByteBuffer.wrap(part));
    }
}
