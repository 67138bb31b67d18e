package halyard.history;

import halyard.events.EventBlock;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.Cut;
import halyard.orders.Fill;
import halyard.orders.MarketControl;
import halyard.orders.Result;
import halyard.runtime.Disk;
import halyard.runtime.Loop;
import java.lang.invoke.VarHandle;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One replica's permanent log of event blocks, addressed by byte offset from 0, and the index of client IDs over it.
 * All in it is final. Every call is made on the loop's thread, and only the constructor and {@link #close} block.
 *
 * <p>An answer that needs the disk is pending at first. Ask again once {@link #progress} has changed; the answer is
 * then true at that moment. Just after opening, lookups are pending until the end of the log has been indexed.
 */
public final class History implements AutoCloseable {
    private static final long IDLE_TURN_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private final Storage storage;
    private final EventLog log;
    private final IdIndex index;
    private final @Nullable DigestAt savedDigest;

    /**
     * Opens or creates the files. Index files that are missing, damaged or ahead of the log are rebuilt from it.
     *
     * @param owner marks the files as those of one venue and shard
     * @param publicSeed what counters' stems are hashed with
     * @param syncedOffset what an earlier {@link #sync} confirmed. Beyond it, only the intact prefix is kept. If the
     *     files end sooner, {@link #end} is lower. What is missing further back counts as damage.
     * @throws IllegalStateException if a file has another format version
     */
    public History(Loop loop, Disk disk, HistorySettings settings, long owner, long publicSeed, long syncedOffset) {
        storage = new Storage(loop, disk, settings, owner);
        try {
            storage.claimFiles(loop);
            savedDigest = DigestAt.read(storage);
            log = new EventLog(storage, syncedOffset);
            index = new IdIndex(storage, log, publicSeed);
        } catch (RuntimeException e) {
            storage.closeAll();
            throw e;
        }
    }

    /** While this holds, the tail grows on the disk, since one action's events may not fit the memory. Any thread may ask. */
    public void overflowWhile(BooleanSupplier isOverBudget) {
        storage.isOverBudget = isOverBudget;
    }

    public long end() {
        return log.tail.end();
    }

    /** Adds one intact block and indexes it. It is always accepted, even while {@link #isBackedUp}. */
    public void append(DirectBuffer buffer, int offset, int length) {
        if (length != EventBlock.length(buffer, offset) || length > EventBlock.MAX_LENGTH) {
            throw new IllegalArgumentException("history takes one whole block at a time");
        }
        long blockOffset = end();
        log.append(buffer, offset, length);
        index.add(buffer, offset, blockOffset);
    }

    /**
     * Goes on from a checkpoint's offset, and leaves the stretch up to it to {@link #backfill}. Until that is done, a lookup
     * that could need it is pending, and a read fails. It needs a {@link #flush}, and no {@link #missingBytes}. A restart
     * undoes it unless a {@link #sync} has followed.
     *
     * @param digestAtEnd the {@link EventDigest} of the history so far
     * @param digest the same at the offset
     */
    public void skipTo(long digestAtEnd, long offset, long digest) {
        if (!flush() || missingBytes() > 0 || offset <= end()) {
            throw new IllegalStateException("only a whole and durable history can skip, and only forwards");
        }
        log.skip(new Missing(end(), digestAtEnd, offset, digest));
        index.skipTo(offset);
    }

    /** How much is still missing of the stretch that {@link #skipTo} left. That outlasts a restart. */
    public long missingBytes() {
        return log.segments.missing().length();
    }

    /** The offset of the next block that {@link #backfill} takes. */
    public long backfillOffset() {
        return log.backfill.wanted();
    }

    public long backfillEnd() {
        return log.segments.missing().end();
    }

    /** Takes one intact block. It is always accepted, even while {@link #isBackfillBackedUp}. */
    public void backfill(DirectBuffer buffer, int offset, int length) {
        log.backfill.take(buffer, offset, length);
    }

    public boolean isBackfillBackedUp() {
        return log.backfill.isBackedUp();
    }

    /** Whether the blocks that were fetched don't lead to the checkpoint's digest. The history then never gets whole. */
    public boolean isBackfillForeign() {
        return log.backfill.isForeign();
    }

    /** Tells what the next blocks for {@link #appendNoted} will have as their {@link EventBlock#indexesUntradedEndings}. */
    public void noteUntradedEndings(boolean areIndexed) {
        index.noted().takesUntradedEndings = areIndexed;
    }

    /** Tells of an event in the block that is being made for {@link #appendNoted}, which spares reading it again. */
    public void note(Action action, Result result, int startInBlock) {
        index.noted().addAction(action, result, Place.of(end(), startInBlock, 0));
    }

    /** Tells the position of an action that was just noted. Its repeats are then quicker. */
    public void notePosition(int startInBlock, long position) {
        index.landmarks.note(startInBlock, position);
    }

    public void note(Fill fill, int startInBlock) {
        index.noted().addFill(fill, Place.of(end(), startInBlock, 0));
    }

    public void note(Cut cut, int startInBlock) {
        index.noted().addCut(cut, Place.of(end(), startInBlock, 0));
    }

    public void note(MarketControl.Bust trade, int startInBlock) {
        index.noted().addBust(trade, Place.of(end(), startInBlock, 0));
    }

    /**
     * Takes a block whose events have all been noted, with no other call to the history in between. It is dropped if the
     * history has that offset already: after a restart, or while it is being copied.
     */
    public void appendNoted(DirectBuffer block, int length, long offset) {
        if (offset == end()) {
            log.append(block, 0, length);
            index.add(index.noted());
            index.landmarks.keepNoted(offset, length);
        }
        index.noted().count = 0;
        index.landmarks.forgetNoted();
    }

    /** Whether the disk or the index is so far behind that more blocks would break the memory cap. */
    public boolean isBackedUp() {
        return index.isBackedUp() || !log.backfill.isRecorded();
    }

    /** Call it every turn. Returns the time by which it wants another. */
    public long work(long nowNs) {
        long deadlineNs = Math.min(log.work(nowNs, index.runs), nowNs + IDLE_TURN_NS);
        log.tail.dropBefore(Math.min(index.indexedEnd(), end() - storage.settings.keptTailBytes()));
        return Math.min(index.work(nowNs), deadlineNs);
    }

    /** Call it in place of {@link #work} while the disk is full. It only archives, which gives space back. */
    public long makeRoom(long nowNs) {
        return Math.min(log.archiver.work(nowNs, end(), index.runs), nowNs + IDLE_TURN_NS);
    }

    /** A merge needs as much disk again as its runs have. Without merges, lookups get slower and stay right. */
    public void holdMerges(boolean held) {
        index.mergesHeld = held;
    }

    /** Runs {@code then} from {@link #work}, once all appended before this call is durable. One at a time. */
    public void sync(Runnable then) {
        log.writer.sync(then);
    }

    /** Keeps a checkpoint's digest, which otherwise only the whole log could tell again. Blocks, and is safe from any thread. */
    public void saveDigest(DigestAt digest) {
        storage.runIfOpen(() -> digest.save(storage));
    }

    /** As it was at the start. */
    public @Nullable DigestAt savedDigest() {
        return savedDigest;
    }

    public ArchiveProof archiveProof() {
        return log.archiveProof;
    }

    /** Writes what is waiting without the usual delay. Returns whether all is durable. */
    public boolean flush() {
        log.writer.hurry(end());
        return log.writer.durableEnd() == end();
    }

    /**
     * Says that this ID will soon be looked up. IDs that are announced together share their cache misses, which makes
     * each lookup several times cheaper. Returns a hint for {@link #readPrefetchedAction}.
     */
    public int prefetch(int account, int instrument, ClientId id) {
        return index.prefetch(account, instrument, id);
    }

    /** False while the index is being loaded or rebuilt, when lookups may wait for as long as that takes. */
    public boolean hasWholeIndex() {
        return index.isWhole();
    }

    public IndexExchange indexExchange() {
        return index.exchange;
    }

    /** Safe from any thread. It covers every block that was appended before the call. */
    public IdScreen screen() {
        return index.screen();
    }

    /** Whether all that a screen has answered so far is true. Safe from any thread. */
    public boolean isCurrent(IdScreen screen) {
        VarHandle.acquireFence();
        return screen.equals(index.screen());
    }

    /**
     * Runs a question whose lookups may start no read beyond a limit. It says whether it got its answer. Returns null if
     * so, and otherwise how far it has to go. What was read for it stays for a while, so a retry goes on from there.
     */
    public @Nullable Reach within(Reach limit, BooleanSupplier question) {
        return index.within(limit, question);
    }

    /** Hits are confirmed against the whole ID in the log. */
    public IdState lookUp(int account, int instrument, ClientId id) {
        return index.stateOf(account, instrument, id, IdIndex.Need.STATE);
    }

    /** The same for a caller that follows a hit with {@link #readAction}. One trip to the disk then serves both. */
    public IdState lookUpToRepeat(int account, int instrument, ClientId id) {
        return index.stateOf(account, instrument, id, IdIndex.Need.STATE_AND_GROUP);
    }

    /** Changes whenever an answer that was pending may now succeed. */
    public long progress() {
        return index.progress() + log.repair.repairs();
    }

    /** Reads the group of the action with an ID that is {@link IdState#SEQUENCED}. Returns false if that is pending. */
    public boolean readAction(int account, int instrument, ClientId id, StoredAction out) {
        return index.readAction(account, instrument, id, out);
    }

    /** A short cut for {@link #lookUp} and {@link #readAction} together. False says nothing, and a stale hint does no harm. */
    public boolean readPrefetchedAction(int hint, int account, int instrument, ClientId id, StoredAction out) {
        return index.readPrefetchedAction(hint, account, instrument, id, out);
    }

    /** Tells what became of an ID whose order, if it made one, is not open. Returns false if that is pending. */
    public boolean readEnding(int account, int instrument, ClientId id, OrderEnding out) {
        return readEnding(account, instrument, id, 0, Long.MAX_VALUE, out);
    }

    /** The same, where an order ID other than 0 picks a side if the ID is a quote's. Busts count up to the sequence number {@code lastBust}. */
    public boolean readEnding(int account, int instrument, ClientId id, long orderId, long lastBust, OrderEnding out) {
        Findings findings = index.find(account, instrument, id);
        if (findings != null) {
            findings.describeEnding(orderId, lastBust, out);
        }
        return findings != null;
    }

    /**
     * Copies as many whole blocks as fit from the tail in memory, and returns their length. That is 0 at the end, or if
     * the first doesn't fit, and -1 if no block in memory starts at the offset. After opening, the tail is empty.
     */
    public int readRecent(long offset, MutableDirectBuffer into, int at, int maxLength) {
        return log.tail.copy(offset, into, at, maxLength);
    }

    /**
     * Reads verified blocks from a block's offset, and calls back in a later turn. A page has at least one block, even
     * if that is longer than {@code maxLength}, and may be short anywhere. The caller bounds how many reads it starts.
     * One that would wait long fails instead, and a retry profits from what it began.
     */
    public void read(long offset, int maxLength, PageCallback then) {
        log.pages.read(offset, 0, maxLength, then);
    }

    /** Like {@link #read}, from the last block that starts with a new group at or before this position. */
    public void readFrom(long position, int maxLength, PageCallback then) {
        log.pages.read(0, position, maxLength, then);
    }

    /** Reads one block that is stamped before a time above 0, while the next is not. If it meets none, it reads the first. */
    public void readLastBefore(long timeMicros, PageCallback then) {
        log.pages.readLastBefore(timeMicros, then);
    }

    /** The offset of a block that failed its checksum, or -1. Whatever needs it is pending until {@link #repair}. */
    public long damagedOffset() {
        return log.repair.damagedOffset();
    }

    /**
     * Mends the log with a peer's blocks, which start at {@code offset}. They are ignored unless they hold an intact copy
     * of the damaged one. {@link #damagedOffset} changes once the copy is durable.
     */
    public void repair(long offset, DirectBuffer blocks, int at, int length) {
        log.repair.repair(offset, blocks, at, length);
    }

    /** Whether only the archive has the block at this offset. */
    public boolean isArchived(long offset) {
        return log.segments.stubs.at(offset) != null;
    }

    /** Whether the archive can't be written, or lacks a file that is yet to be mended. Safe from any thread. */
    public boolean isArchiveFailing() {
        return log.isArchiveFailing();
    }

    /** Whether the archive has kept a read or a write waiting for seconds. Safe from any thread. */
    public boolean isArchiveHung() {
        return log.isArchiveHung();
    }

    /** How often a question about an ID has gone to disk since opening. */
    public long diskLookups() {
        return index.diskLookups();
    }

    /** How much of the indexed log the ranges have yet to take in. */
    long rangesLagBytes() {
        return index.rangesLagBytes();
    }

    /**
     * How many IDs it has indexed since opening that lay among their accounts' old ones. Once a history has outgrown
     * its filter, each such ID takes the disk to prove new.
     */
    public long unorderedIds() {
        return index.unorderedIds();
    }

    /** Waits for disk work that is under way, and closes the files. It doesn't sync, and no callback runs after it. */
    @Override
    public void close() {
        storage.closeAll();
    }
}
