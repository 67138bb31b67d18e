package halyard.engine.catchup;

import halyard.engine.Replies;
import halyard.engine.checkpoint.CheckpointFile;
import halyard.engine.checkpoint.Checkpoints;
import halyard.engine.matcher.MatcherParts;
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
    private @Nullable FileSender file;
    private long lengthAtNews;
    private long nextNewsNs;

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
        if (file == null && installsWhenAsked >= 0) {
            if (checkpoints.installs() == installsWhenAsked || checkpoints.isInstalling()) {
                tellOfProgress();
            } else {
                journalOffset = checkpoints.journalOffset();
                file = new FileSender(
                        parts.disk(),
                        CheckpointFile.NAME,
                        checkpoints.worker(),
                        parts.settings().chunkBytes(),
                        replies);
            }
        }
        if (file != null) {
            file.sendUpTo(upTo);
        }
    }

    public void close() {
        if (file != null) {
            file.close();
        }
    }

    /** An empty part keeps the peer waiting, for as long as the checkpoint grows. */
    private void tellOfProgress() {
        long nowNs = parts.loop().nanoTime();
        if (nowNs >= nextNewsNs && checkpoints.unfinishedLength() != lengthAtNews) {
            nextNewsNs = nowNs + NEWS_INTERVAL_NS;
            lengthAtNews = checkpoints.unfinishedLength();
            replies.filePart(0, new byte[0], 0);
        }
    }
}
