package halyard.history;

import halyard.events.EventBlock;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps track of damage in the log, looks for more in a slow scrub, and writes good copies over it. A missing stretch is
 * damage that the scrub goes to first, at full speed.
 */
final class LogRepair {
    static final long SCRUB_STEP_NS = TimeUnit.MILLISECONDS.toNanos(200);

    private final Storage storage;
    private final Segments segments;
    private final ArrayDeque<Segments.Gap> gaps;
    private final Tail tail;
    private final LogWriter writer;
    private final LogReader reader;
    private final Lane lane;
    private long damagedOffset = -1;
    private long repairs;
    private byte @Nullable [] goodBlocks;
    private byte @Nullable [] mending;
    private long scrubbed;
    private long scrubLimit;
    private long scrubDueNs;
    private long headersDueNs;
    private boolean checksHeaders;
    private List<String> mendedHeaders = List.of();

    LogRepair(Storage storage, Segments segments, Tail tail, LogWriter writer) {
        this.storage = storage;
        this.segments = segments;
        gaps = new ArrayDeque<>(segments.gaps());
        gaps.forEach(gap ->
                storage.loop.log("history: blocks are missing between offsets " + gap.start() + " and " + gap.end()));
        this.tail = tail;
        this.writer = writer;
        headersDueNs = storage.loop.nanoTime() + storage.settings.scrubRestNs();
        reader = new LogReader(storage, segments, storage.settings.chunkBytes());
        lane = new Lane(storage, "scrub", this::mendOrScrub, this::onDone);
    }

    long damagedOffset() {
        return damagedOffset;
    }

    /** How many repairs have ended. Whatever met damage tries again when this changes. */
    long repairs() {
        return repairs;
    }

    boolean hasGaps() {
        return !gaps.isEmpty();
    }

    /** Forgets damage in an archived file that has since been read whole. */
    void dismissIn(Stub stub) {
        if (goodBlocks == null && damagedOffset >= stub.start() && damagedOffset < stub.end()) {
            damagedOffset = -1;
            repairs++;
        }
    }

    /** One block is named at a time. Others are found again after its repair. */
    void report(long offset) {
        if (damagedOffset < 0 && !segments.missing().includes(offset)) {
            damagedOffset = offset;
            storage.loop.log("history: the block at offset " + offset + " is damaged");
            if (offset >= tail.start()) {
                int block = tail.load(offset);
                repair(offset, tail.buffer(), block, EventBlock.length(tail.buffer(), block));
            }
        }
    }

    /** Takes the intact blocks from the damaged one on. Does nothing if that one is not among them. */
    void repair(long offset, DirectBuffer blocks, int at, int length) {
        if (damagedOffset < offset || goodBlocks != null) {
            return;
        }
        var checker = new EventBlock();
        long first = at + damagedOffset - offset;
        boolean found = false;
        int end = at;
        long limit = Math.min(writer.durableEnd(), segments.unbrokenEnd(damagedOffset));
        while (checker.isIntact(blocks, end, at + length)
                && offset + end - at + EventBlock.length(blocks, end) <= limit) {
            found |= end == first;
            end += EventBlock.length(blocks, end);
        }
        if (found) {
            goodBlocks = new byte[end - (int) first];
            blocks.getBytes((int) first, goodBlocks);
            storage.loop.wake();
        }
    }

    void work(long nowNs) {
        if (lane.isBusy()) {
            return;
        }
        if (goodBlocks != null) {
            mending = goodBlocks;
            lane.start();
        } else if (damagedOffset < 0 && !gaps.isEmpty()) {
            scrubbed = Math.max(scrubbed, gaps.element().start());
            scrubLimit = Math.min(gaps.element().end(), scrubbed + storage.settings.chunkBytes());
            lane.start();
        } else if (damagedOffset < 0 && nowNs >= headersDueNs) {
            headersDueNs = nowNs + storage.settings.scrubRestNs();
            checksHeaders = true;
            lane.start();
        } else if (damagedOffset < 0 && nowNs >= scrubDueNs) {
            if (segments.missing().includes(scrubbed)) {
                scrubbed = segments.missing().end();
            }
            if (scrubbed < writer.durableEnd()) {
                long end = Math.min(writer.durableEnd(), segments.unbrokenEnd(scrubbed));
                scrubLimit = Math.min(end, scrubbed + storage.settings.chunkBytes() / 2);
                scrubDueNs = nowNs + SCRUB_STEP_NS;
                lane.start();
            } else {
                scrubbed = 0;
                scrubDueNs = nowNs + storage.settings.scrubRestNs();
            }
        }
    }

    private void mendOrScrub() {
        if (checksHeaders) {
            mendedHeaders = segments.mendHeaders();
            return;
        }
        try {
            if (mending != null) {
                reader.mend(damagedOffset, mending);
                return;
            }
            scrubbed = reader.verify(scrubbed, scrubLimit);
        } finally {
            reader.close();
        }
        if (hasPassedGap()) {
            segments.markWhole(gaps.element());
        }
    }

    private boolean hasPassedGap() {
        return !gaps.isEmpty() && scrubbed >= gaps.element().end();
    }

    private void onDone(@Nullable DamageException damage) {
        if (checksHeaders) {
            checksHeaders = false;
            mendedHeaders.forEach(name -> storage.loop.log("history: repaired the header of " + name));
        } else if (damage != null) {
            if (!damage.archived) {
                report(damage.offset);
            }
        } else if (mending != null) {
            storage.loop.log("history: repaired the block at offset " + damagedOffset);
            mending = null;
            goodBlocks = null;
            damagedOffset = -1;
            repairs++;
        } else if (hasPassedGap()) {
            storage.loop.log("history: " + Segments.name(gaps.remove().start()) + " is whole again");
        }
    }
}
