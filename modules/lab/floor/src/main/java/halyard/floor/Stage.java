package halyard.floor;

import halyard.runtime.Duty;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;

/** One thread of the bare path. It has no failover, so the loss of any link ends it. */
abstract class Stage implements Duty, LinkHandler {
    /** Listens. */
    abstract void open();

    /** Dials the other stages, which all listen by now. */
    abstract void connect();

    /** Whether every link that this stage dials is open. */
    abstract boolean isConnected();

    @Override
    public long work(long nowNs) {
        return Long.MAX_VALUE;
    }

    @Override
    public void onClosed(Link link) {
        throw new IllegalStateException("a link of the bare path closed");
    }
}
