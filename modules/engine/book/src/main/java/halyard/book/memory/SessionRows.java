package halyard.book.memory;

import static halyard.book.memory.PageReserve.PAGE_BYTES;

import halyard.orders.SessionKey;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.BufferUtil;
import org.agrona.UnsafeApi;

/**
 * A few numbers for every session, 0 until they are set. They are kept for ever, so they lie in the books' pages and not on the heap.
 * The books' thread writes them. A row never moves, so any thread may {@link #get}.
 */
@SuppressWarnings("ReachabilityFenceUsage") // Nothing is read after a throw.
public final class SessionRows {
    public enum Column {
        /** See {@link halyard.book.records.SessionLists}. */
        ORDERS,
        REPORT_NUMBER,
        REPORT_POSITION,
        /** See {@link SessionBytes}. */
        BYTES,
        GENERATION,
        /** See {@link halyard.orders.GuardMarks}. */
        HOLDERS_ORDER,
        SHARERS_ORDER,
        /** Tells a view whether the session's record has changed since it was opened. It is 0 if there is no record. */
        STAMP,
        RANK,
        // No order needs these, so they lie in blocks of their own.
        GENERATION_POSITION,
        GUARD_MARK,
        LASTING_GUARD_MARK;

        /** These have 32 bits and no sign, so that a row fits a cache line. */
        private boolean isNarrow() {
            return this == STAMP || this == RANK;
        }

        private boolean isCold() {
            return compareTo(RANK) > 0;
        }

        private int offset() {
            if (isCold()) {
                return (ordinal() - GENERATION_POSITION.ordinal()) * Long.BYTES;
            }
            return ordinal() * Long.BYTES - (this == RANK ? Integer.BYTES : 0);
        }
    }

    public static final int END = -1;

    private static final int ROW_BYTES = Column.RANK.offset() + Integer.BYTES;
    private static final int COLD_ROW_BYTES = Column.LASTING_GUARD_MARK.offset() + Long.BYTES;
    // A column's ordinal is no constant to the compiler.
    private static final int ORDERS = Column.ORDERS.offset();
    private static final int REPORT_NUMBER = Column.REPORT_NUMBER.offset();
    private static final int REPORT_POSITION = Column.REPORT_POSITION.offset();
    private static final int STAMP = Column.STAMP.offset();
    private static final int HOLDERS_ORDER = Column.HOLDERS_ORDER.offset();
    private static final int SHARERS_ORDER = Column.SHARERS_ORDER.offset();

    private static final int BLOCK_ROWS = 256;
    private static final int FIRST_COLD_BLOCK = (SessionKey.MAX_NUMBER + 1) / BLOCK_ROWS;
    private static final long[] NO_BLOCKS = new long[2 * FIRST_COLD_BLOCK];

    final Pages source;
    private final List<ByteBuffer> pages = new ArrayList<>();
    /** By firm, the place of each block of rows, or 0. The arrays are replaced, and never changed. */
    private volatile long[][] blocks = {};

    private int freeBytes;

    public SessionRows(Pages source) {
        this.source = source;
    }

    public SessionRows newInTheSamePages() {
        return new SessionRows(source);
    }

    public long get(int session, Column column) {
        long block = blockOf(session, column.isCold());
        if (block == 0) {
            return 0;
        }
        long place = placeIn(block, session, column);
        long value = column.isNarrow()
                ? Integer.toUnsignedLong(UnsafeApi.getIntVolatile(null, place))
                : UnsafeApi.getLongVolatile(null, place);
        Reference.reachabilityFence(this);
        return value;
    }

    public void set(int session, Column column, long value) {
        long block = blockOf(session, column.isCold());
        long place = placeIn(block != 0 ? block : addBlock(session, column.isCold()), session, column);
        if (column.isNarrow()) {
            UnsafeApi.putIntRelease(null, place, (int) value);
        } else {
            UnsafeApi.putLongRelease(null, place, value);
        }
        Reference.reachabilityFence(this);
    }

    /**
     * Counts a report at a position, for the session and for its firm's session 0, and returns its number. It does nothing and returns 0
     * unless both have this stamp.
     */
    public long countReport(int session, long position, long stamp) {
        long row = rowOrZeros(session);
        long firmRow = rowOrZeros(SessionKey.of(SessionKey.firm(session), 0));
        if (UnsafeApi.getInt(row + STAMP) != (int) stamp || UnsafeApi.getInt(firmRow + STAMP) != (int) stamp) {
            return 0;
        }
        long number = UnsafeApi.getLong(row + REPORT_NUMBER) + 1;
        UnsafeApi.putLongRelease(null, row + REPORT_NUMBER, number);
        UnsafeApi.putLongRelease(null, row + REPORT_POSITION, position);
        UnsafeApi.putLongRelease(null, firmRow + REPORT_POSITION, position);
        Reference.reachabilityFence(this);
        return number;
    }

    /** Only once the order's report has been counted, which makes the row. */
    public void noteUntiedOrder(int session, boolean isShared, long position) {
        UnsafeApi.putLong(rowIn(blockOf(session), session) + (isShared ? SHARERS_ORDER : HOLDERS_ORDER), position);
        Reference.reachabilityFence(this);
    }

    /** The place of a session's {@link Column#ORDERS}, which only the books' thread uses. */
    public long ordersAt(int session) {
        long block = blockOf(session);
        return rowIn(block != 0 ? block : addBlock(session, false), session) + ORDERS;
    }

    /** The same, only to be read. It makes no row. */
    public long existingOrdersAt(int session) {
        return rowOrZeros(session) + ORDERS;
    }

    /** Steps through the sessions that may have anything set which an order needs, from {@link #END} to it again. */
    public int after(int session) {
        for (int next = session + 1; next >= 0 && SessionKey.firm(next) < blocks.length; ) {
            if (blockOf(next) != 0) {
                return next;
            }
            next += BLOCK_ROWS - next % BLOCK_ROWS;
        }
        return END;
    }

    private long blockOf(int session) {
        return blockOf(session, false);
    }

    private long blockOf(int session, boolean isCold) {
        long[][] byFirm = blocks;
        int firm = SessionKey.firm(session);
        return firm < byFirm.length ? byFirm[firm][blockNumberOf(session, isCold)] : 0;
    }

    private static int blockNumberOf(int session, boolean isCold) {
        return SessionKey.number(session) / BLOCK_ROWS + (isCold ? FIRST_COLD_BLOCK : 0);
    }

    private long rowOrZeros(int session) {
        long block = blockOf(session);
        return block == 0 ? Slab.ZERO_RECORD : rowIn(block, session);
    }

    private static long rowIn(long block, int session) {
        return block + (long) (SessionKey.number(session) % BLOCK_ROWS) * ROW_BYTES;
    }

    private static long placeIn(long block, int session, Column column) {
        long row = column.isCold()
                ? block + (long) (SessionKey.number(session) % BLOCK_ROWS) * COLD_ROW_BYTES
                : rowIn(block, session);
        return row + column.offset();
    }

    private long addBlock(int session, boolean isCold) {
        int bytes = BLOCK_ROWS * (isCold ? COLD_ROW_BYTES : ROW_BYTES);
        if (freeBytes < bytes) {
            pages.add(pages.isEmpty() ? PageReserve.take(PAGE_BYTES) : source.take());
            freeBytes = PAGE_BYTES;
        }
        freeBytes -= bytes;
        long block = BufferUtil.address(pages.get(pages.size() - 1)) + freeBytes;

        int firm = SessionKey.firm(session);
        long[][] byFirm = Arrays.copyOf(blocks, Math.max(blocks.length, firm + 1));
        Arrays.fill(byFirm, blocks.length, byFirm.length, NO_BLOCKS);
        byFirm[firm] = byFirm[firm].clone();
        byFirm[firm][blockNumberOf(session, isCold)] = block;
        blocks = byFirm;
        return block;
    }
}
