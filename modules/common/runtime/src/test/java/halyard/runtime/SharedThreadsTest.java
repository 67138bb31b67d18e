package halyard.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/** On real threads. MovingHeatTest has the choice of thread. */
class SharedThreadsTest {
    private static final long MS = 1_000_000;
    private static final int MOVES = 5_000;

    @Test
    void aLongTurnHoldsUpNoLoopThatSharedItsThread() throws InterruptedException {
        var endOfLongTurn = new CompletableFuture<Boolean>();
        try (var owner = new TestLoop(Transport.best(), 0)) {
            var mailboxes = List.of(new Mailbox(64), new Mailbox(64));
            owner.loop.start(loop -> {
                var threads = new SharedThreads(loop, 0);
                for (Mailbox mailbox : mailboxes) {
                    mailbox.deliverTo(threads.spawn("thread-" + mailboxes.indexOf(mailbox), own -> nowNs -> {
                        mailbox.receiver.peek();
                        return Long.MAX_VALUE;
                    }));
                }
                threads.start();
                return nowNs -> {
                    threads.work(nowNs);
                    return nowNs + MS;
                };
            });
            try {
                for (boolean shares = false; !shares; ) {
                    Thread other = threadOf(mailboxes.get(1));
                    var running = new CompletableFuture<Boolean>();
                    post(mailboxes.get(0), () -> {
                        running.complete(Thread.currentThread().equals(other));
                        if (running.join()) {
                            endOfLongTurn.join();
                        }
                    });
                    shares = running.orTimeout(20, TimeUnit.SECONDS).join();
                }

                post(mailboxes.get(1), () -> owner.report("served"));

                owner.expect("served");
            } finally {
                endOfLongTurn.complete(true);
            }
        }
    }

    /** Each turn starts the next by way of a worker, so one lost wake-up would end it, and none of its fields is volatile. */
    @Test
    void aLoopThatKeepsMovingSeesAllThatItDidInOrder() throws InterruptedException {
        try (var owner = new TestLoop(Transport.best(), 0)) {
            var roaming = new CompletableFuture<RoamingLoop>();
            var relay = new Relay(owner);
            List<Loop> threads = startThreads(owner, roaming, () -> {});
            roaming.complete(new RoamingLoop(threads.get(0), own -> relay.start(own.worker("helper"))));
            threads.get(0).wake();

            for (int i = 0; i < MOVES || !relay.hasBeenEverywhere; i++) {
                roaming.join().sendTo(threads.get(i % threads.size()));
                LockSupport.parkNanos(1);
            }
            relay.ends = true;

            owner.expect("in order");
        }
    }

    @Test
    void aLoopThatIsMovedAndWokenAmidATurnTakesTheNextOnItsNewThread() throws InterruptedException {
        var endOfTurn = new CompletableFuture<Boolean>();
        try (var owner = new TestLoop(Transport.best(), 0)) {
            var roaming = new CompletableFuture<RoamingLoop>();
            var turnedAway = new CompletableFuture<Boolean>();
            List<Loop> threads = startThreads(owner, roaming, () -> turnedAway.complete(true));
            roaming.complete(new RoamingLoop(threads.get(0), own -> nowNs -> {
                owner.report(Thread.currentThread().getName());
                endOfTurn.join();
                return Long.MAX_VALUE;
            }));
            try {
                threads.get(0).wake();
                owner.expect("thread-0");

                roaming.join().wake();
                roaming.join().sendTo(threads.get(1));
                turnedAway.orTimeout(20, TimeUnit.SECONDS).join();
            } finally {
                endOfTurn.complete(true);
            }

            owner.expect("thread-1");
        }
    }

    /** Three that do nothing but take a loop's turns. */
    private static List<Loop> startThreads(
            TestLoop owner, CompletableFuture<RoamingLoop> roaming, Runnable onTurnedAway) {
        var threads = new ArrayList<Loop>();
        owner.loop.start(loop -> {
            for (int i = 0; i < 3; i++) {
                threads.add(loop.spawn("thread-" + i, thread -> nowNs -> {
                    RoamingLoop guest = roaming.getNow(null);
                    if (guest != null && guest.host().equals(thread) && guest.isDue(nowNs)) {
                        if (guest.beginTurn(thread)) {
                            guest.finishTurn(nowNs, 0);
                        } else {
                            onTurnedAway.run();
                        }
                    }
                    return Long.MAX_VALUE;
                }));
            }
            return TestLoop.IDLE;
        });
        return threads;
    }

    private static Thread threadOf(Mailbox mailbox) {
        var thread = new CompletableFuture<Thread>();
        post(mailbox, () -> thread.complete(Thread.currentThread()));
        return thread.orTimeout(20, TimeUnit.SECONDS).join();
    }

    private static void post(Mailbox mailbox, Runnable task) {
        mailbox.sender.post(task);
        mailbox.sender.flush();
    }

    private static final class Relay {
        volatile boolean hasBeenEverywhere;
        volatile boolean ends;
        private final TestLoop owner;
        private final Set<Thread> seen = new HashSet<>();
        private long started;
        private long run;
        private long finished;

        Relay(TestLoop owner) {
            this.owner = owner;
        }

        Duty start(Worker worker) {
            return nowNs -> {
                seen.add(Thread.currentThread());
                hasBeenEverywhere = seen.size() == 3;
                if (started == finished && ends) {
                    owner.report(run == finished ? "in order" : "a task was lost");
                    started++;
                } else if (started == finished) {
                    long number = ++started;
                    worker.run(() -> run++, () -> assertThat(++finished).isEqualTo(number));
                }
                return Long.MAX_VALUE;
            };
        }
    }
}
