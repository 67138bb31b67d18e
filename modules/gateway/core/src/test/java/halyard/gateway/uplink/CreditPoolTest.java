package halyard.gateway.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CreditPoolTest {
    private static final int WINDOW = 2048;

    private final CreditPool pool = new CreditPool(WINDOW);
    private final CreditAccount first = new CreditAccount(pool, () -> {});
    private final CreditAccount second = new CreditAccount(pool, () -> {});

    @Test
    void oneWorkerMayUseItAll() {
        assertThat(turn(second, 1)).isEqualTo(1);
        assertThat(turn(first, 5000)).isEqualTo(WINDOW - 1);
    }

    @Test
    void thoseThatWaitShareWhatComesBackAndPassOnWhatTheyDoNotNeed() {
        turn(first, 5000);
        turn(second, 3);

        pool.onReleased(100);

        assertThat(turn(first, 5000)).isEqualTo(50);
        assertThat(turn(second, 3)).isEqualTo(3);
        assertThat(turn(first, 5000)).isEqualTo(47);
    }

    @Test
    void aWorkerThatStallsKeepsAQuarterUntilItsChannelCloses() {
        turn(first, 5000);

        pool.onReleased(WINDOW);

        assertThat(turn(second, 5000)).isEqualTo(WINDOW * 3 / 4);
        first.close();
        assertThat(turn(second, 5000)).isEqualTo(WINDOW / 4);
    }

    @Test
    @Timeout(60)
    void threadsNeitherExceedTheWindowNorLoseCreditOrAWakeUp() throws InterruptedException {
        int each = 300_000;
        var sent = new AtomicLong();
        var someWereSent = new Semaphore(0);
        Runnable worker = () -> {
            var woken = new Semaphore(0);
            var account = new CreditAccount(pool, woken::release);
            for (int left = each; left > 0; ) {
                int wanted = Math.min(left, 700);
                int count = turn(account, wanted);
                left -= count;
                sent.addAndGet(count);
                someWereSent.release();
                if (count < wanted) {
                    woken.acquireUninterruptibly();
                }
            }
            account.close();
        };
        List<CompletableFuture<Void>> workers = IntStream.range(0, 4)
                .mapToObj(i -> CompletableFuture.runAsync(worker, task -> new Thread(task).start()))
                .toList();

        for (long released = 0; released < 4L * each; ) {
            someWereSent.acquire();
            long taken = sent.get();
            assertThat(taken - released).isLessThanOrEqualTo(WINDOW);
            released = taken;
            pool.onReleased(released);
        }
        workers.forEach(CompletableFuture::join);

        assertThat(turn(first, 5000)).isEqualTo(WINDOW);
    }

    private static int turn(CreditAccount account, int wanted) {
        int count = account.obtain(wanted);
        IntStream.range(0, count).forEach(i -> account.spend());
        account.settle();
        return count;
    }
}
