package halyard.fakeruntime;

import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import java.util.function.Function;

/** A loop's claim on an address. */
record Listener(FakeLoop loop, int maxFrameLength, Function<Link, LinkHandler> acceptor, boolean isOpen) {
    Listener(FakeLoop loop, int maxFrameLength, Function<Link, LinkHandler> acceptor) {
        this(loop, maxFrameLength, acceptor, true);
    }

    boolean accepts() {
        return isOpen && loop.isAlive();
    }

    Listener closed() {
        return new Listener(loop, maxFrameLength, acceptor, false);
    }
}
