package halyard.shardprotocol;

import halyard.events.EventBlock;
import halyard.events.EventReader;
import halyard.events.ExcerptWriter;
import halyard.events.SkippedBlocks;
import halyard.orders.SessionKey;
import halyard.orders.SparseLongs;
import java.util.function.IntConsumer;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Deals the history out to links that each want only some topics. It reads a piece once, however many of them are at
 * that offset, and notes who wants each group. A link has a seat, which is one bit of a long.
 */
public final class EventFanOut {
    /** The history's latest blocks. */
    public interface RecentBlocks {
        /** Copies whole blocks. Returns their length, which is not positive unless they are in memory. */
        int read(long offset, MutableDirectBuffer into, int at, int maxLength);
    }

    /** A page of history. */
    public static final int MAX_PIECE = 256 << 10;

    static final long ALL_SEATS = -1;
    private static final long NO_PIECE = -1;

    private final SparseLongs seatsByTopic = new SparseLongs();
    private final EventReader event = new EventReader();
    private final ExcerptWriter excerpt = new ExcerptWriter();
    private final SkippedBlocks skipped = new SkippedBlocks();
    private final UnsafeBuffer piece = new UnsafeBuffer(new byte[MAX_PIECE]);
    // By group of the piece. One that runs on into the next block counts once in each.
    private final GroupSeats groups = new GroupSeats();
    private final TopicNotes notes;

    private final IntConsumer addEventSeats = this::addEventSeats;
    private long eventSeats;
    private int wideTopics;
    private long tradeSeats;
    private long pieceOffset = NO_PIECE;
    private int pieceLength;
    private boolean isSorted;

    // What all seats without topics get of the piece, once one has asked.
    private final ExpandableArrayBuffer nothing = new ExpandableArrayBuffer();
    private int nothingLength;

    private long taken;
    private @Nullable EventFanOut overflow;

    /** One that decodes every block. */
    public EventFanOut() {
        this(new TopicNotes());
    }

    /** It must be given the history's own blocks, and no excerpts. */
    public EventFanOut(TopicNotes notes) {
        this.notes = notes;
    }

    /** This dealer, or a further one if its seats are all taken. */
    EventFanOut withRoom() {
        if (taken != ALL_SEATS) {
            return this;
        }
        overflow = overflow == null ? new EventFanOut(notes) : overflow;
        return overflow.withRoom();
    }

    long takeSeat() {
        long seat = Long.lowestOneBit(~taken);
        taken |= seat;
        return seat;
    }

    /** It must have dropped its topics. */
    void leave(long seat) {
        taken &= ~seat;
    }

    void want(long seat, int topic, boolean wanted) {
        long before = seatsByTopic.get(topic);
        long seats = wanted ? before | seat : before & ~seat;
        seatsByTopic.set(topic, seats);
        if (topic == Topic.TRADES) {
            tradeSeats = seats;
        } else if (topic != Topic.EVERYTHING && Topic.isWiderThanASession(topic)) {
            wideTopics += Long.bitCount(seats) - Long.bitCount(before);
        }
        pieceOffset = NO_PIECE;
    }

    /** Takes up the piece at an offset. Returns its length, which is not positive unless it is in memory. */
    public int load(RecentBlocks history, long offset, int maxLength) {
        if (offset != pieceOffset || pieceLength > maxLength) {
            takeUp(offset, history.read(offset, piece, 0, maxLength));
        }
        return pieceLength;
    }

    public void load(long offset, DirectBuffer blocks, int start, int length) {
        piece.putBytes(0, blocks, start, length);
        takeUp(offset, length);
    }

    /** Whether the history from there on is known to hold nothing for a reader without topics. */
    public boolean hasOnlyTopicsFrom(long offset) {
        return notes.coverAllFrom(offset);
    }

    /** Whether a reader without topics needs any of the piece. */
    public boolean hasEventForAll() {
        return groups.hasOneForAll();
    }

    /** The seats that want any of the piece. */
    public long seatsConcerned() {
        sort();
        long seats = 0;
        for (int group = 0; group < groups.count(); group++) {
            seats |= groups.seats(group);
        }
        return seats;
    }

    /** Writes a seat's excerpt of each block in the piece. Returns their length, which is at most the piece's. */
    public int deal(long seat, MutableDirectBuffer into, int at) {
        sort();
        int length = 0;
        int group = 0;
        for (int block = 0, blockEnd; block < pieceLength; block = blockEnd) {
            blockEnd = block + EventBlock.length(piece, block);
            excerpt.begin(piece, block);
            for (int start = block + EventBlock.HEADER_LENGTH; start < blockEnd; start = groups.end(group++)) {
                if ((groups.seats(group) & seat) == 0) {
                    leaveOut(group);
                } else {
                    // A gateway's actions come in runs, which take one copy.
                    while (groups.end(group) < blockEnd && (groups.seats(group + 1) & seat) != 0) {
                        group++;
                    }
                    excerpt.keep(piece, start, groups.end(group));
                }
            }
            length += excerpt.end(into, at + length);
        }
        return length;
    }

    /** Like {@link #deal}, for a seat without topics. One excerpt stands for many blocks, unless some event is for all. */
    int dealNothing(long seat, MutableDirectBuffer into, int at) {
        if (!hasOnlyTopicsFrom(pieceOffset)) {
            sort();
            if (hasEventForAll()) {
                return deal(seat, into, at);
            }
        }
        if (nothingLength == 0) {
            for (int block = 0; block < pieceLength; block += EventBlock.length(piece, block)) {
                if (!skipped.hasRoomFor(piece, block)) {
                    nothingLength += skipped.take(nothing, nothingLength);
                }
                skipped.add(piece, block);
            }
            nothingLength += skipped.take(nothing, nothingLength);
        }
        into.putBytes(at, nothing, 0, nothingLength);
        return nothingLength;
    }

    private void leaveOut(int group) {
        if (groups.fills(group) == 0) {
            excerpt.skip(groups.size(group));
        } else {
            excerpt.skipFills(groups.fills(group), groups.quantity(group));
        }
    }

    private void takeUp(long offset, int length) {
        pieceOffset = length > 0 ? offset : NO_PIECE;
        pieceLength = length;
        isSorted = false;
        nothingLength = 0;
    }

    /** Notes who wants each group of the piece, unless that is done. */
    private void sort() {
        if (isSorted) {
            return;
        }
        isSorted = true;
        groups.clear();
        for (int block = 0; block < pieceLength; block += EventBlock.length(piece, block)) {
            long firstNote = pieceOffset == NO_PIECE ? TopicNotes.UNKNOWN : notes.firstOf(pieceOffset + block);
            if (firstNote == TopicNotes.UNKNOWN) {
                sortBlock(block);
            } else if (firstNote == TopicNotes.AMID_A_STEP) {
                groups.add(block + EventBlock.length(piece, block), ALL_SEATS);
            } else if (EventBlock.continuesGroup(piece, block)) {
                sortFills(block, firstNote);
            } else {
                sortByNotes(block, firstNote);
            }
        }
    }

    /** Groups in a row that the same seats want become one, so that each link has fewer to look at. */
    private void sortByNotes(int block, long firstNote) {
        int length = EventBlock.length(piece, block);
        long next = firstNote;
        long note = notes.get(next++);
        long seatsOfRow = 0;
        int inRow = 0;
        for (int start = EventBlock.HEADER_LENGTH; start < length; start = TopicNotes.endOfLastGroup(note, length)) {
            long seats = 0;
            do {
                seats |= seatsOfNote(note);
                note = notes.get(next++);
            } while (!TopicNotes.startsGroup(note));
            if (seats != seatsOfRow && inRow > 0) {
                groups.add(block + start, seatsOfRow, inRow);
                inRow = 0;
            }
            seatsOfRow = seats;
            inRow++;
        }
        groups.add(block + length, seatsOfRow, inRow);
    }

    private void sortFills(int block, long firstNote) {
        long next = firstNote;
        long seats = 0;
        int fills = 0;
        for (; !TopicNotes.startsGroup(notes.get(next)); next++) {
            long note = notes.get(next);
            seats |= seatsOfNote(note);
            fills += TopicNotes.instrument(note) == TopicNotes.TRADE ? 1 : 0;
        }
        groups.addFills(block + EventBlock.length(piece, block), seats, fills, notes.get(next + 1));
    }

    /** The start of a group that spans blocks goes to all, because a later fill is no use without its action. */
    private void sortBlock(int block) {
        int end = block + EventBlock.length(piece, block);
        event.wrapBlock(piece, block);
        if (EventBlock.continuesGroup(piece, block)) {
            sortRestOfGroup(end);
            if (event.offset() == end) {
                return;
            }
        }
        long seats = 0;
        while (nextEvent()) {
            seats |= seatsOfEvent();
            if (event.endsGroup) {
                groups.add(event.offset(), seats);
                seats = 0;
            }
        }
        if (!event.endsGroup) {
            groups.add(event.offset(), ALL_SEATS);
        }
    }

    /**
     * An uncross or a cascade is dealt step by step. A block's first and last steps go to all, since they may span blocks themselves, and
     * every reader must see the group end.
     */
    private void sortRestOfGroup(int blockEnd) {
        long seats = ALL_SEATS;
        while (event.next() && !event.endsGroup && event.offset() < blockEnd) {
            seats = seats == ALL_SEATS ? seats : seats | seatsOfEvent();
            if (event.endsAnswer) {
                groups.addStep(event.offset(), seats);
                seats = 0;
            }
        }
        int endOfLastStep = event.offset();
        groups.add(endOfLastStep, ALL_SEATS);
    }

    private boolean nextEvent() {
        int start = event.offset();
        long lastEnded = event.position - (event.endsGroup ? 0 : 1);
        event.skipOmitted();
        if (event.offset() != start) {
            groups.addOmitted(event.offset(), (int) (event.position - lastEnded));
        }
        return event.next();
    }

    private long seatsOfEvent() {
        eventSeats = 0;
        Topic.forEachOf(event, addEventSeats);
        return eventSeats;
    }

    private void addEventSeats(int topic) {
        if (topic == Topic.EVERYTHING) {
            eventSeats = ALL_SEATS;
        } else if (topic == Topic.TRADES) {
            eventSeats |= tradeSeats;
        } else if (topic > 0) {
            eventSeats |= seatsOfSession(topic);
        } else if (wideTopics > 0) {
            eventSeats |= seatsByTopic.get(topic);
        }
    }

    private long seatsOfNote(long note) {
        int instrument = TopicNotes.instrument(note);
        long seats = seatsOfSession(TopicNotes.session(note));
        if (instrument == TopicNotes.TRADE) {
            return seats | tradeSeats;
        }
        return wideTopics == 0 || instrument == TopicNotes.NO_INSTRUMENT
                ? seats
                : seats | seatsByTopic.get(Topic.ofInstrument(instrument));
    }

    private long seatsOfSession(int session) {
        return seatsByTopic.get(session)
                | (wideTopics == 0 ? 0 : seatsByTopic.get(SessionKey.of(SessionKey.firm(session), 0)));
    }
}
