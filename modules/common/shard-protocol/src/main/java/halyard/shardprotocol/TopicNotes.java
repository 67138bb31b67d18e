package halyard.shardprotocol;

import halyard.events.EventBlock;
import halyard.events.EventReader;
import halyard.orders.Action;
import halyard.orders.Cut;
import halyard.orders.FeatureLevel;
import halyard.orders.Fill;
import halyard.orders.MassCancel;
import java.util.Arrays;
import org.agrona.DirectBuffer;

/**
 * The topics of each group in the latest blocks, as the matcher told of them. With these an {@link EventFanOut} needn't decode a block.
 * They name no link, so they also serve one that has fallen behind or changed its topics.
 */
public final class TopicNotes {
    static final int UNKNOWN = -1;

    /**
     * In place of a block's first note: it has only fills and cuts, of a step that began before it, in a group that goes on. One
     * that a reader can do without has notes instead: its fills', its step's, and behind the last of them its quantity.
     */
    static final int AMID_A_STEP = -2;

    // In place of a note's instrument.
    static final int NO_INSTRUMENT = 0;
    static final int TRADE = Action.MAX_INSTRUMENT + 1;

    /** A fifth of a second of a full matcher. */
    private static final int MAX_NOTES = 1 << 18;

    private static final int MAX_BLOCKS = 1 << 13;
    private static final int FIRST_CAPACITY = 64;

    // From the lowest bit up, a note has its group's start in the block, an instrument and a session.
    private static final int START_BITS = Integer.numberOfTrailingZeros(EventBlock.MAX_LENGTH);
    private static final int INSTRUMENT_BITS = 20;
    /** The start in all of a group's notes but the first. */
    private static final int SAME_GROUP = 0;

    // Rings, which grow to their full size before they first wrap.
    private long[] notes = new long[FIRST_CAPACITY];
    private long[] blockOffsets = new long[FIRST_CAPACITY];
    private long[] firstNotes = new long[FIRST_CAPACITY];
    private long noteCount;
    private long blockCount;
    /** Every block from this offset on has notes. */
    private long notedFrom = Long.MAX_VALUE;

    // Of the block that the matcher is making.
    private long firstOpenNote;
    private int groups;
    private boolean isLaterStep;
    private boolean hasStep;
    private boolean mustBeRead;
    private boolean hasCut;
    private long filledQuantity;

    // Of the latest step.
    private int stepSession;
    private int stepInstrument;
    private int stepOwner;

    public void note(Action action, int otherOwner, int startInBlock) {
        add(action.session, action.instrument, isLaterStep ? SAME_GROUP : startInBlock);
        groups += isLaterStep ? 0 : 1;
        isLaterStep = false;
        hasStep = true;
        stepSession = action.session;
        stepInstrument = action.instrument;
        stepOwner = otherOwner;
        mustBeRead |= MassCancel.isStandIn(action);
        if (otherOwner != EventReader.NO_OWNER) {
            add(otherOwner, NO_INSTRUMENT, SAME_GROUP);
        }
    }

    public void note(Fill fill) {
        add(fill.makerSession, TRADE, SAME_GROUP);
        filledQuantity += fill.quantity;
    }

    public void note(Cut cut) {
        add(cut.order.session, NO_INSTRUMENT, SAME_GROUP);
        hasCut = true;
    }

    /** The next event is in the group of the last. */
    public void noteLaterStep() {
        isLaterStep = true;
    }

    /** The block has an event of a rare kind, so it gets no notes. */
    public void noteOtherEvent() {
        mustBeRead = true;
    }

    /** Keeps the block's notes, unless it has the start or the end of a group that spans blocks. Offsets must rise. */
    public void onBlock(DirectBuffer block, long offset, int featureLevel) {
        long ended = EventBlock.lastCompletePosition(block, 0) - EventBlock.position(block, 0) + 1;
        if (blockCount == blockOffsets.length && blockCount < MAX_BLOCKS) {
            blockOffsets = Arrays.copyOf(blockOffsets, 2 * blockOffsets.length);
            firstNotes = Arrays.copyOf(firstNotes, blockOffsets.length);
        }
        boolean isNoted = !mustBeRead && ended == groups && !EventBlock.continuesGroup(block, 0);
        notedFrom = isNoted ? Math.min(notedFrom, offset) : offset + EventBlock.length(block, 0);
        blockOffsets[slotOf(blockCount)] = offset;
        boolean isAmidAStep = !mustBeRead && !hasStep && ended == 0;
        boolean mayBeOmitted = isAmidAStep && !hasCut && featureLevel >= FeatureLevel.OMITTED_FILLS;
        firstNotes[slotOf(blockCount++)] =
                isNoted || mayBeOmitted ? firstOpenNote : isAmidAStep ? AMID_A_STEP : UNKNOWN;
        if (mayBeOmitted) {
            add(stepSession, stepInstrument, SAME_GROUP);
            add(stepOwner == EventReader.NO_OWNER ? stepSession : stepOwner, NO_INSTRUMENT, SAME_GROUP);
        }
        add(0, NO_INSTRUMENT, EventBlock.HEADER_LENGTH); // It ends the last group.
        if (mayBeOmitted) {
            append(filledQuantity);
        }
        firstOpenNote = noteCount;
        groups = 0;
        isLaterStep = false;
        hasStep = false;
        mustBeRead = false;
        hasCut = false;
        filledQuantity = 0;
    }

    boolean coverAllFrom(long offset) {
        return offset >= notedFrom;
    }

    /** The number of the first note of the block at an offset, or {@link #AMID_A_STEP}, or {@link #UNKNOWN}. */
    long firstOf(long blockOffset) {
        long low = Math.max(0, blockCount - MAX_BLOCKS);
        long high = blockCount - 1;
        // Nearly every reader is at one of the last few.
        for (long reach = 1; low <= high; reach *= 2) {
            long middle = Math.max((low + high) >>> 1, blockCount - reach);
            long found = blockOffsets[slotOf(middle)];
            if (found == blockOffset) {
                long first = firstNotes[slotOf(middle)];
                return first == AMID_A_STEP || noteCount - first <= MAX_NOTES ? first : UNKNOWN;
            }
            if (found < blockOffset) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return UNKNOWN;
    }

    long get(long number) {
        return notes[(int) number & (notes.length - 1)];
    }

    static boolean startsGroup(long note) {
        return start(note) != SAME_GROUP;
    }

    /** Of the group before this note, which starts one. */
    static int endOfLastGroup(long note, int blockLength) {
        return start(note) == EventBlock.HEADER_LENGTH ? blockLength : start(note);
    }

    static int instrument(long note) {
        return (int) (note >>> START_BITS) & ((1 << INSTRUMENT_BITS) - 1);
    }

    static int session(long note) {
        return (int) (note >>> (START_BITS + INSTRUMENT_BITS));
    }

    private static int start(long note) {
        return (int) note & (EventBlock.MAX_LENGTH - 1);
    }

    private int slotOf(long block) {
        return (int) block & (blockOffsets.length - 1);
    }

    private void add(int session, int instrument, int start) {
        append(((long) session << INSTRUMENT_BITS | instrument) << START_BITS | start);
    }

    private void append(long note) {
        if (noteCount == notes.length && noteCount < MAX_NOTES) {
            notes = Arrays.copyOf(notes, 2 * notes.length);
        }
        notes[(int) noteCount++ & (notes.length - 1)] = note;
    }
}
