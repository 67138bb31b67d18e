package halyard.inspect;

import halyard.events.EventKind;
import halyard.events.EventReader;
import java.util.function.Consumer;

/** One instrument's events, from the first. */
final class Events implements AutoCloseable {
    /** Holds the event. Its action and result stay through the fills that follow them. */
    final EventReader event = new EventReader();

    private final Blocks blocks;
    private final int instrument;

    Events(Replica replica, int instrument, Consumer<String> notes) {
        this.instrument = instrument;
        blocks = new Blocks(replica, 0, notes);
    }

    boolean next() {
        while (true) {
            while (event.next()) {
                if ((event.kind == EventKind.ACTION || event.kind == EventKind.FILL)
                        && event.action.instrument == instrument) {
                    return true;
                }
            }
            if (!blocks.next()) {
                return false;
            }
            event.wrapBlock(blocks.buffer(), blocks.block());
        }
    }

    @Override
    public void close() {
        blocks.close();
    }
}
