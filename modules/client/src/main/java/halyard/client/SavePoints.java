package halyard.client;

import halyard.runtime.Loop;

/** Decides when a program should store its report cursors: see {@link ClientListener#onSavePoint}. */
final class SavePoints {
    /** Heartbeats move the cursors too. Saving that only shortens the search after a restart. */
    private static final long IDLE_INTERVAL_NS = 10_000_000_000L;

    private final Loop loop;
    private final ClientListener listener;
    private final Runnable onDue;
    private long savedNs;
    private boolean isDue;
    private boolean hasUnsavedMove;
    private boolean hasEnded;

    SavePoints(Loop loop, ClientListener listener, Runnable onDue) {
        this.loop = loop;
        this.listener = listener;
        this.onDue = onDue;
        savedNs = loop.nanoTime();
    }

    void onReport() {
        if (!isDue) {
            isDue = true;
            onDue.run();
        }
    }

    void onHeartbeat(boolean hasMoved) {
        hasUnsavedMove |= hasMoved;
        if (hasUnsavedMove && loop.nanoTime() - savedNs >= IDLE_INTERVAL_NS) {
            onReport();
        }
    }

    void saveIfDue() {
        if (isDue) {
            save();
        }
    }

    void save() {
        isDue = false;
        hasUnsavedMove = false;
        savedNs = loop.nanoTime();
        if (!hasEnded) {
            listener.onSavePoint();
        }
    }

    void end() {
        hasEnded = true;
    }
}
