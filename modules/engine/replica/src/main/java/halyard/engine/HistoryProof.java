package halyard.engine;

import halyard.events.EventBlock;
import halyard.orders.Era;
import halyard.shardprotocol.sbe.HistoryPageDecoder;
import halyard.shardprotocol.sbe.ReadHistoryEncoder;
import org.agrona.DirectBuffer;

/**
 * Before a jump to a checkpoint of a later era, shows that the events held beyond the matched state survived the
 * override. It is enough that the last of them is the peer's too, at the same offset.
 */
final class HistoryProof {
    private final MatcherParts parts;
    private final PeerCall call;
    private boolean done;
    private long offset = -1;
    private int checksum;

    HistoryProof(MatcherParts parts, PeerCall call) {
        this.parts = parts;
        this.call = call;
        done = parts.history().end() <= parts.matcher().state().historyOffset;
    }

    /** Until then nothing may be added to the history, since that would hide a stale end. */
    boolean isDone() {
        return done;
    }

    void begin(MatchedState checkpoint) {
        done |= Era.of(checkpoint.journalEpoch) == Era.of(parts.matcher().state().journalEpoch);
        if (!done) {
            parts.history().readFrom(checkpoint.position, EventBlock.MAX_LENGTH, this::onOwnPage);
        }
    }

    void onPeersPage(DirectBuffer frame) {
        var page = new HistoryPageDecoder().wrapAndApplyHeader(frame, 0, call.headerIn);
        int first = page.limit() + Integer.BYTES;
        if (offset < 0 || !call.holdsIntactBlocks(frame, first)) {
            call.end();
        } else if (page.historyOffset() == offset && EventBlock.checksum(frame, first) == checksum) {
            done = true;
        } else {
            parts.sequencer().diverge(EraGuard.STALE);
            call.end();
        }
    }

    private void onOwnPage(long pageOffset, DirectBuffer blocks, int length) {
        if (length <= 0) {
            call.end(); // The next try finds the damage repaired.
            return;
        }
        offset = pageOffset;
        checksum = EventBlock.checksum(blocks, 0);
        call.send(new ReadHistoryEncoder()
                .wrapAndApplyHeader(call.claim(), 0, call.header)
                .request(0)
                .position(EventBlock.position(blocks, 0))
                .historyOffset(-1)
                .limit());
    }
}
