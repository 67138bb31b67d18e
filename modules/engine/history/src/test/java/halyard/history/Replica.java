package halyard.history;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.events.EventBlock;
import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A {@link History} on the fake runtime, used as the engine uses it, with a {@link Market} as its peer. */
final class Replica {
    record Page(long offset, int length, DirectBuffer blocks) {}

    static final long SECOND = TimeUnit.SECONDS.toNanos(1);
    static final long HASH_SEED = 42;

    /** Its generations are too large to end in a test. */
    static final HistorySettings NEVER_AGEING = tiny(2048, 1 << 20, IdHasher.BITS);

    final FakeWorld world;
    final FakeDisk disk;
    final CountingDisk counted;
    final Market market;
    FakeLoop loop;
    History history;
    long syncedOffset;
    boolean repairs = true;
    boolean holdsMerges;

    HistorySettings settings;

    Replica(long seed) {
        this(seed, HistorySettings.tiny());
    }

    Replica(long seed, HistorySettings settings) {
        this.settings = settings;
        world = new FakeWorld(seed);
        disk = world.newDisk();
        counted = new CountingDisk(disk);
        market = new Market(seed);
        loop = world.newLoop("replica", 0);
        history = open();
    }

    static HistorySettings tiny(int batchBytes, long filterBytes, int hashBits) {
        HistorySettings tiny = HistorySettings.tiny();
        return new HistorySettings(
                tiny.segmentBytes(),
                tiny.chunkBytes(),
                batchBytes,
                tiny.pageBytes(),
                tiny.slabBytes(),
                filterBytes,
                tiny.rangesBytes(),
                tiny.mergeWidth(),
                tiny.maxProbes(),
                hashBits,
                tiny.scrubRestNs(),
                tiny.recentBytes());
    }

    void restart() {
        loop.kill();
        loop = world.newLoop("replica", 0);
        history = open();
    }

    /**
     * Starts again and again from the present files, with a power cut one write later each time, until the background
     * work ends without one. Runs a check after each restart, and returns the number of cuts.
     */
    int cutPowerAtEachWrite(Runnable check) {
        loop.kill();
        FakeDisk before = disk.copy();
        for (int writes = 0; ; writes++) {
            loop.kill();
            disk.restore(before);
            restart();
            disk.armPowerCut(writes, () -> {});
            if (!world.runUntil(() -> !loop.isAlive(), 30 * SECOND)) {
                disk.disarmPowerCut();
                return writes;
            }
            restart();
            check.run();
        }
    }

    /** Appends all that the market has and history lacks, unless the loop dies first. */
    void catchUp() {
        appendThrough(market.length);
    }

    void appendThrough(long end) {
        while (history.end() < end && loop.isAlive()) {
            if (history.isBackedUp()) {
                await(() -> !history.isBackedUp());
            } else {
                int offset = (int) history.end();
                history.append(market.log, offset, EventBlock.length(market.log, offset));
                loop.wake();
                world.runFor(world.random().nextInt(100_000));
            }
        }
    }

    void trade(int count) {
        market.trade(count);
        catchUp();
    }

    void sync() {
        long end = history.end();
        boolean[] done = {false};
        history.sync(() -> {
            syncedOffset = end;
            done[0] = true;
        });
        await(() -> done[0]);
    }

    void await(BooleanSupplier condition) {
        assertThat(world.runUntil(() -> !loop.isAlive() || condition.getAsBoolean(), 120 * SECOND))
                .as("progress with seed %d", world.seed())
                .isTrue();
    }

    /** Asks, and then again each time that progress changes, until there is an answer. */
    void ask(BooleanSupplier question) {
        while (!question.getAsBoolean()) {
            long progress = history.progress();
            await(() -> history.progress() != progress);
        }
    }

    IdState lookUp(ScopedId key) {
        ask(() -> tryLookUp(key) != IdState.PENDING);
        return tryLookUp(key);
    }

    IdState tryLookUp(ScopedId key) {
        return history.lookUp(key.account(), key.instrument(), key.id());
    }

    /** Compares all that history says of an ID with the market's word. */
    void check(ScopedId key) {
        IdScreen screen = history.screen();
        long hash = screen.hash(key.account(), key.instrument(), key.id());
        assertThat(screen.mayHold(hash, key.account(), key.instrument(), key.id(), true)
                        || market.state(key) == IdState.ABSENT)
                .as("the screen's word on %s with seed %d", key, world.seed())
                .isTrue();
        assertThat(lookUp(key)).as("%s with seed %d", key, world.seed()).isEqualTo(market.state(key));
        if (market.state(key) == IdState.SEQUENCED) {
            var stored = new StoredAction();
            ask(() -> history.readAction(key.account(), key.instrument(), key.id(), stored));
            Market.Group group = market.group(key);
            assertThat(new long[] {stored.position, stored.epoch, stored.timeMicros})
                    .isEqualTo(new long[] {group.position(), Market.EPOCH, group.timeMicros()});
            assertThat(new UnsafeBuffer(Market.bytes(stored.events, 0, stored.length)))
                    .isEqualTo(group.events());
        }
        if (!market.isOpen(key)) {
            var ending = new OrderEnding();
            ask(() -> history.readEnding(key.account(), key.instrument(), key.id(), ending));
            assertThat(new Market.Ending(ending.status, ending.orderId, ending.filledQuantity))
                    .as("%s with seed %d", key, world.seed())
                    .isEqualTo(market.ending(key));
        }
    }

    void checkSome(int count) {
        for (int i = 0; i < count; i++) {
            check(market.keys.get(world.random().nextInt(market.keys.size())));
            check(market.freshKey());
        }
    }

    void checkAll() {
        market.keys.forEach(this::check);
        checkSome(50);
    }

    Page page(Consumer<PageCallback> request) {
        List<Page> pages = new ArrayList<>();
        request.accept((offset, blocks, length) ->
                pages.add(new Page(offset, length, new UnsafeBuffer(Market.bytes(blocks, 0, Math.max(0, length))))));
        assertThat(pages).isEmpty();
        await(() -> !pages.isEmpty());
        return pages.get(0);
    }

    DirectBuffer expected(long offset, int length) {
        return new UnsafeBuffer(Market.bytes(market.log, (int) offset, length));
    }

    List<String> files(String prefix) {
        return disk.paths().stream().filter(path -> path.startsWith(prefix)).toList();
    }

    private History open() {
        var opened = new History(loop, counted, settings, 1, HASH_SEED, syncedOffset);
        syncedOffset = Math.min(syncedOffset, opened.end());
        loop.start(unused -> nowNs -> {
            opened.holdMerges(holdsMerges);
            long deadlineNs = opened.work(nowNs);
            int damaged = (int) opened.damagedOffset();
            if (repairs && damaged >= 0) {
                opened.repair(damaged, market.log, damaged, Math.min(10_000, market.length - damaged));
            }
            return deadlineNs;
        });
        return opened;
    }
}
