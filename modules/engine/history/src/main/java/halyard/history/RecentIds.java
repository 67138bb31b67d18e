package halyard.history;

import static org.agrona.BitUtil.CACHE_LINE_LENGTH;

import halyard.events.EventBlock;
import halyard.orders.Action;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The index of the tail: a row of tables, of which the last is being filled. */
final class RecentIds {
    /** The first table is this much smaller than the others, so that opening is quick. */
    private static final int SMALL_TABLE_DIVISOR = 16;

    /** What the reading of most actions' events touches. */
    private static final int USUAL_EVENT_BYTES = 112;

    private static final long NO_PLACE = -1;

    private final Storage storage;
    private final HistorySettings settings;
    private final Tail tail;
    private final PlaceReader reader;
    private final List<RecentTable> tables = new ArrayList<>();
    private final ArrayDeque<RecentTable> used = new ArrayDeque<>();
    private final Spare<RecentTable> spare;

    private final long[] warmedPlaces = new long[IdIndex.MAX_PREFETCHED];
    private final long[] placesByIndex = new long[IdIndex.MAX_PREFETCHED];
    private final int[] missingIndexes = new int[IdIndex.MAX_PREFETCHED];
    private final int[] warmedBlocks = new int[IdIndex.MAX_PREFETCHED];
    private final DirectBuffer[] warmedBuffers = new DirectBuffer[IdIndex.MAX_PREFETCHED];
    private final IdKey reservedKey = new IdKey();
    private final Findings reservation = new Findings();
    private @Nullable RecentTable toClear;
    private RecentTable active;
    private long start;
    /** The index of the first table that the runs don't cover. */
    private int firstUnindexed;

    private long changes;

    @SuppressWarnings("UnusedVariable") // It keeps the compiler from dropping the loads.
    private long loaded;

    RecentIds(Storage storage, Tail tail) {
        this.storage = storage;
        this.settings = storage.settings;
        this.tail = tail;
        reader = new PlaceReader(tail);
        Arrays.fill(placesByIndex, NO_PLACE);
        spare = new Spare<>(storage, "tables", this::makeFullTable);
        active = smallTable(1);
        tables.add(active);
        startAt(tail.end());
    }

    /** Where the tables' knowledge begins. All before it must come from the runs. */
    long start() {
        return start;
    }

    /** Goes up whenever {@link #start} or {@link #unindexed} changes. */
    long changes() {
        return changes;
    }

    /** The tables that the runs don't cover. */
    RecentTable[] unindexed() {
        return tables.subList(firstUnindexed, tables.size()).toArray(RecentTable[]::new);
    }

    /** Only before the first {@link #add}. */
    void startAt(long offset) {
        changes++;
        start = offset;
        active.start = offset;
        active.end = offset;
    }

    /** Drops the tables, and so leaves all before the offset to the runs. */
    void restartAt(long offset) {
        tables.clear();
        firstUnindexed = 0;
        active = smallTable(1);
        tables.add(active);
        startAt(offset);
    }

    /** Adds the entries of the block that was just appended to the tail. */
    void add(EntryScanner entries) {
        if (active.count + entries.count > active.capacity || tail.end() - active.start > settings.batchBytes()) {
            startTable(entries.count);
        }
        RecentTable table = active;
        loaded = table.warm(entries.hashes, entries.count);
        for (int i = 0; i < entries.count; i++) {
            if (!repeatsReservation(entries.hashes[i], entries.places[i])) {
                table.add(entries.hashes[i], entries.places[i]);
            }
        }
        table.end = tail.end();
        if (table.count > table.capacity / 4 || table.end - table.start > settings.batchBytes() / 4) {
            prepareSpare();
        }
    }

    /**
     * Loads what repeats of these IDs would read, and keeps their places for {@link #readWarmedAnswer}. Moves those that no table has to the
     * front, and returns their number.
     */
    int warm(long[] hashes, int[] accounts, int count, Landmarks landmarks) {
        for (int i = 0; i < count; i++) {
            missingIndexes[i] = i;
            placesByIndex[i] = NO_PLACE;
        }
        int missing = count;
        // Most are in the newest table, and need no line of the others.
        for (int newer = tables.size(); newer > 0 && missing > 0; newer--) {
            RecentTable table = tables.get(newer - 1);
            loaded += table.warm(hashes, missing);
            int found = count - missing;
            int kept = 0;
            for (int i = 0; i < missing; i++) {
                long place = firstAction(table, hashes[i]);
                if (place != NO_PLACE) {
                    warmedPlaces[found++] = place;
                    placesByIndex[missingIndexes[i]] = place;
                } else {
                    hashes[kept] = hashes[i];
                    missingIndexes[kept] = missingIndexes[i];
                    accounts[kept++] = accounts[i];
                }
            }
            missing = kept;
        }
        loaded += warmEvents(count - missing, landmarks);
        return missing;
    }

    /** Copies the answer to an action, if that lies whole in one block of the tail and its ID had this index in the last {@link #warm}. */
    boolean readWarmedAnswer(int index, IdKey key, Landmarks landmarks, StoredAction out) {
        long place = placesByIndex[index];
        return place != NO_PLACE
                && Place.blockOffset(place) >= tail.start()
                && reader.readAnswerIfOf(key, place, landmarks, out);
    }

    /** Whether this hash may be in the part of the tail that the runs don't cover. */
    boolean mayHoldUnindexed(long hash) {
        boolean found = active.first(hash) >= 0;
        for (int i = tables.size() - 2; i >= firstUnindexed; i--) {
            found |= tables.get(i).first(hash) >= 0;
        }
        return found;
    }

    void search(IdKey key, Findings findings) {
        for (int i = tables.size() - 1; i >= 0 && findings.lacks(Place.ACTION); i--) {
            search(tables.get(i), key, findings);
        }
    }

    /**
     * How far the runs should reach by now. A full table waits a little, so that counters which arrive out of order
     * don't fall below their marks.
     */
    long indexTarget() {
        int full = unindexedTables() - 1;
        if (full == 0) {
            return start;
        }
        long end = tables.get(firstUnindexed).end;
        return full > 1 || tail.end() - end >= settings.batchBytes() / 8 ? end : start;
    }

    /** Whether indexing has no time to lose. */
    boolean isPressing() {
        return unindexedTables() > 2;
    }

    boolean isBackedUp() {
        int count = unindexedTables();
        boolean halfFull = active.count > active.capacity / 2 || active.end - active.start > settings.batchBytes() / 2;
        return count > 3 || (count == 3 && halfFull);
    }

    /** A first spike fills the small table before a full one can be made, and a row of small ones soon counts as backed up. */
    void prepareFirstFullTable() {
        if (active.capacity < settings.batchEntries()) {
            prepareSpare();
        }
    }

    /** Lets go of the tables that the runs cover and whose blocks have left the tail. */
    void release(long indexedEnd) {
        while (unindexedTables() > 1 && tables.get(firstUnindexed).end <= indexedEnd) {
            firstUnindexed++;
            changes++;
        }
        while (firstUnindexed > 0 && (tables.get(0).end <= tail.start() || tables.size() > 3)) {
            RecentTable table = tables.remove(0);
            firstUnindexed--;
            if (table.capacity == settings.batchEntries() && used.size() < 3) {
                used.push(table);
            }
        }
    }

    /** The place of an action in the tail that may have this hash. */
    private long firstAction(RecentTable table, long hash) {
        for (int slot = table.first(hash); slot >= 0; slot = table.next(slot, hash)) {
            long place = table.place(slot);
            if (Place.kind(place) == Place.ACTION && Place.blockOffset(place) >= tail.start()) {
                return place;
            }
        }
        return NO_PLACE;
    }

    private long warmEvents(int count, Landmarks landmarks) {
        for (int i = 0; i < count; i++) {
            warmedBlocks[i] = tail.load(Place.blockOffset(warmedPlaces[i]));
            warmedBuffers[i] = tail.buffer();
        }
        // The fewer instructions a loop has, the more of its cache misses overlap.
        long sum = 0;
        for (int i = 0; i < count; i++) {
            DirectBuffer buffer = warmedBuffers[i];
            int event = warmedBlocks[i] + Place.startInBlock(warmedPlaces[i]);
            sum += buffer.getByte(warmedBlocks[i])
                    + buffer.getByte(warmedBlocks[i] + EventBlock.HEADER_LENGTH - 1)
                    + buffer.getByte(event)
                    + buffer.getByte(Math.min(event + CACHE_LINE_LENGTH, buffer.capacity() - 1))
                    + buffer.getByte(Math.min(event + USUAL_EVENT_BYTES, buffer.capacity() - 1));
        }
        for (int i = 0; i < count; i++) {
            sum += landmarks.warm(warmedPlaces[i]);
        }
        return sum;
    }

    private int unindexedTables() {
        return tables.size() - firstUnindexed;
    }

    private void search(RecentTable table, IdKey key, Findings findings) {
        for (int slot = table.first(key.hash); slot >= 0; slot = table.next(slot, key.hash)) {
            long place = table.place(slot);
            if (Place.blockOffset(place) >= tail.start()) {
                reader.confirm(key, place, findings);
            }
        }
    }

    /** Any number of cancels may reserve one ID. An entry for each would make one long, slow cluster of slots. */
    private boolean repeatsReservation(long hash, long place) {
        if (Place.kind(place) != Place.RESERVATION || active.first(hash) < 0) {
            return false;
        }
        Action cancel = reader.event(place).action;
        reservedKey.set(cancel.account, cancel.instrument, cancel.refId, hash);
        reservation.clear();
        search(active, reservedKey, reservation);
        return !reservation.lacks(Place.RESERVATION);
    }

    private void startTable(int room) {
        long from = active.end;
        if (from == active.start) {
            tables.remove(tables.size() - 1); // Too small for even one block.
        }
        RecentTable next = room <= settings.batchEntries() ? spare.take() : null;
        active = next != null ? next : smallTable(room);
        active.start = from;
        tables.add(active);
        changes++;
    }

    private RecentTable smallTable(int room) {
        return new RecentTable(storage, Math.max(room, Math.max(32, settings.batchEntries() / SMALL_TABLE_DIVISOR)));
    }

    private void prepareSpare() {
        if (spare.isMissing()) {
            toClear = used.poll();
            spare.prepare();
        }
    }

    private RecentTable makeFullTable() {
        return toClear != null ? toClear.cleared() : new RecentTable(storage, settings.batchEntries());
    }
}
