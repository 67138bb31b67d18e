package halyard.engine.catchup;

import halyard.engine.matcher.MatchedState;
import halyard.events.EventBlock;
import halyard.history.DigestAt;
import halyard.history.EventDigest;
import halyard.history.History;
import org.agrona.DirectBuffer;

/**
 * Carries this replica's own digest of events on through a peer's blocks. A checkpoint that it arrives at continues this
 * replica's history. It outlasts a broken copy, so that the next can go on from there.
 */
final class HistoryProof {
    private long offset;
    private long digest;

    /** A replica that has lost its checkpoint begins where that was, and not at the start of the log. */
    HistoryProof(MatchedState own, History history) {
        DigestAt saved = history.savedDigest();
        if (own.historyOffset == 0 && saved != null && saved.offset() <= history.end()) {
            offset = saved.offset();
            digest = saved.digest();
        }
    }

    /** The offset of the next block that it needs. */
    long offset() {
        return offset;
    }

    /** Of all before the offset. */
    long digest() {
        return digest;
    }

    /** Keeps what it has only if that lies between the two. */
    void aim(MatchedState own, MatchedState checkpoint) {
        if (offset <= own.historyOffset || offset > checkpoint.historyOffset) {
            offset = own.historyOffset;
            digest = own.eventDigest;
        }
    }

    void take(DirectBuffer buffer, int block) {
        digest = EventDigest.after(digest, EventBlock.checksum(buffer, block));
        offset += EventBlock.length(buffer, block);
    }

    boolean hasArrivedAt(MatchedState checkpoint) {
        return offset == checkpoint.historyOffset && digest == checkpoint.eventDigest;
    }

    void forget() {
        offset = 0;
    }
}
