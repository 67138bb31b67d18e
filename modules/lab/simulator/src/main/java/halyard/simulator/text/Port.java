package halyard.simulator.text;

import halyard.fakeruntime.FakeLoop;
import halyard.runtime.Address;

/** A gateway's FIX or HTTP address, and the thread that serves it. After a restart it is another port. */
public record Port(Address address, FakeLoop thread) {
    boolean isServing() {
        return thread.isAlive() && !thread.isPaused();
    }

    @Override
    public String toString() {
        return thread.name();
    }
}
