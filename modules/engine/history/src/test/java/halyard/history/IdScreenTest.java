package halyard.history;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.events.EventWriter;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.Result;
import halyard.runtime.Duty;
import halyard.runtime.FileDisk;
import halyard.runtime.Loop;
import halyard.runtime.NettyLoop;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** On real threads, since the simulator never runs a reader and the history at once. */
class IdScreenTest {
    private static final int ACTIONS = 20_000;
    private static final int ACTIONS_A_BLOCK = 8;

    private final CompletableFuture<History> opened = new CompletableFuture<>();
    private final CompletableFuture<Boolean> filled = new CompletableFuture<>();
    private volatile int appended;

    @Test
    @Timeout(120)
    void aCurrentScreenNeverRulesOutAnIdWhileTablesAndSlabsAreReused(@TempDir Path folder) {
        var random = new SplittableRandom(1);
        int checked = 0;
        try (var loop = new NettyLoop("history", 0, filled::completeExceptionally)) {
            loop.start(self -> fill(self, folder));
            History history = opened.join();
            while (!filled.isDone()) {
                int count = appended;
                IdScreen screen = history.screen();
                if (count == 0 || random.nextInt(100) == 0) {
                    LockSupport.parkNanos(20_000_000); // As a reader that loses its core.
                }
                for (int i = 0; count > 0 && i < 200; i++) {
                    ClientId id = idOf(count - 1 - random.nextInt(random.nextBoolean() ? count : Math.min(count, 100)));
                    boolean mayHold = screen.mayHold(screen.hash(1, 1, id), 1, 1, id, true);
                    if (history.isCurrent(screen)) {
                        assertThat(mayHold).as("%s of %d", id, count).isTrue();
                        checked++;
                    }
                }
            }
            filled.join();
        }
        assertThat(checked).isPositive();
    }

    private Duty fill(Loop loop, Path folder) {
        var history = new History(loop, new FileDisk(folder), HistorySettings.tiny(), 1, 1, 0);
        opened.complete(history);
        var writer = new EventWriter((block, length) -> history.append(block, 0, length));
        var action = new Action();
        action.account = 1;
        action.instrument = 1;
        action.quantity = 1;
        var result = new Result();
        return nowNs -> {
            if (appended == ACTIONS) {
                if (filled.complete(true)) {
                    history.close();
                }
                return Long.MAX_VALUE;
            }
            long deadlineNs = history.work(nowNs);
            if (history.isBackedUp()) {
                return deadlineNs;
            }
            int next = appended;
            writer.begin(next + 1, 1, 0);
            for (int i = 0; i < ACTIONS_A_BLOCK; i++) {
                action.clientId.set(idOf(next++));
                result.sequence = next;
                writer.action(action, result, next);
            }
            writer.flush();
            appended = next;
            return nowNs;
        };
    }

    /** Every other one is a counter. */
    private static ClientId idOf(int number) {
        return ClientId.of("id-" + (number + 1) + (number % 2 == 0 ? "" : "x"));
    }
}
