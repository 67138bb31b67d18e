package halyard.history;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps one piece of memory ready, so that the loop's thread doesn't have to allocate or zero it. */
final class Spare<T> {
    private final Lane lane;
    private @Nullable T made;
    private @Nullable T ready;

    /** The maker runs on a helper thread. */
    Spare(Storage storage, String name, Supplier<T> maker) {
        lane = new Lane(storage, name, () -> made = maker.get(), damage -> ready = made).prompt();
    }

    /** Whether none is ready or being made. */
    boolean isMissing() {
        return ready == null && !lane.isBusy();
    }

    void prepare() {
        if (isMissing()) {
            lane.start();
        }
    }

    @Nullable
    T take() {
        T taken = ready;
        ready = null;
        return taken;
    }
}
