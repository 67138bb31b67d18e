package halyard.shardprotocol;

import halyard.events.EventBlock;
import halyard.events.EventReader;
import halyard.events.ExcerptWriter;
import halyard.orders.Action;
import halyard.orders.Fill;
import halyard.orders.MassCancel;
import halyard.orders.Result;
import halyard.orders.SessionKey;
import halyard.orders.SparseLongs;
import java.util.function.IntConsumer;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Deals the history out to links that each want only some topics. It reads a piece once, however many of them are at
 * that offset, and notes who wants each group. A link has a seat, which is one bit of a long. A replica deals to
 * gateways with it, and a gateway deals its own excerpts on to its workers.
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
    private final UnsafeBuffer piece = new UnsafeBuffer(new byte[MAX_PIECE]);
    // By group of the piece. One that runs on into the next block counts once in each.
    private final GroupSeats groups = new GroupSeats();
    /** Of the block that the matcher is making. */
    private final GroupSeats noted = new GroupSeats();

    private final IntConsumer addEventSeats = this::addEventSeats;
    private long eventSeats;
    private int fillsToCome;
    private boolean hasMixedGroup;
    private boolean wasDealt;
    private int wideTopics;
    private long tradeSeats;
    private long pieceOffset = NO_PIECE;
    private int pieceLength;
    private long taken;
    private @Nullable EventFanOut overflow;

    /** This dealer, or a further one if its seats are all taken. */
    EventFanOut withRoom() {
        if (taken != ALL_SEATS) {
            return this;
        }
        overflow = overflow == null ? new EventFanOut() : overflow;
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
        } else if (Topic.isWiderThanASession(topic)) {
            wideTopics += Long.bitCount(seats) - Long.bitCount(before);
        }
        pieceOffset = NO_PIECE;
    }

    /** Tells of an action in the block that the matcher is making, which spares reading it again. */
    public void note(Action action, Result result, int otherOwner, int startInBlock) {
        if (taken != 0) {
            fillsToCome = result.fillCount;
            noted.endLastAt(startInBlock);
            noted.add(0, MassCancel.isStandIn(action) ? ALL_SEATS : seatsOf(action));
            noted.addToLast(seatsOfOwner(otherOwner));
        }
    }

    public void note(Fill fill) {
        if (taken != 0) {
            fillsToCome--;
            noted.addToLast(seatsOfSession(fill.makerSession));
            noted.addToLast(tradeSeats);
        }
    }

    /** That block has a group that is more than one action and its fills, so it must be read. */
    public void noteMixedGroup() {
        hasMixedGroup = taken != 0;
    }

    /** Takes that block into the piece that the live links will ask for next. */
    public void onBlock(DirectBuffer block, int length, long offset) {
        if (taken == 0) {
            return;
        }
        if (wasDealt || offset != pieceOffset + pieceLength || pieceOffset == NO_PIECE) {
            startPiece(offset);
        }
        if (pieceLength + length <= MAX_PIECE) {
            piece.putBytes(pieceLength, block, 0, length);
            noted.endLastAt(length);
            if (holdsOnlyNotedGroups(block)) {
                for (int group = 0; group < noted.count(); group++) {
                    groups.add(pieceLength + noted.end(group), noted.seats(group));
                }
            } else {
                sortBlock(pieceLength);
            }
            pieceLength += length;
        }
        noted.clear();
        hasMixedGroup = false;
    }

    /** Takes up the piece at an offset. Returns its length, which is not positive unless it is in memory. */
    public int load(RecentBlocks history, long offset, int maxLength) {
        if (offset != pieceOffset) {
            sort(offset, history.read(offset, piece, 0, maxLength));
        }
        return pieceLength;
    }

    public void load(long offset, DirectBuffer blocks, int start, int length) {
        piece.putBytes(0, blocks, start, length);
        sort(offset, length);
    }

    /** Whether a reader without topics needs nothing of this stretch. It knows that only of the piece that it holds. */
    public boolean concernsOnlyTopics(long offset, int length) {
        return pieceOffset != NO_PIECE
                && offset >= pieceOffset
                && offset + length <= pieceOffset + pieceLength
                && !groups.hasOneForAll();
    }

    /** The seats that want any of the piece. */
    public long seatsConcerned() {
        long seats = 0;
        for (int group = 0; group < groups.count(); group++) {
            seats |= groups.seats(group);
        }
        return seats;
    }

    /** Writes a seat's excerpt of each block in the piece. Returns their length, which is at most the piece's. */
    public int deal(long seat, MutableDirectBuffer into, int at) {
        wasDealt = true;
        int length = 0;
        int group = 0;
        for (int block = 0, blockEnd; block < pieceLength; block = blockEnd) {
            blockEnd = block + EventBlock.length(piece, block);
            excerpt.begin(piece, block);
            for (int start = block + EventBlock.HEADER_LENGTH; start < blockEnd; start = groups.end(group++)) {
                if ((groups.seats(group) & seat) == 0) {
                    excerpt.skip(groups.size(group));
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

    private void startPiece(long offset) {
        pieceOffset = offset;
        pieceLength = 0;
        wasDealt = false;
        groups.clear();
    }

    /** Not so with a control, which has no note, or with a group that spans blocks. */
    private boolean holdsOnlyNotedGroups(DirectBuffer block) {
        long ended = EventBlock.lastCompletePosition(block, 0) - EventBlock.position(block, 0) + 1;
        return !hasMixedGroup && fillsToCome == 0 && ended == noted.count() && !EventBlock.continuesGroup(block, 0);
    }

    private void sort(long offset, int length) {
        startPiece(length > 0 ? offset : NO_PIECE);
        pieceLength = length;
        for (int block = 0; block < length; block += EventBlock.length(piece, block)) {
            sortBlock(block);
        }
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

    private long seatsOfOwner(int owner) {
        return owner == EventReader.NO_OWNER ? 0 : seatsOfSession(owner);
    }

    private long seatsOf(Action action) {
        return seatsOfSession(action.session)
                | (wideTopics == 0 ? 0 : seatsByTopic.get(Topic.ofInstrument(action.instrument)));
    }

    private long seatsOfSession(int session) {
        return seatsByTopic.get(session)
                | (wideTopics == 0 ? 0 : seatsByTopic.get(SessionKey.of(SessionKey.firm(session), 0)));
    }
}
