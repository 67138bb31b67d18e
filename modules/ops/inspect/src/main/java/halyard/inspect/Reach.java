package halyard.inspect;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.orders.Era;
import org.jspecify.annotations.Nullable;

/**
 * How far a folder's final events go.
 *
 * @param tail further actions in its journal, which it doesn't show to be final
 */
record Reach(int epoch, long position, @Nullable Tail tail) {
    record Tail(int epoch, long lastActionPosition) {}

    /** Reads no further than a position, so that it ends beside a busy replica too. */
    static Reach of(Replica replica, long enough) {
        int epoch = 0;
        long position = 0;
        try (var blocks = Blocks.near(replica, enough, unused -> {})) {
            while (position < enough && blocks.next()) {
                epoch = blocks.epoch();
                position = blocks.lastCompletePosition();
            }
            return new Reach(epoch, position, blocks.unconfirmedTail());
        }
    }

    int era() {
        return Era.of(epoch);
    }

    /** Whether its tail may hold acked actions that lie past a folder's final events. A deposed primary's can't. */
    boolean mayHaveAcksAfter(Reach other) {
        return tail != null
                && (Era.of(tail.epoch) > other.era()
                        || (tail.epoch >= other.epoch && tail.lastActionPosition > other.position));
    }

    /** Whether a replica has more than start records after a position. Engines that stop in turn leave some of those. */
    static boolean hasActionsAfter(Replica replica, long position) {
        var event = new EventReader();
        try (var blocks = Blocks.near(replica, position + 1, unused -> {})) {
            while (blocks.next()) {
                event.wrapBlock(blocks.buffer(), blocks.block());
                while (event.next()) {
                    if (event.position > position && event.kind != EventKind.EPOCH_START) {
                        return true;
                    }
                }
            }
        }
        return false;
    }
}
