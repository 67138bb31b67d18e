package halyard.journal;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeDisk;
import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.agrona.concurrent.UnsafeBuffer;

/** A journal on a fake loop, used as a replica uses it, with a copy of every batch that it should hold. */
final class TestJournal {
    static final ReplicaIdentity IDENTITY = new ReplicaIdentity(7, 2, 1, 0);
    static final JournalSettings SETTINGS = JournalSettings.tiny();
    static final long MS = 1_000_000;

    final FakeWorld world;
    final NavigableMap<Long, byte[]> batches = new TreeMap<>();
    FakeLoop loop;
    Journal journal;
    Anchor checkpoint = Anchor.ORIGIN;
    boolean atLeisure;

    private final Disk disk;
    private final Supplier<CommitLog> log;
    private final ReplicaIdentity identity;

    TestJournal(FakeWorld world, Disk disk) {
        this(world, disk, () -> new CommitLog(disk, SETTINGS, 1));
    }

    TestJournal(FakeWorld world, Disk disk, Supplier<CommitLog> log) {
        this(world, disk, log, IDENTITY);
    }

    TestJournal(FakeWorld world, Disk disk, Supplier<CommitLog> log, ReplicaIdentity identity) {
        this.identity = identity;
        this.world = world;
        this.disk = disk;
        this.log = log;
        loop = world.newLoop("journal", 0);
        journal = open();
    }

    /** Kills the process and starts another. What the journal did not keep is forgotten. */
    void restart() {
        loop.kill();
        loop = world.newLoop("journal", 0);
        journal = open();
        batches.tailMap(journal.end(), true).clear();
    }

    /** Appends a batch of random bytes, once there is room, and returns its offset. */
    long append(int epoch, int length) {
        await(() -> journal.end() + length <= journal.appendLimit());
        long offset = journal.end();
        if (loop.isAlive()) {
            byte[] batch = new byte[length];
            world.random().nextBytes(batch);
            journal.stampAndAppend(new UnsafeBuffer(batch), length, epoch, world.nowNs());
            batches.put(offset, batch);
            loop.wake();
        }
        return offset;
    }

    /** Appends batches of any length until the journal has grown by this much. Each is final at once. */
    void grow(int bytes) {
        for (long goal = journal.end() + bytes; journal.end() < goal && loop.isAlive(); ) {
            append(1, world.random().nextInt(Batch.HEADER_LENGTH + 1, SETTINGS.maxBatch() + 1));
            journal.learnFinal(journal.end());
            world.runFor(world.random().nextInt(200_000));
        }
    }

    /** Offers the batch that a peer has at an offset. */
    boolean merge(TestJournal peer, long offset) {
        byte[] batch = Objects.requireNonNull(peer.batches.get(offset));
        await(() -> offset + batch.length <= journal.appendLimit());
        boolean taken = journal.merge(new UnsafeBuffer(batch), 0, offset);
        if (taken) {
            batches.put(offset, batch);
            batches.tailMap(journal.end(), true).clear();
        }
        loop.wake();
        return taken;
    }

    void mergeFrom(TestJournal peer, long offset) {
        peer.batches
                .tailMap(offset)
                .keySet()
                .forEach(each -> assertThat(merge(peer, each)).isTrue());
    }

    Anchor anchorAtEnd() {
        return new Anchor(journal.end(), journal.lastChecksum(), journal.lastEpoch());
    }

    void sync() {
        loop.wake();
        await(journal::isDurable);
    }

    /** Waits until the state file says how far the journal is synced. */
    void settle() {
        sync();
        world.runFor(1100 * MS);
    }

    /** What the reader gives once it is no longer pending. */
    int find(JournalReader reader, long offset) {
        await(() -> reader.find(offset) != JournalReader.PENDING);
        return reader.find(offset);
    }

    void assertHoldsItsBatches() {
        JournalReader reader = journal.newReader();
        long offset = Objects.requireNonNullElse(batches.ceilingKey(journal.start()), journal.end());
        while (offset < journal.end()) {
            byte[] expected = Objects.requireNonNull(batches.get(offset));
            byte[] found = new byte[expected.length];
            int index = find(reader, offset);
            assertThat(index).as("the batch at %d", offset).isNotNegative();
            reader.buffer().getBytes(index, found);
            assertThat(found).isEqualTo(expected);
            offset += expected.length;
        }
        assertThat(offset).isEqualTo(journal.end());
    }

    List<String> segments() {
        return disk.list().stream().filter(name -> name.startsWith("segment-")).toList();
    }

    /** Flips a bit of a batch in each file that has it whole. */
    void damageEverywhere(FakeDisk on, long offset) {
        String batch = new String(Objects.requireNonNull(batches.get(offset)), StandardCharsets.ISO_8859_1);
        for (String name : on.list()) {
            int at = new String(read(on, name), StandardCharsets.ISO_8859_1).indexOf(batch);
            if (at >= 0) {
                on.flipBit(name, at + batch.length() - 1, 0);
            }
        }
    }

    static byte[] read(Disk disk, String name) {
        try (DiskFile file = disk.open(name)) {
            var bytes = ByteBuffer.allocate((int) file.size());
            file.read(0, bytes);
            return bytes.array();
        }
    }

    static void flipBitAt(FakeDisk disk, long offset) {
        String name = String.format(Locale.ROOT, "segment-%012d", offset / SETTINGS.segment());
        disk.flipBit(name, offset % SETTINGS.segment(), 0);
    }

    private void await(BooleanSupplier condition) {
        assertThat(world.runUntil(() -> !loop.isAlive() || condition.getAsBoolean(), 10_000 * MS))
                .as("progress with seed %d", world.seed())
                .isTrue();
    }

    private Journal open() {
        var opened = new Journal(loop, disk, log.get(), SETTINGS, identity, checkpoint);
        loop.start(unused -> nowNs -> {
            if (atLeisure) {
                opened.syncAtLeisure();
            } else {
                opened.sync();
            }
            return Math.min(opened.work(nowNs, checkpoint.offset()), nowNs + 20 * MS);
        });
        return opened;
    }
}
