package halyard.inspect;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.orders.Era;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * How far a folder's final events go.
 *
 * @param endsInDoubt whether its journal has further actions, which it doesn't show to be final
 */
record Reach(int era, long position, boolean endsInDoubt) {
    /** Reads no further than a position, so that it ends beside a busy replica too. */
    static Reach of(Replica replica, long enough) {
        var inDoubt = new AtomicBoolean();
        var reach = new Reach(0, 0, false);
        try (var blocks = Blocks.near(replica, enough, note -> inDoubt.set(true))) {
            while (reach.position < enough && blocks.next()) {
                reach = new Reach(Era.of(blocks.epoch()), blocks.lastCompletePosition(), false);
            }
        }
        return new Reach(reach.era, reach.position, inDoubt.get());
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
