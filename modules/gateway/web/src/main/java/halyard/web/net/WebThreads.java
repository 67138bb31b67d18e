package halyard.web.net;

import halyard.gateway.directory.Login;
import halyard.gateway.pool.PoolThread;
import halyard.gateway.pool.WorkerPool;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Says which thread serves a connection.
 *
 * @param feeds the pool that takes no orders, or null on one of its own threads
 */
public record WebThreads(PoolThread<Receiver> own, @Nullable WorkerPool<Receiver> feeds) {
    public boolean isFeedThread() {
        return feeds == null;
    }

    public PoolThread<Receiver> forOrders(Login login) {
        return isFeedThread() ? own : own.workerOfFirm(login);
    }

    public PoolThread<Receiver> forClearingTrades() {
        return feeds == null ? own : Objects.requireNonNullElse(feeds.firstWorker(), own);
    }

    /** Such a stream can fill its thread, so it keeps off that of the trades if there is another. */
    public PoolThread<Receiver> forClearingOrders() {
        PoolThread<Receiver> next = forMarketData();
        return next.equals(forClearingTrades()) ? forMarketData() : next;
    }

    public PoolThread<Receiver> forMarketData() {
        return feeds == null ? own : Objects.requireNonNullElse(feeds.nextWorker(), own);
    }
}
