package halyard.history;

import halyard.events.EventBlock;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import java.util.concurrent.TimeUnit;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/** A bounded set of probes, by key. An answer whose asker gave up stays for the retry. */
final class ProbeTable {
    /** An answer that nobody has taken is safe from eviction for this long. */
    static final long RESERVED_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final long FORGOTTEN_NS = TimeUnit.SECONDS.toNanos(2);
    private static final long AWAITS_RETRY_NS = TimeUnit.MINUTES.toNanos(1);
    private static final int MAX_FORGOTTEN_PER_TURN = 64;
    private static final long MAX_LONG_GROUP_BYTES = 32 << 20;

    private final int capacity;
    private final @Nullable Probe[] buckets;
    /** For each bucket, a bit for each of its probes' hashes, so that most appended IDs read no probe. */
    private final short[] summaries;

    private final ArrayDeque<Probe> oldestFirst = new ArrayDeque<>();
    /** As many again, of those whose progress took the archive or a peer. */
    private final ArrayDeque<Probe> kept = new ArrayDeque<>();

    private final ArrayDeque<Probe> withLongGroup = new ArrayDeque<>();
    private final ArrayDeque<Probe> free = new ArrayDeque<>();

    ProbeTable(int capacity) {
        this.capacity = capacity;
        buckets = new Probe[BitUtil.findNextPositivePowerOfTwo(2 * capacity)];
        summaries = new short[buckets.length];
    }

    boolean isEmpty() {
        return oldestFirst.isEmpty() && kept.isEmpty();
    }

    /** The first in a chain that has every probe with this hash. */
    @Nullable
    Probe chainFor(long hash) {
        return (summaries[bucket(hash)] & summaryBit(hash)) == 0 ? null : buckets[bucket(hash)];
    }

    @Nullable
    Probe find(IdKey key) {
        Probe probe = chainFor(key.hash);
        while (probe != null && !probe.key.is(key.account, key.instrument, key.id)) {
            probe = probe.nextInBucket;
        }
        return probe;
    }

    boolean hasRoom(long nowNs) {
        if (oldestFirst.size() < capacity) {
            return true;
        }
        Probe oldest = oldestFirst.element();
        return isSettledBy(oldest, oldest.taken ? nowNs : nowNs - RESERVED_NS);
    }

    /** Needs {@link #hasRoom}. */
    Probe add(IdKey key, Findings inMemory, long searchEnd) {
        if (oldestFirst.size() == capacity) {
            free.push(unlink(oldestFirst.remove()));
        }
        Probe probe = free.isEmpty() ? new Probe() : free.pop();
        probe.begin(key, inMemory, searchEnd);
        probe.nextInBucket = buckets[bucket(key.hash)];
        buckets[bucket(key.hash)] = probe;
        summaries[bucket(key.hash)] |= summaryBit(key.hash);
        oldestFirst.add(probe);
        return probe;
    }

    void keep(Probe probe) {
        if (probe.kept) {
            return;
        }
        for (Iterator<Probe> each = kept.iterator(); kept.size() >= capacity && each.hasNext(); ) {
            Probe old = each.next();
            if (!old.isBusy()) {
                each.remove();
                unlink(old);
            }
        }
        probe.kept = true;
        oldestFirst.removeLastOccurrence(probe);
        kept.add(probe);
    }

    void onGroupRead(Probe probe, StoredAction group) {
        probe.group = group;
        if (group.length > EventBlock.MAX_LENGTH) {
            withLongGroup.add(probe);
        }
    }

    /** Makes sure that no present probe is found again. */
    void invalidate() {
        Arrays.fill(buckets, null);
    }

    void forgetOld(long nowNs) {
        for (int i = 0; i < MAX_FORGOTTEN_PER_TURN && !oldestFirst.isEmpty(); i++) {
            Probe oldest = oldestFirst.element();
            if (!isSettledBy(oldest, nowNs - (oldest.taken ? FORGOTTEN_NS : AWAITS_RETRY_NS))) {
                break;
            }
            free.push(unlink(oldestFirst.remove()));
        }
        while (!kept.isEmpty() && isSettledBy(kept.element(), nowNs - AWAITS_RETRY_NS)) {
            unlink(kept.remove());
        }
        if (!withLongGroup.isEmpty()) {
            limitLongGroups();
        }
    }

    /** The newest stays, whatever its length. */
    private void limitLongGroups() {
        long newerBytes = 0;
        for (Iterator<Probe> each = withLongGroup.descendingIterator(); each.hasNext(); ) {
            Probe probe = each.next();
            if (probe.group == null || probe.group.length <= EventBlock.MAX_LENGTH) {
                each.remove();
            } else if (newerBytes > 0 && newerBytes + probe.group.length > MAX_LONG_GROUP_BYTES) {
                probe.group = null;
                each.remove();
            } else {
                newerBytes += probe.group.length;
            }
        }
    }

    private static boolean isSettledBy(Probe probe, long timeNs) {
        return !probe.isBusy() && probe.settledNs <= timeNs;
    }

    private Probe unlink(Probe gone) {
        int bucket = bucket(gone.key.hash);
        if (gone.equals(buckets[bucket])) {
            buckets[bucket] = gone.nextInBucket;
        }
        summaries[bucket] = 0;
        for (Probe probe = buckets[bucket]; probe != null; probe = probe.nextInBucket) {
            summaries[bucket] |= summaryBit(probe.key.hash);
            if (gone.equals(probe.nextInBucket)) {
                probe.nextInBucket = gone.nextInBucket;
            }
        }
        gone.group = null;
        gone.search.forgetGroup();
        return gone;
    }

    private static short summaryBit(long hash) {
        return (short) (1 << ((hash >>> 16) & 15));
    }

    private int bucket(long hash) {
        return (int) (hash ^ hash >>> 22 ^ hash >>> 35) & (buckets.length - 1);
    }
}
