package halyard.journal;

import halyard.runtime.Disk;
import halyard.runtime.Loop;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One replica's log of inputs: a run of {@link Batch}es, addressed by byte offset. Replicas that agree on a batch have
 * it at the same offset. Nothing here blocks after the constructor.
 */
public final class Journal {
    private static final long SYNCED_NOTE_INTERVAL_NS = 1_000_000_000;
    /** No later write vouches for a journal's last one, so a pause is used to note it. */
    private static final long PAUSE_BEFORE_NOTE_NS = 60_000_000;

    /** Longer than a takeover may take, so no slow disk that still counts is called hung. */
    public static final long HUNG_AFTER_NS = 2_000_000_000;

    private final Disk disk;
    private final JournalSettings settings;
    private final ReplicaIdentity identity;
    private final Witness witness;
    private final Stamp stamp;
    private final StateFile state;
    private final Segments segments;
    private final TailRing ring;
    private final SegmentWriter writer;
    private final GroupCommit commit;
    private final CommitLog.Lane lane;
    private final DeviceWatch dataDevice;
    private final DeviceWatch logDevice;
    private final Batch checker;
    private long start;
    private long end;
    private int lastChecksum;
    private int lastEpoch;
    private long knownFinal;
    private boolean holdsActions;
    private long rewrites;
    private long nextSyncedNoteNs;
    private boolean notesWait;
    private long pausedAt;
    private long pausedSinceNs;
    private @Nullable Anchor heldFrom;
    private boolean heldActionsBefore;

    /** Opens the journal from a checkpoint on, keeping the batches that are intact and chained to it. */
    public Journal(
            Loop loop,
            Disk disk,
            CommitLog log,
            JournalSettings settings,
            ReplicaIdentity identity,
            Anchor checkpoint) {
        this.disk = disk;
        this.settings = settings;
        this.identity = identity;
        witness = new Witness(loop, disk, identity);
        state = new StateFile(disk, identity, settings.segment());
        int logSize = settings.commitLogBeside(state.segmentSize());
        LoggedBatches.Tagged logged = log.left(state.logTag(), log.claimOf(identity.shard(), state.stamp()));
        if ((log.isShorterThan(logSize) && state.logTag() != 0) || logged.isLostTo(state)) {
            loop.log("the commit log is missing or cut short, or is another's,"
                    + " so the journal's end will be repaired from a peer");
            state.markIncompleteNow();
        }
        segments = new Segments(loop, disk, state.segmentSize());
        stamp = new Stamp(loop, disk, state, segments);
        ring = new TailRing(disk, settings);
        LogClaim claim = log.claimOf(identity.shard(), state.stamp()); // A copy has a stamp of its own by now.
        writer = new SegmentWriter(loop, disk, settings, state, ring, segments, witness, claim, this::testify);
        lane = log.join(loop, witness, logSize);
        dataDevice = new DeviceWatch(loop.nanoTime());
        logDevice = new DeviceWatch(loop.nanoTime());
        commit = new GroupCommit(loop, settings, state, ring, writer, lane, this::noteSynced);
        checker = new Batch(settings.maxBatch());
        moveTo(checkpoint);
        Found found = scan(logged);
        if (found.anotherJournal) {
            loop.log("sets its segments aside, since they are not the ones that it wrote");
            state.markIncompleteNow();
            segments.setAside();
            holdsActions = false;
            moveTo(checkpoint);
        }
        commit.onFound(end);
        if (end < Math.max(state.syncedAtLeast(), logged.syncedAtLeast())) {
            loop.log("the journal is damaged at byte " + end + ", and will be repaired from a peer");
            state.markIncompleteNow();
            noteSynced();
        }
        if (witness.life() != Witness.NO_LIFE && (!found.witnessed || !witness.isCoveredBy(state))) {
            state.markIncompleteNow();
        }
        if (witness.life() != Witness.NO_LIFE && state.isIncomplete()) {
            loop.log("the disk is not the one that it last wrote, so it needs both peers");
            witness.erase();
        }
        claim.onStart(!state.isIncomplete(), log::keep);
        if (!claim.isTaken() && witness.life() == Witness.NO_LIFE) {
            state.awaitRecovery(); // With a witness it may go on at any moment, so its first write takes the claim.
        }
        witness.setState(state.promised(), state.incarnation(), state.sumOfStoredTenancies());
        witness.setSynced(end, lastChecksum);
        state.promise(lastEpoch);
        segments.prepareNow(end);
    }

    public StateFile state() {
        return state;
    }

    /** It has a life only if this disk held all that it names when the journal was opened. */
    public Witness witness() {
        return witness;
    }

    public int maxBatch() {
        return settings.maxBatch();
    }

    /** How much of its end is kept in memory. It is the same on all replicas. */
    public long memory() {
        return ring.capacity();
    }

    /** The first offset that can be read. */
    public long start() {
        return start;
    }

    public long end() {
        return end;
    }

    /** The end of the last batch that is on disk. */
    public long synced() {
        return commit.synced();
    }

    /** Whether the disk has the whole journal and the state file as they are now. */
    public boolean isDurable() {
        return synced() == end && state.isDurable();
    }

    /** Whether a write to the journal's folder, or one to the commit log, has lasted over {@link #HUNG_AFTER_NS}. */
    public boolean hasHungDevice() {
        return dataDevice.isHung() || logDevice.isHung();
    }

    /** How long a write to the journal's folder takes, as that of a promise would. The commit log may hide that. */
    public long folderWaitNs() {
        return dataDevice.waitNs();
    }

    public int lastChecksum() {
        return lastChecksum;
    }

    public int lastEpoch() {
        return lastEpoch;
    }

    /** The end of the last batch that is known to be final. It never falls. */
    public long knownFinal() {
        return knownFinal;
    }

    public void learnFinal(long offset) {
        if (offset > end) {
            throw new IllegalStateException("byte " + offset + " is called final, but the journal ends at " + end);
        }
        knownFinal = Math.max(knownFinal, offset);
    }

    /** Whether there has ever been more here than start records, leaving out what is held. */
    public boolean holdsActions() {
        return heldFrom == null ? holdsActions : heldActionsBefore;
    }

    /** How often bytes have been replaced or given up, so that what was read before may be stale. */
    public long rewrites() {
        return rewrites;
    }

    /** The offset that appends may not pass until more is in the segments. */
    public long appendLimit() {
        return (filed() & -Disk.BLOCK_SIZE) + ring.capacity() - Disk.BLOCK_SIZE;
    }

    public JournalReader newReader() {
        return new JournalReader(this, ring, segments, new DiskWindow(disk, segments, settings), checker);
    }

    /** Fills in the header of a batch that starts its buffer, and appends it. */
    public void stampAndAppend(MutableDirectBuffer batch, int length, int epoch, long timeMicros) {
        int previous = end == 0 ? (int) identity.shardMark() : lastChecksum;
        checker.stamp(batch, length, end, previous, epoch, timeMicros, knownFinal);
        append(batch, 0);
    }

    /** Keeps what is appended from now on off the disk, until it is released or withdrawn. */
    public void hold() {
        heldFrom = tip();
        heldActionsBefore = holdsActions;
    }

    public void release() {
        heldFrom = null;
    }

    /** Forgets what is held, if anything is. */
    public void withdraw() {
        if (heldFrom != null) {
            rewrites++;
            end = heldFrom.offset();
            lastChecksum = heldFrom.checksum();
            lastEpoch = heldFrom.epoch();
            holdsActions = heldActionsBefore;
            heldFrom = null;
        }
    }

    /** Where the journal ends, leaving out what is held. */
    public Anchor tip() {
        return heldFrom == null ? new Anchor(end, lastChecksum, lastEpoch) : heldFrom;
    }

    public boolean isIntact(DirectBuffer buffer, int batch, int limit, long offset) {
        return checker.isIntact(buffer, batch, limit, offset);
    }

    /**
     * Makes an intact batch from a peer the one at {@code offset}, which lies between the known final offset and the
     * end. The journal is cut there only if it differs. Returns false if the batch doesn't follow from what is here.
     */
    public boolean merge(DirectBuffer buffer, int batch, long offset) {
        if (!Batch.follows(buffer, batch, offset, checksumEndingAt(offset), identity)) {
            return false;
        }
        if (offset < end) {
            // One primary writes one batch at an offset, so the epoch tells whether it is the same.
            if (Batch.epoch(ring.buffer(), ring.indexOf(offset)) == Batch.epoch(buffer, batch)) {
                return Batch.checksum(ring.buffer(), ring.indexOf(offset)) == Batch.checksum(buffer, batch);
            }
            cut(offset);
        }
        append(buffer, batch);
        testify();
        return true;
    }

    /** Whether a batch that is not yet known to be final ends at this very place. */
    public boolean holdsInTail(Anchor place) {
        long offset = knownFinal;
        while (offset < Math.min(end, place.offset())) {
            offset += Batch.length(ring.buffer(), ring.indexOf(offset));
        }
        return offset == place.offset() && checksumEndingAt(offset) == place.checksum();
    }

    /** Goes on from a peer's checkpoint, which is on this disk now. What follows it here is kept. */
    public void adopt(Anchor checkpoint) {
        if (holdsInTail(checkpoint)) {
            knownFinal = checkpoint.offset();
        } else if (knownFinal < checkpoint.offset()) {
            rewrites++;
            moveTo(checkpoint);
            state.setSyncedAtLeast(end, lastChecksum, true);
            witness.setSynced(end, lastChecksum);
        }
    }

    /** Stops offering what lies before a batch's offset, which has been matched. */
    public void forgetBefore(long offset) {
        start = Math.max(start, offset);
    }

    /** Takes note of the writes that have ended. Call it before anything is decided from {@link #synced}. */
    public void poll() {
        commit.poll();
        testify();
    }

    /** Starts to sync what is waiting, unless that must wait for a write under way. */
    public void sync() {
        commit.sync(endToSync());
        testify();
    }

    /** The same for a replica that no ack waits for. It takes longer, and writes each batch only once. */
    public void syncAtLeisure() {
        commit.poll();
        commit.file(endToSync());
        testify();
    }

    /** Puts off the writes of the state that only say how far the journal has come, so that they delay no other. */
    public void deferNotes(boolean deferred) {
        notesWait = deferred;
    }

    /** Looks after the files. Those that end by {@code neededFrom} may be reused. Returns the next deadline. */
    public long work(long nowNs, long neededFrom) {
        if (end != pausedAt) {
            pausedAt = end;
            pausedSinceNs = nowNs;
        }
        boolean isDue = nowNs >= nextSyncedNoteNs;
        if (!notesWait && (isDue || (nowNs - pausedSinceNs >= PAUSE_BEFORE_NOTE_NS && filed() == end))) {
            noteSynced();
        }
        if (isDue) {
            nextSyncedNoteNs = nowNs + SYNCED_NOTE_INTERVAL_NS;
            stamp.renew();
            stamp.removeStrayWord();
        }
        watchDevices(nowNs);
        long reusableBefore = Math.min(neededFrom, writer.filesInUseFrom());
        forgetBefore(reusableBefore - segments.positionOf(reusableBefore));
        return Math.min(fileLogged(nowNs), segments.work(nowNs, reusableBefore, filed()));
    }

    /** The part of {@link #work} that makes room for appends. Returns the next deadline. */
    public long fileLogged(long nowNs) {
        return commit.fileLogged(nowNs);
    }

    /** The end of the last batch that is in the segments. */
    long filed() {
        return writer.filed();
    }

    private void watchDevices(long nowNs) {
        dataDevice.look(nowNs, writer.isBusy(), writer.endedWrites());
        logDevice.look(nowNs, lane.isLogBusy(), lane.endedLogWrites());
        if (!notesWait && dataDevice.needsProbe()) {
            state.repeatNote();
        }
        // A written log tells NodeFolder that its node has been in use.
        if (!notesWait && state.promised() > 0 && logDevice.needsProbe()) {
            lane.probe();
        }
    }

    private long endToSync() {
        return heldFrom == null ? end : heldFrom.offset();
    }

    private void noteSynced() {
        long offset = Math.min(filed(), synced());
        state.noteProgress(offset, checksumInRingAt(offset), offset <= knownFinal, commit.hasLogged());
    }

    private int checksumEndingAt(long offset) {
        if (offset < Math.max(knownFinal, ring.start()) || offset > end) {
            throw new IllegalStateException("byte " + offset + " is outside the journal's open tail");
        }
        return checksumInRingAt(offset);
    }

    private int checksumInRingAt(long offset) {
        if (offset == 0) {
            return Anchor.ORIGIN.checksum();
        }
        return offset == end ? lastChecksum : Batch.previousChecksum(ring.buffer(), ring.indexOf(offset));
    }

    /** Follows every move of {@link #synced}, so that nobody can act on one that the witness lacks. */
    private void testify() {
        if (synced() != witness.synced()) {
            witness.setSynced(synced(), checksumInRingAt(synced()));
        }
    }

    private void cut(long offset) {
        rewrites++;
        if (offset < state.syncedAtLeast()) {
            state.setSyncedAtLeast(offset, checksumInRingAt(offset), offset <= knownFinal);
        }
        end = offset;
        commit.invalidateFrom(offset);
    }

    private void append(DirectBuffer buffer, int batch) {
        int length = Batch.length(buffer, batch);
        if (end + length > appendLimit()) {
            throw new IllegalStateException("the journal's memory is full");
        }
        ring.put(end, buffer, batch, length);
        knownFinal = Math.max(knownFinal, Batch.finalWhenStamped(buffer, batch, end));
        holdsActions |= !Batch.isStartRecord(buffer, batch);
        lastChecksum = Batch.checksum(buffer, batch);
        lastEpoch = Batch.epoch(buffer, batch);
        end += length;
    }

    private void moveTo(Anchor anchor) {
        start = anchor.offset();
        end = start;
        knownFinal = start;
        lastChecksum = anchor.checksum();
        lastEpoch = anchor.epoch();
        holdsActions |= start > 0;
        ring.restartAt(start);
        commit.restartAt(start);
    }

    /**
     * What a scan came upon.
     *
     * @param witnessed the batch that the witness names, or a checkpoint that covers it
     * @param anotherJournal an intact batch in place of the one that the state names
     */
    private record Found(boolean witnessed, boolean anotherJournal) {}

    private Found scan(LoggedBatches.Tagged logged) {
        boolean holdsWitnessed = witness.synced() < end || endsAsWitnessed();
        var scan = new JournalScan(new DiskWindow(disk, segments, settings), logged, checker, identity);
        scan.seek(tip());
        for (boolean allFiled = true; scan.next(); ) {
            if (scan.end().offset() > appendLimit()) {
                break; // The log has bridged old damage, and all after it must be filed again. A peer has the rest.
            }
            if (contradictsState(scan.end())) {
                return new Found(false, true);
            }
            append(scan.buffer(), scan.batch());
            if (state.isSyncedFinal() && end == state.syncedAtLeast() && lastChecksum == state.syncedChecksum()) {
                knownFinal = end;
            }
            holdsWitnessed |= endsAsWitnessed();
            allFiled &= scan.isFiled();
            if (allFiled) {
                writer.restartAt(end);
            }
        }
        return new Found(holdsWitnessed, false);
    }

    private boolean contradictsState(Anchor nextEnd) {
        long noted = state.syncedAtLeast();
        return state.syncedChecksum() != 0
                && end < noted
                && nextEnd.offset() >= noted
                && (nextEnd.offset() != noted || nextEnd.checksum() != state.syncedChecksum());
    }

    private boolean endsAsWitnessed() {
        return end == witness.synced() && lastChecksum == witness.checksum();
    }
}
