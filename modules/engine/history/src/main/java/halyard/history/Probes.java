package halyard.history;

import halyard.events.EventBlock;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/** The IDs that needed the disk lately: a bounded set of searches under way, and their answers. */
final class Probes {
    private static final int READERS = 4;
    /** An answer that nobody has taken is safe from eviction for this long. */
    private static final long RESERVED_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final long FORGOTTEN_NS = TimeUnit.SECONDS.toNanos(2);
    private static final int MAX_FORGOTTEN_PER_TURN = 64;

    private final Storage storage;
    private final EventLog log;
    private final Runs runs;
    private final PlaceReader tailReader;
    private final ProbeReader[] readers = new ProbeReader[READERS];
    private final @Nullable Probe[] buckets;
    /** For each bucket, a bit for each of its probes' hashes, so that most appended IDs read no probe. */
    private final short[] summaries;

    private final ArrayDeque<Probe> oldestFirst = new ArrayDeque<>();
    private final ArrayDeque<Probe> free = new ArrayDeque<>();
    private final ArrayDeque<Probe> queue = new ArrayDeque<>();
    private int reading;
    private boolean turnedAway;
    private long progress;
    private long started;

    Probes(Storage storage, EventLog log, IdHasher hasher, Runs runs) {
        this.storage = storage;
        this.log = log;
        this.runs = runs;
        tailReader = new PlaceReader(log.tail);
        buckets = new Probe[BitUtil.findNextPositivePowerOfTwo(2 * storage.settings.maxProbes())];
        summaries = new short[buckets.length];
        Arrays.setAll(readers, i -> new ProbeReader(storage, log.segments, hasher, runs, this::onRead));
    }

    long progress() {
        return progress;
    }

    long started() {
        return started;
    }

    /** The key's probe, if it has searched the runs. Otherwise this starts the search, if there is room. */
    @Nullable
    Probe ask(IdKey key, Findings inMemory) {
        Probe probe = find(key);
        if (probe == null) {
            probe = create(key, inMemory);
        }
        if (probe == null) {
            return null;
        }
        if (!probe.searched) {
            read(probe, -1);
            return null;
        }
        probe.taken |= !probe.reading && probe.group == null;
        return probe;
    }

    /** Copies the group of an action that {@link #ask} found, or starts to read it. */
    boolean readGroup(Probe probe, StoredAction out) {
        StoredAction group = probe.reading ? null : probe.group;
        if (group == null) {
            read(probe, probe.findings.actionPlace());
            return false;
        }
        out.set(group);
        probe.taken = true;
        if (group.length > EventBlock.MAX_LENGTH) {
            probe.group = null;
        }
        return true;
    }

    /** Tells the probes of the block that was just appended to the tail. */
    void onAppended(EntryScanner entries) {
        if (oldestFirst.isEmpty()) {
            return;
        }
        for (int i = 0; i < entries.count; i++) {
            long hash = entries.hashes[i];
            if ((summaries[bucket(hash)] & summaryBit(hash)) == 0) {
                continue;
            }
            for (Probe probe = buckets[bucket(hash)]; probe != null; probe = probe.nextInBucket) {
                if (probe.key.hash == hash) {
                    tailReader.confirm(probe.key, entries.places[i], probe.findings);
                }
            }
        }
    }

    /** Makes sure that no present probe answers again. For a block that they couldn't be told of. */
    void invalidate() {
        Arrays.fill(buckets, null);
    }

    long work(long nowNs) {
        dispatch();
        for (int i = 0; i < MAX_FORGOTTEN_PER_TURN && isOldestSettledBy(nowNs - FORGOTTEN_NS); i++) {
            free.push(evictOldest());
        }
        if (turnedAway && hasRoom(nowNs)) {
            turnedAway = false;
            progress++;
            return nowNs;
        }
        return turnedAway ? nowNs + RESERVED_NS / 2 : Long.MAX_VALUE;
    }

    private @Nullable Probe find(IdKey key) {
        Probe probe = buckets[bucket(key.hash)];
        while (probe != null && !probe.key.is(key.account, key.instrument, key.id)) {
            probe = probe.nextInBucket;
        }
        return probe;
    }

    private @Nullable Probe create(IdKey key, Findings inMemory) {
        long nowNs = storage.loop.nanoTime();
        if (!hasRoom(nowNs)) {
            if (!turnedAway) {
                storage.loop.wake();
            }
            turnedAway = true;
            return null;
        }
        Probe probe = isFull() ? evictOldest() : free.isEmpty() ? new Probe() : free.pop();
        probe.key.set(key.account, key.instrument, key.id, key.hash);
        probe.findings.clear();
        probe.findings.add(inMemory);
        probe.searched = false;
        probe.stalledAtRepairs = -1;
        probe.nextInBucket = buckets[bucket(key.hash)];
        buckets[bucket(key.hash)] = probe;
        summaries[bucket(key.hash)] |= summaryBit(key.hash);
        oldestFirst.add(probe);
        return probe;
    }

    private boolean isFull() {
        return oldestFirst.size() == storage.settings.maxProbes();
    }

    /** Only a quarter may be reading, so that an answer outlasts the wait for its action's other ID. */
    private boolean hasRoom(long nowNs) {
        if (reading >= storage.settings.maxProbes() / 4) {
            return false;
        }
        return !isFull() || oldestFirst.element().taken || isOldestSettledBy(nowNs - RESERVED_NS);
    }

    private boolean isOldestSettledBy(long timeNs) {
        Probe oldest = oldestFirst.peek();
        return oldest != null && !oldest.reading && oldest.settledNs <= timeNs;
    }

    private Probe evictOldest() {
        Probe oldest = oldestFirst.remove();
        int bucket = bucket(oldest.key.hash);
        if (oldest.equals(buckets[bucket])) {
            buckets[bucket] = oldest.nextInBucket;
        }
        summaries[bucket] = 0;
        for (Probe probe = buckets[bucket]; probe != null; probe = probe.nextInBucket) {
            summaries[bucket] |= summaryBit(probe.key.hash);
            if (oldest.equals(probe.nextInBucket)) {
                probe.nextInBucket = oldest.nextInBucket;
            }
        }
        oldest.group = null;
        return oldest;
    }

    private static short summaryBit(long hash) {
        return (short) (1 << ((hash >>> 16) & 15));
    }

    private int bucket(long hash) {
        return (int) (hash ^ hash >>> 22 ^ hash >>> 35) & (buckets.length - 1);
    }

    private void read(Probe probe, long groupPlace) {
        if (!probe.reading && probe.stalledAtRepairs != log.repair.repairs()) {
            probe.reading = true;
            probe.beganAtRepairs = log.repair.repairs();
            probe.taken = false;
            probe.groupPlace = groupPlace;
            reading++;
            started++;
            queue.add(probe);
        }
    }

    /** Once a turn, because waking a thread costs as much as ten actions. */
    private void dispatch() {
        for (int i = 0; i < READERS && !queue.isEmpty() && runs.isWhole(); i++) {
            readers[i].offer(queue, log.writer.durableEnd());
        }
    }

    private void onRead(Probe probe) {
        DamageException damage = probe.damage;
        probe.reading = false;
        reading--;
        probe.settledNs = storage.loop.nanoTime();
        if (damage != null && damage.run != null) {
            runs.dropDamaged(damage.run);
            progress++;
        } else if (damage != null && probe.beganAtRepairs != log.repair.repairs()) {
            progress++; // What it met may have been mended while it read.
        } else if (damage != null && damage.archived) {
            probe.stalledAtRepairs = log.repair.repairs();
            log.recalls.request(damage.offset);
        } else if (damage != null) {
            probe.stalledAtRepairs = log.repair.repairs();
            log.repair.report(damage.offset);
        } else if (probe.groupPlace < 0) {
            probe.findings.add(probe.onDisk);
            probe.searched = true;
            progress++;
        } else if (probe.group != null) {
            progress++;
        } else {
            log.writer.hurry(log.tail.end()); // The group's end is not on disk yet.
            progress++;
        }
    }
}
