package halyard.engine;

import halyard.replication.Replication;
import halyard.runtime.AckStage;
import halyard.runtime.Address;
import halyard.runtime.ForwardingLoop;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.runtime.Worker;
import java.util.ArrayDeque;
import org.agrona.DirectBuffer;

/**
 * One replica's view of a loop that others may share. All that happens to the replica passes through here, so it knows how much of
 * a turn that needs. Whatever is not known to be routine counts as {@link News#OTHER}.
 */
final class ShardLoop implements ForwardingLoop {
    /** Each covers those before it. */
    enum News {
        NONE,
        /** The matcher has sent something, or the commit log has been written. */
        WAKE,
        /** Attempts, batches, offsets or a heartbeat have come, or a sync has ended. */
        ROUTINE,
        OTHER
    }

    private final Loop loop;
    /** Under the crew's views, since each of those would cost the clock another call. */
    private final Loop thread;

    private volatile boolean isWoken;
    private boolean hasRoutineNews;
    private boolean hasOtherNews = true;

    ShardLoop(Loop loop) {
        this.loop = loop;
        thread = Crew.threadOf(loop);
    }

    /** What has happened since the last call. */
    News takeNews() {
        News news = hasOtherNews ? News.OTHER : hasRoutineNews ? News.ROUTINE : News.NONE;
        hasOtherNews = false;
        hasRoutineNews = false;
        if (isWoken) {
            isWoken = false;
            return news == News.NONE ? News.WAKE : news;
        }
        return news;
    }

    /** For what comes by no link and no worker. */
    void onOtherNews() {
        hasOtherNews = true;
    }

    /** For each link that the replica accepts. */
    LinkHandler watch(LinkHandler handler) {
        hasOtherNews = true;
        return new Watched(handler);
    }

    @Override
    public Loop loop() {
        return loop;
    }

    @Override
    public long nanoTime() {
        return thread.nanoTime();
    }

    @Override
    public long recentNanoTime() {
        return thread.recentNanoTime();
    }

    @Override
    public long wallMicros() {
        return thread.wallMicros();
    }

    @Override
    public void time(AckStage stage, boolean atPrimary, long tookNs, long bytes) {
        thread.time(stage, atPrimary, tookNs, bytes);
    }

    @Override
    public Link connect(Address address, int maxFrameLength, LinkHandler handler) {
        return loop.connect(address, maxFrameLength, new Watched(handler));
    }

    @Override
    public Link connectAlone(Address address, int maxFrameLength, LinkHandler handler) {
        return loop.connectAlone(address, maxFrameLength, new Watched(handler));
    }

    @Override
    public Worker worker(String name) {
        return watch(loop.worker(name), this::onOtherNews);
    }

    @Override
    public Worker promptWorker(String name) {
        return watch(loop.promptWorker(name), this::onOtherNews);
    }

    @Override
    public Worker syncWorker(String name) {
        return watch(loop.syncWorker(name), () -> hasRoutineNews = true);
    }

    @Override
    public void wake() {
        isWoken = true;
        thread.wake();
    }

    private static Worker watch(Worker worker, Runnable onEnded) {
        var sequels = new ArrayDeque<Runnable>();
        Runnable next = () -> {
            onEnded.run();
            sequels.remove().run();
        };
        return (task, then) -> {
            sequels.add(then);
            worker.run(task, next);
        };
    }

    private final class Watched implements LinkHandler {
        private final LinkHandler handler;

        Watched(LinkHandler handler) {
            this.handler = handler;
        }

        @Override
        public void onOpen(Link link) {
            hasOtherNews = true;
            handler.onOpen(link);
        }

        @Override
        public void onFrame(Link link, DirectBuffer frame, int length) {
            if (Replication.isRoutine(frame) || Request.isRoutine(frame)) {
                hasRoutineNews = true;
            } else {
                hasOtherNews = true;
            }
            handler.onFrame(link, frame, length);
        }

        @Override
        public void onOversizedFrame(Link link, long length) {
            hasOtherNews = true;
            handler.onOversizedFrame(link, length);
        }

        @Override
        public void onClosed(Link link) {
            hasOtherNews = true;
            handler.onClosed(link);
        }
    }
}
