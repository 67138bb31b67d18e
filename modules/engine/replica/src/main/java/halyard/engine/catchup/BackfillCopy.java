package halyard.engine.catchup;

import halyard.engine.matcher.MatcherParts;
import halyard.orders.Site;
import org.agrona.DirectBuffer;

/** Copies the events before the checkpoint that an emptied replica began at, while it already counts as a copy. */
final class BackfillCopy extends HistoryCopy {
    BackfillCopy(MatcherParts parts, Site peer) {
        super(parts, peer);
    }

    @Override
    long goal() {
        return parts.history().backfillEnd();
    }

    @Override
    long reached() {
        return parts.history().backfillOffset();
    }

    @Override
    boolean isBackedUp() {
        return parts.history().isBackfillBackedUp();
    }

    @Override
    void take(DirectBuffer frame, int block, int length) {
        parts.history().backfill(frame, block, length);
    }
}
