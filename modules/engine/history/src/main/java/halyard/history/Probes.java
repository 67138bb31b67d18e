package halyard.history;

import halyard.events.EventBlock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes IDs to disk. A search starts on the fast disk's threads, which must stay free for new orders, and goes on in the
 * archive's. When the archive fails or hangs, the block counts as damaged, and so comes from a peer.
 */
final class Probes {
    /** A disk gives its rate only to many reads at once. Each thread is made when it is first needed. */
    private static final int READERS = 64;

    private static final int MAX_BATCH = 8;
    /** Waking a thread costs as much as a search that the file cache answers, so it is given this much work. */
    private static final long WORK_OF_A_WAKE_NS = 600_000;

    private static final int MAX_QUICK_BATCH = 32;
    private static final int SEARCHES_AVERAGED = 64;
    /** Short, so that the caller decides whose turn it is. */
    private static final int MAX_ARCHIVE_QUEUE = 16;

    private final Storage storage;
    private final EventLog log;
    private final Runs runs;
    private final PlaceReader tailReader;
    private final ProbeTable table;
    private final ProbeReader[] readers = new ProbeReader[READERS];
    private final ProbeReader archiveReader;
    private final ArrayDeque<Search> queue = new ArrayDeque<>();
    private final ArrayDeque<Search> archiveQueue = new ArrayDeque<>();
    /** Late from the archive, while their probes were reading a peer's blocks. */
    private final List<Search> late = new ArrayList<>();

    private Reach allowed = Reach.ARCHIVE;
    private Reach awaited = Reach.DISK;
    private int reading;
    private boolean archiveOverdue;
    private boolean turnedAway;
    private long progress;
    private long started;
    private long futile;
    /** How long a search has lately taken on the fast disk's threads. */
    private long searchNs = WORK_OF_A_WAKE_NS;

    Probes(Storage storage, EventLog log, Runs runs) {
        this.storage = storage;
        this.log = log;
        this.runs = runs;
        tailReader = new PlaceReader(log.tail);
        table = new ProbeTable(storage.settings.maxProbes());
        Arrays.setAll(readers, i -> new ProbeReader(storage, log.segments, runs, Reach.DISK, this::onRead));
        archiveReader = new ProbeReader(storage, log.segments, runs, Reach.ARCHIVE, this::onArchiveRead);
    }

    long progress() {
        return progress;
    }

    long started() {
        return started;
    }

    /** How many searches were for an ID that turned out to be new. */
    long futile() {
        return futile;
    }

    /** See {@link History#within}. */
    @Nullable
    Reach within(Reach limit, BooleanSupplier question) {
        allowed = limit;
        awaited = Reach.DISK;
        try {
            return question.getAsBoolean() ? null : awaited;
        } finally {
            allowed = Reach.ARCHIVE;
        }
    }

    /** The key's probe, if it has searched the runs. Otherwise this starts the search, if there is room. */
    @Nullable
    Probe ask(IdKey key, Findings inMemory, long searchEnd, boolean wantsGroup) {
        Probe probe = table.find(key);
        if (probe == null && allowed != Reach.MEMORY) {
            probe = create(key, inMemory, searchEnd);
        }
        if (probe == null) {
            return null;
        }
        if (!probe.searched) {
            if (!probe.isBusy()) {
                probe.search.wantsGroup = wantsGroup;
            }
            read(probe, -1);
            return null;
        }
        probe.taken |= !probe.reading && probe.group == null;
        return probe;
    }

    /** Copies the group of an action that {@link #ask} found, or starts to read it. */
    boolean readGroup(Probe probe, StoredAction out) {
        StoredAction group = probe.group;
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
        if (table.isEmpty()) {
            return;
        }
        for (int i = 0; i < entries.count; i++) {
            long hash = entries.hashes[i];
            for (Probe probe = table.chainFor(hash); probe != null; probe = probe.nextInBucket) {
                if (probe.key.hash == hash) {
                    tailReader.confirm(probe.key, entries.places[i], probe.findings);
                }
            }
        }
    }

    /** Makes sure that no present probe answers again. For blocks that they couldn't be told of, or a new seed. */
    void invalidate() {
        table.invalidate();
        queue.forEach(search -> search.probe.reading = false);
        reading -= queue.size();
        queue.clear();
        clearArchiveQueue();
    }

    long work(long nowNs) {
        table.forgetOld(nowNs);
        long progressBefore = progress;
        if (!late.isEmpty()) {
            late.removeIf(this::takeFromArchive);
        }
        if (!archiveOverdue && archiveReader.isOverdue()) {
            turnToPeers();
        }
        dispatch();
        if (turnedAway && hasRoom(nowNs)) {
            turnedAway = false;
            progress++;
        }
        if (progress != progressBefore) {
            return nowNs;
        }
        return turnedAway ? nowNs + ProbeTable.RESERVED_NS / 2 : Long.MAX_VALUE;
    }

    private @Nullable Probe create(IdKey key, Findings inMemory, long searchEnd) {
        if (hasRoom(storage.loop.nanoTime())) {
            return table.add(key, inMemory, searchEnd);
        }
        if (!turnedAway) {
            storage.loop.wake();
        }
        turnedAway = true;
        return null;
    }

    /** Only a quarter may be reading, so that an answer outlasts the wait for its action's other ID. */
    private boolean hasRoom(long nowNs) {
        return reading < storage.settings.maxProbes() / 4 && table.hasRoom(nowNs);
    }

    private void read(Probe probe, long groupPlace) {
        if (probe.slow) {
            awaited = Reach.ARCHIVE;
        }
        boolean isAllowed = probe.slow ? allowed == Reach.ARCHIVE : allowed != Reach.MEMORY;
        if (!isAllowed || probe.isBusy()) {
            return;
        }
        if (probe.slow) {
            table.keep(probe);
        }
        if (probe.stalledAtRepairs == log.repair.repairs()) {
            return;
        }
        probe.taken = false;
        probe.search.groupPlace = groupPlace;
        probe.search.beganAtRepairs = log.repair.repairs();
        if (probe.archivedOffset < 0) {
            probe.reading = true;
            reading++;
            started++;
            queue.add(probe.search);
        } else if (archiveOverdue) {
            awaitRepair(probe, probe.archivedOffset);
        } else if (archiveQueue.size() < MAX_ARCHIVE_QUEUE) {
            probe.inArchive = true;
            archiveQueue.add(probe.search.copy());
            storage.loop.wake();
        }
    }

    /** Once a turn, because waking a thread costs as much as ten actions. */
    private void dispatch() {
        if (!runs.isWhole() || log.segments.missing().length() > 0) {
            return;
        }
        if (!queue.isEmpty()) {
            shareOutQueue();
        }
        archiveReader.offer(archiveQueue, MAX_BATCH, log.writer.durableEnd());
    }

    /** A thread reads one page at a time, so none gets more searches than it must, unless they are quick. */
    private void shareOutQueue() {
        int idle = 0;
        for (ProbeReader reader : readers) {
            idle += reader.isIdle() ? 1 : 0;
        }
        int share = Math.min(MAX_BATCH, (queue.size() - 1) / Math.max(1, idle) + 1);
        int each = (int) Math.max(share, Math.min(MAX_QUICK_BATCH, WORK_OF_A_WAKE_NS / Math.max(1, searchNs)));
        for (ProbeReader reader : readers) {
            reader.offer(queue, each, log.writer.durableEnd());
        }
    }

    private void turnToPeers() {
        archiveOverdue = true;
        archiveReader.batch().forEach(search -> search.probe.inArchive = false);
        clearArchiveQueue();
    }

    private void clearArchiveQueue() {
        archiveQueue.forEach(search -> search.probe.inArchive = false);
        archiveQueue.clear();
        progress++;
    }

    private void awaitRepair(Probe probe, long offset) {
        probe.slow = true;
        probe.archivedOffset = -1;
        probe.stalledAtRepairs = log.repair.repairs();
        log.repair.report(offset);
    }

    private void onRead(Search search) {
        search.probe.reading = false;
        reading--;
        searchNs += (search.tookNs - searchNs) / SEARCHES_AVERAGED;
        settle(search);
    }

    private void onArchiveRead(Search search) {
        archiveOverdue = false;
        progress++;
        if (!takeFromArchive(search)) {
            late.add(search);
        }
    }

    /** Returns false if it must wait for its probe. A late one counts only if it has what the probe still lacks. */
    private boolean takeFromArchive(Search search) {
        Probe probe = search.probe;
        if (probe.reading) {
            return false;
        }
        boolean isLacked = search.groupPlace < 0 ? !probe.searched : probe.group == null;
        if (isLacked && (probe.inArchive || search.damage == null)) {
            probe.search = search;
            probe.stalledAtRepairs = -1;
            settle(search);
        }
        probe.inArchive = false;
        return true;
    }

    private void settle(Search search) {
        Probe probe = search.probe;
        DamageException damage = search.damage;
        probe.settledNs = storage.loop.nanoTime();
        probe.archivedOffset = -1;
        progress++;
        if (damage == null) {
            takeResult(probe, search);
        } else if (damage.run != null) {
            runs.dropDamaged(damage.run);
        } else if (damage.archived) {
            probe.slow = true;
            probe.archivedOffset = damage.offset;
        } else if (search.beganAtRepairs == log.repair.repairs()) { // Or else it may have been mended meanwhile.
            awaitRepair(probe, damage.offset);
        }
    }

    private void takeResult(Probe probe, Search search) {
        if (search.groupPlace < 0) {
            probe.findings.add(search.findings);
            probe.searched = true;
            futile += probe.findings.state() == IdState.ABSENT ? 1 : 0;
        }
        if (search.group != null && search.isGroupWhole) {
            table.onGroupRead(probe, search.group);
            search.forgetGroup();
        } else if (search.groupPlace >= 0) {
            log.writer.hurry(log.tail.end()); // The group's end is not on disk yet.
        }
    }
}
