package halyard.history;

import halyard.events.EventBlock;
import halyard.orders.ClientId;
import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Finds IDs: in the tail's tables, or else on disk, unless the ranges or the filter rule that out. */
final class IdIndex {
    /** What a lookup is for. */
    enum Need {
        STATE,
        /** The action's group will be asked for next, if there is one. */
        STATE_AND_GROUP,
        /** The action must be found, even if the order's ending shows that there is one. */
        ACTION
    }

    static final int MAX_PREFETCHED = 64;

    final Landmarks landmarks;
    final IndexExchange exchange;

    private final Tail tail;
    private final Segments segments;
    private IdHasher hasher;
    private EntryScanner scanner;
    private EntryScanner noted;
    private final PlaceReader tailReader;
    private final RecentIds recent;
    final Runs runs;
    private final Indexer indexer;
    private final Merger merger;
    private final LevelMerger levelMerger;
    private final Converter converter;
    private final IndexScrub scrub;
    private final StartFilesScrub startFilesScrub;
    boolean mergesHeld;
    private final Probes probes;
    private final IdKey key = new IdKey();
    private final Findings inMemory = new Findings();
    private final Findings nothing = new Findings();
    private final long[] prefetchedHashes = new long[MAX_PREFETCHED];
    private final int[] prefetchedAccounts = new int[MAX_PREFETCHED];
    private int prefetchedCount;
    private boolean awaitsEndOfGroup;
    private long groupsAwaited;
    private volatile IdScreen screen;
    private long screenChanges;

    IdIndex(Storage storage, EventLog log, long publicSeed) {
        tail = log.tail;
        segments = log.segments;
        landmarks = new Landmarks(storage.settings);
        hasher = new IdHasher(SeedFile.readOrDraw(storage), storage.settings.hashBits());
        scanner = new EntryScanner(hasher, null);
        noted = new EntryScanner(hasher, null);
        tailReader = new PlaceReader(tail);
        recent = new RecentIds(storage, tail);
        runs = new Runs(storage, hasher, tail.end());
        indexer = new Indexer(storage, log, hasher, publicSeed, runs, recent);
        merger = new Merger(storage, runs, segments.stubs);
        levelMerger = new LevelMerger(storage, runs);
        converter = new Converter(storage, log, runs);
        scrub = new IndexScrub(storage, runs, segments.stubs);
        startFilesScrub = new StartFilesScrub(storage, runs, indexer.rangesFile);
        probes = new Probes(storage, log, runs);
        exchange = new IndexExchange(storage, this, indexer.rangesFile, log);
        screen = indexer.screen(hasher);
    }

    IdScreen screen() {
        return screen;
    }

    /** Must come before anything that may reuse a table or a slab, and after each block. */
    private void renewScreen() {
        long changes = recent.changes() + indexer.jobsEnded();
        if (changes != screenChanges) {
            screenChanges = changes;
            screen = indexer.screen(hasher);
        }
    }

    boolean isWhole() {
        return indexer.isWhole();
    }

    /** For a log that has skipped a stretch. Every lookup that misses is pending until that has been indexed. */
    void skipTo(long offset) {
        runs.reach(offset);
        forgetMemory();
    }

    /** Goes on with another seed, which is already stored. */
    void rehash(long seed) {
        hasher = new IdHasher(seed, hasher.usedBits());
        int instrument = scanner.instrument();
        scanner = new EntryScanner(hasher, null);
        scanner.resume(instrument);
        noted = new EntryScanner(hasher, null);
        runs.rehash(hasher);
        forgetMemory();
    }

    /** Takes a peer's slice or table. */
    void addToLevels(Run run) {
        if (run.end > runs.end()) {
            indexer.clearFilter(); // No batch will now bring it the IDs in between.
        }
        runs.add(run);
        indexer.onRunsChanged();
        renewScreen();
    }

    void onRangesDoubted() {
        indexer.onRunsChanged();
        renewScreen();
    }

    /** How far the files must reach before a miss counts. */
    long dueEnd() {
        return Math.max(runs.end(), recent.start());
    }

    private void forgetMemory() {
        indexer.clearFilter();
        recent.restartAt(tail.end());
        probes.invalidate();
        renewScreen();
    }

    /** Indexes the block that was just appended to the tail. */
    void add(DirectBuffer buffer, int block, long blockOffset) {
        boolean lacksInstrument = scanner.instrument() == 0 && EventBlock.continuesGroup(buffer, block);
        scanner.scan(buffer, block, blockOffset);
        if (lacksInstrument) {
            // The log was opened in the middle of a group. The indexer has seen its start, so leave the rest to it.
            recent.startAt(tail.end());
            probes.invalidate();
            onAppended();
        } else {
            add(scanner);
        }
    }

    /** The entries of the block that the matcher is making. */
    EntryScanner noted() {
        return noted;
    }

    /** Indexes the block that was just appended to the tail, by its entries. */
    void add(EntryScanner entries) {
        renewScreen();
        recent.add(entries);
        probes.onAppended(entries);
        onAppended();
    }

    private void onAppended() {
        renewScreen();
        if (awaitsEndOfGroup) {
            awaitsEndOfGroup = false;
            groupsAwaited++;
        }
    }

    int prefetch(int account, int instrument, ClientId id) {
        int index = prefetchedCount++;
        prefetchedAccounts[index] = account;
        prefetchedHashes[index] = hasher.hash(account, instrument, id);
        if (prefetchedCount == MAX_PREFETCHED) {
            finishPrefetches();
        }
        return index;
    }

    @Nullable
    Reach within(Reach limit, BooleanSupplier question) {
        return probes.within(limit, question);
    }

    IdState stateOf(int account, int instrument, ClientId id, Need need) {
        finishPrefetches();
        Findings findings = find(account, instrument, id, hasher.hash(account, instrument, id), need);
        return findings == null ? IdState.PENDING : findings.state();
    }

    /** All that history says of an ID, valid until the next call; or null if that is pending. */
    @Nullable
    Findings find(int account, int instrument, ClientId id) {
        finishPrefetches();
        return find(account, instrument, id, hasher.hash(account, instrument, id), Need.ACTION);
    }

    private void finishPrefetches() {
        if (prefetchedCount == 0) {
            return;
        }
        int missing = recent.warm(prefetchedHashes, prefetchedAccounts, prefetchedCount, landmarks);
        indexer.warm(prefetchedHashes, prefetchedAccounts, missing);
        prefetchedCount = 0;
    }

    private @Nullable Findings find(int account, int instrument, ClientId id, long hash, Need need) {
        boolean mayBeInRuns = indexer.mayHold(hash, account, instrument, id);
        if (!recent.mayHoldUnindexed(hash) && !mayBeInRuns) {
            return indexer.hasCaughtUp() ? nothing : null;
        }
        key.set(account, instrument, id, hash);
        inMemory.clear();
        recent.search(key, inMemory);
        if (need == Need.ACTION ? !inMemory.lacks(Place.ACTION) : inMemory.state() == IdState.SEQUENCED) {
            return inMemory;
        }
        if (!indexer.hasCaughtUp()) {
            return null;
        }
        // A reservation shows that no earlier action had the ID, and any later one would be in memory too.
        if (!mayBeInRuns || !inMemory.lacks(Place.RESERVATION)) {
            return inMemory;
        }
        Probe probe = probes.ask(key, inMemory, indexer.searchEnd(key), need == Need.STATE_AND_GROUP);
        return probe == null ? null : probe.findings;
    }

    boolean readPrefetchedAction(int prefetch, int account, int instrument, ClientId id, StoredAction out) {
        finishPrefetches();
        key.set(account, instrument, id, 0);
        return recent.readWarmedAnswer(prefetch, key, landmarks, out);
    }

    boolean readAction(int account, int instrument, ClientId id, StoredAction out) {
        Findings findings = find(account, instrument, id);
        if (findings == null) {
            return false;
        }
        if (findings.lacks(Place.ACTION)) {
            throw new IllegalArgumentException("no action has had the ID " + id);
        }
        if (Place.blockOffset(findings.actionPlace()) >= tail.start()) {
            long place = findings.actionPlace();
            boolean whole = tailReader.readAnswerIfOf(key, place, landmarks, out)
                    || tailReader.readGroup(place, tail.end(), out);
            awaitsEndOfGroup |= !whole;
            return whole;
        }
        Probe probe = probes.ask(key, inMemory, indexer.searchEnd(key), true);
        return probe != null && probes.readGroup(probe, out);
    }

    /** The tail must keep all from here on. */
    long indexedEnd() {
        return runs.end();
    }

    boolean isBackedUp() {
        return recent.isBackedUp();
    }

    long progress() {
        return probes.progress() + indexer.jobsEnded() + groupsAwaited;
    }

    long unorderedIds() {
        return indexer.unorderedIds();
    }

    long rangesLagBytes() {
        return Math.max(0, runs.end() - indexer.rangesFile.ranges.end());
    }

    long diskLookups() {
        return probes.started();
    }

    long work(long nowNs) {
        finishPrefetches();
        recent.prepareFirstFullTable();
        recent.release(runs.end());
        renewScreen();
        long deadlineNs = indexer.work(nowNs, tail.end(), probes.futile());
        if (!mergesHeld) {
            long logBytes = tail.end() - segments.missing().length();
            deadlineNs = Math.min(deadlineNs, merger.work(nowNs, logBytes, indexer.letsWorkWait()));
            deadlineNs = Math.min(deadlineNs, Math.min(levelMerger.work(nowNs), converter.work(nowNs)));
        }
        deadlineNs = Math.min(deadlineNs, Math.min(scrub.work(nowNs), startFilesScrub.work(nowNs)));
        runs.work();
        return Math.min(deadlineNs, probes.work(nowNs));
    }
}
