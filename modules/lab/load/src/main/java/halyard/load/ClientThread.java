package halyard.load;

import halyard.check.RecordWriter;
import halyard.check.Recorder;
import halyard.client.ClientCore;
import halyard.client.ClientGroup;
import halyard.client.ClientSettings;
import halyard.client.FeedListener;
import halyard.client.GatewayAddress;
import halyard.client.Subscription;
import halyard.load.dialect.DialectLoop;
import halyard.orders.Site;
import halyard.runtime.Duty;
import halyard.runtime.Loop;
import halyard.runtime.NettyLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A loop and the clients on it. */
final class ClientThread implements AutoCloseable {
    private static final Duty NO_DUTY = nowNs -> Long.MAX_VALUE;
    private final NettyLoop loop;
    private final Loop dialling;
    private final Troubles troubles;
    private final List<Client> clients = new ArrayList<>();
    private final ClientGroup cores = new ClientGroup();
    private @Nullable Recorder recorder;
    private Duty duty = NO_DUTY;

    /** A client and the site that it belongs in. */
    record Client(ClientCore core, Site home, boolean subscriber) {
        boolean isAtHome() {
            GatewayAddress gateway = core.gateway();
            return gateway != null && gateway.site() == home && core.isReady();
        }

        long position(int shard) {
            return subscriber ? core.feedPosition(shard) : core.reportPosition(shard);
        }
    }

    ClientThread(String name, LoadSettings settings, Troubles troubles, @Nullable RecordWriter record) {
        this.troubles = troubles;
        loop = new NettyLoop(name, 0, troubles::onCrash);
        dialling = settings.dialect == null ? loop : new DialectLoop(loop, settings.venue, settings.dialect);
        loop.secureWith(settings.venue.credentials().ofClient(), settings.warnings);
        loop.wakePromptly();
        loop.start(started -> {
            recorder = record == null ? null : record.recorderFor(dialling);
            return this::work;
        });
    }

    Loop loop() {
        return loop;
    }

    void spaceTurns(long gapNs) {
        post(() -> loop.spaceTurns(gapNs));
    }

    /** What one new client should use as its loop. Only on this thread. */
    Loop clientLoop(boolean recorded) {
        return recorder == null || !recorded ? dialling : recorder.clientLoop();
    }

    /** Only on this thread. */
    void add(Client client) {
        if (dialling instanceof DialectLoop) {
            client.core
                    .shareSession(); // The gateway keeps such a connection's generation, so the library has no barrier.
        }
        clients.add(client);
        cores.add(client.core);
    }

    /** Only on this thread. The duty runs before the clients' own. */
    void setDuty(Duty duty) {
        this.duty = duty;
    }

    /** Adds a client that only reads the feed. */
    void subscribe(ClientSettings client, Subscription subscription, boolean recorded, FeedListener listener) {
        run(() -> {
            var core = new ClientCore(clientLoop(recorded), client, new Troubles.Listener(troubles));
            core.subscribe(subscription, listener);
            add(new Client(core, client.home(), true));
        });
    }

    /** Runs a task on this thread, and waits for it. */
    void run(Runnable task) {
        ask(all -> {
            task.run();
            return true;
        });
    }

    /** Runs a task on this thread, without waiting for it. */
    void post(Runnable task) {
        loop.execute(task);
    }

    boolean all(Predicate<Client> condition) {
        return ask(each -> each.stream().allMatch(condition));
    }

    <T> T ask(Function<List<Client>, T> question) {
        var answer = new CompletableFuture<T>();
        loop.execute(() -> answer.complete(question.apply(clients)));
        while (!answer.isDone()) {
            troubles.throwIfFatal();
            LockSupport.parkNanos(200_000);
        }
        return answer.join();
    }

    @Override
    public void close() {
        loop.close();
    }

    private long work(long nowNs) {
        long dueNs = duty.work(nowNs);
        return Math.min(dueNs, cores.work(nowNs));
    }
}
