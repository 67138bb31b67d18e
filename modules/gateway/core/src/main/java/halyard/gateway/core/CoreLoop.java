package halyard.gateway.core;

import halyard.gateway.core.session.Client;
import halyard.gateway.core.session.GuardedClient;
import halyard.runtime.Address;
import halyard.runtime.ForwardingLoop;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/** The loop as a core sees it: a failure in what a replica's link brings is the core's, and stops nothing else. */
record CoreLoop(Loop loop, Consumer<RuntimeException> onFailure) implements ForwardingLoop {
    /** The core is this package and all below it. */
    private static final String CORE_PACKAGES = CoreLoop.class.getPackageName() + ".";

    /** Whether the failure cut code of the core short, and so may have left it half changed. */
    static boolean passedThroughCore(Throwable failure) {
        StackTraceElement[] frames = failure.getStackTrace();
        for (StackTraceElement frame : frames) {
            if (frame.getClassName().equals(GuardedClient.class.getName())) {
                return false; // It catches, so the core's frames below it go on.
            }
            // A default method of Client runs as part of its adapter.
            if (frame.getClassName().startsWith(CORE_PACKAGES)
                    && !frame.getClassName().equals(Client.class.getName())) {
                return true;
            }
        }
        return frames.length == 0; // Compiled code leaves out the trace of an exception that it throws often.
    }

    @Override
    public Link connect(Address address, int maxFrameLength, LinkHandler handler) {
        return loop.connect(address, maxFrameLength, new LinkHandler() {
            @Override
            public void onOpen(Link link) {
                guard(() -> handler.onOpen(link));
            }

            @Override
            public void onFrame(Link link, DirectBuffer frame, int length) {
                try {
                    handler.onFrame(link, frame, length);
                } catch (RuntimeException failure) {
                    onFailure.accept(failure);
                }
            }

            @Override
            public void onOversizedFrame(Link link, long length) {
                guard(() -> handler.onOversizedFrame(link, length));
            }

            @Override
            public void onClosed(Link link) {
                guard(() -> handler.onClosed(link));
            }
        });
    }

    private void guard(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException failure) {
            onFailure.accept(failure);
        }
    }
}
