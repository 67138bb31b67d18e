package halyard.engine;

import halyard.runtime.Address;
import halyard.runtime.Duty;
import halyard.runtime.ForwardingLoop;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.runtime.Worker;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/**
 * A matcher's view of its loop. After an exception nothing more of that matcher runs, so its half-changed state is
 * neither served nor saved, and the node's other shards go on.
 */
final class MatcherFuse implements ForwardingLoop {
    private final Loop loop;
    private final Consumer<RuntimeException> onBlown;
    private boolean isBlown;

    MatcherFuse(Loop loop, Consumer<RuntimeException> onBlown) {
        this.loop = loop;
        this.onBlown = onBlown;
    }

    Duty around(Duty duty) {
        return nowNs -> {
            try {
                return isBlown ? Long.MAX_VALUE : duty.work(nowNs);
            } catch (RuntimeException e) {
                blow(e);
                return Long.MAX_VALUE;
            }
        };
    }

    @Override
    public Loop loop() {
        return loop;
    }

    @Override
    public Link connect(Address address, int maxFrameLength, LinkHandler handler) {
        return loop.connect(address, maxFrameLength, new LinkHandler() {
            @Override
            public void onOpen(Link link) {
                run(() -> handler.onOpen(link));
            }

            @Override
            public void onFrame(Link link, DirectBuffer frame, int length) {
                run(() -> handler.onFrame(link, frame, length));
            }

            @Override
            public void onOversizedFrame(Link link, long length) {
                run(() -> handler.onOversizedFrame(link, length));
            }

            @Override
            public void onClosed(Link link) {
                run(() -> handler.onClosed(link));
            }
        });
    }

    @Override
    public Worker worker(String name) {
        return fused(loop.worker(name));
    }

    @Override
    public Worker promptWorker(String name) {
        return fused(loop.promptWorker(name));
    }

    private Worker fused(Worker worker) {
        return (task, then) -> worker.run(task, () -> run(then));
    }

    private void run(Runnable step) {
        try {
            if (!isBlown) {
                step.run();
            }
        } catch (RuntimeException e) {
            blow(e);
        }
    }

    private void blow(RuntimeException failure) {
        if (failure instanceof UncheckedIOException) {
            throw failure; // The disk is all the shards'.
        }
        loop.survive("stopping its shard", failure);
        isBlown = true;
        onBlown.accept(failure);
    }
}
