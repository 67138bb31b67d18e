package halyard.fakeruntime;

import halyard.runtime.Loop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.local.LocalIoHandler;
import io.netty.util.concurrent.Ticker;
import java.util.concurrent.TimeUnit;

/** Netty's own tasks and timers, on the calling thread and a simulated loop's clock. */
public final class FakeEvents extends ManualIoEventLoop {
    public FakeEvents(Loop loop) {
        super(null, Thread.currentThread(), LocalIoHandler.newFactory(), new LoopTicker(loop));
    }

    public long dueNs() {
        long deadlineNs = nextScheduledTaskDeadlineNanos();
        return deadlineNs < 0 ? Long.MAX_VALUE : deadlineNs;
    }

    private record LoopTicker(Loop loop) implements Ticker {
        @Override
        public long initialNanoTime() {
            return 0;
        }

        @Override
        public long nanoTime() {
            return loop.nanoTime();
        }

        @Override
        public void sleep(long delay, TimeUnit unit) {
            throw new UnsupportedOperationException("nothing may sleep in a fake world");
        }
    }
}
