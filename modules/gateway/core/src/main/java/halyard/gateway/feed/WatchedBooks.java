package halyard.gateway.feed;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The books that people watch. The keeper makes an edition of each that has changed, at every tick. Safe from any thread. */
public final class WatchedBooks {
    public static final long TICK_NS = 100_000_000;

    /** One instrument's. */
    public static final class Watched {
        final int instrument;
        volatile @Nullable BookEdition edition;
        private int viewers;
        private volatile int levels;

        private Watched(int instrument) {
            this.instrument = instrument;
        }

        /** Null while the node doesn't have the book. */
        public @Nullable BookEdition edition() {
            return edition;
        }

        /** The most that any has asked for, or 0 once all have left. */
        int levels() {
            return levels;
        }
    }

    private final Map<Integer, Watched> byInstrument = new ConcurrentHashMap<>();
    private final Runnable wakeKeeper;

    WatchedBooks(Runnable wakeKeeper) {
        this.wakeKeeper = wakeKeeper;
    }

    public synchronized Watched watch(int instrument, int levels) {
        boolean isFirst = isEmpty();
        Watched watched = byInstrument.computeIfAbsent(instrument, Watched::new);
        watched.viewers++;
        watched.levels = Math.max(levels, watched.levels());
        if (isFirst) {
            wakeKeeper.run();
        }
        return watched;
    }

    public synchronized void unwatch(Watched watched) {
        if (--watched.viewers == 0) {
            watched.levels = 0;
        }
    }

    /** For the keeper. */
    void edit(Consumer<Watched> editor) {
        for (Watched watched : byInstrument.values()) {
            editor.accept(watched);
            if (watched.levels == 0) {
                forgetIfUnwatched(watched);
            }
        }
    }

    boolean isEmpty() {
        return byInstrument.isEmpty();
    }

    private synchronized void forgetIfUnwatched(Watched watched) {
        if (watched.viewers == 0) {
            byInstrument.remove(watched.instrument);
        }
    }
}
