package halyard.engine;

import halyard.events.EventBlock;
import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.events.ExcerptWriter;
import halyard.history.History;
import halyard.orders.SessionKey;
import halyard.shardprotocol.Topic;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Deals the history out to links that each want only some topics. It reads a piece once, however many of them are at
 * that offset, and notes who wants each group. A link has a seat, which is one bit of a long.
 */
final class Dealer {
    /** A page of history. */
    private static final int MAX_PIECE = 256 << 10;

    private static final long ALL_SEATS = -1;
    private static final long NO_PIECE = -1;

    private final Long2LongHashMap seatsByTopic = new Long2LongHashMap(0);
    private final EventReader event = new EventReader();
    private final ExcerptWriter excerpt = new ExcerptWriter();
    private final UnsafeBuffer piece = new UnsafeBuffer(new byte[MAX_PIECE]);
    // By group of the piece. One that runs on into the next block counts once in each.
    private int[] groupEnds = new int[256];
    private long[] groupSeats = new long[256];
    private long pieceOffset = NO_PIECE;
    private int pieceLength;
    private long taken;
    private @Nullable Dealer overflow;

    /** This dealer, or a further one if its seats are all taken. */
    Dealer withRoom() {
        if (taken != ALL_SEATS) {
            return this;
        }
        overflow = overflow == null ? new Dealer() : overflow;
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
        long seats = wanted ? seatsByTopic.get(topic) | seat : seatsByTopic.get(topic) & ~seat;
        if (seats == 0) {
            seatsByTopic.remove(topic);
        } else {
            seatsByTopic.put(topic, seats);
        }
        pieceOffset = NO_PIECE;
    }

    /** Takes up the piece at an offset. Returns its length, which is not positive unless it is in memory. */
    int load(History history, long offset, int maxLength) {
        if (offset != pieceOffset) {
            sort(offset, history.readRecent(offset, piece, 0, maxLength));
        }
        return pieceLength;
    }

    void load(long offset, DirectBuffer blocks, int length) {
        piece.putBytes(0, blocks, 0, length);
        sort(offset, length);
    }

    /** Writes a seat's excerpt of each block in the piece. Returns their length, which is at most the piece's. */
    int deal(long seat, MutableDirectBuffer into, int at) {
        int length = 0;
        int group = 0;
        for (int block = 0, blockEnd; block < pieceLength; block = blockEnd) {
            blockEnd = block + EventBlock.length(piece, block);
            excerpt.begin(piece, block);
            for (int start = block + EventBlock.HEADER_LENGTH; start < blockEnd; start = groupEnds[group++]) {
                if ((groupSeats[group] & seat) == 0) {
                    excerpt.skip();
                } else {
                    excerpt.keep(piece, start, groupEnds[group]);
                }
            }
            length += excerpt.end(into, at + length);
        }
        return length;
    }

    /** A group that spans blocks goes to all, because a later fill is no use without its action. */
    private void sort(long offset, int length) {
        pieceOffset = length > 0 ? offset : NO_PIECE;
        pieceLength = length;
        int group = 0;
        for (int block = 0; block < length; block += EventBlock.length(piece, block)) {
            long seats = EventBlock.continuesGroup(piece, block) ? ALL_SEATS : 0;
            event.wrapBlock(piece, block);
            while (event.next()) {
                seats |= seatsOfEvent();
                if (event.endsGroup) {
                    note(group++, seats);
                    seats = 0;
                }
            }
            if (!event.endsGroup) {
                note(group++, ALL_SEATS);
            }
        }
    }

    private long seatsOfEvent() {
        if (event.kind == EventKind.ACTION) {
            return seatsOfSession(event.action.session) | seatsByTopic.get(Topic.ofInstrument(event.action.instrument));
        }
        return event.kind == EventKind.FILL ? seatsOfSession(event.fill.makerSession) : ALL_SEATS;
    }

    private long seatsOfSession(int session) {
        return seatsByTopic.get(session) | seatsByTopic.get(SessionKey.of(SessionKey.firm(session), 0));
    }

    private void note(int group, long seats) {
        if (group == groupEnds.length) {
            groupEnds = Arrays.copyOf(groupEnds, 2 * group);
            groupSeats = Arrays.copyOf(groupSeats, 2 * group);
        }
        groupEnds[group] = event.offset();
        groupSeats[group] = seats;
    }
}
