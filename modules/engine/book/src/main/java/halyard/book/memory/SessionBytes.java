package halyard.book.memory;

import static halyard.book.memory.Slab.NONE;

import halyard.book.memory.SessionRows.Column;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Any number of bytes for each session, as a chain of pieces in the books' pages. Its row has their length and the first piece. */
@SuppressWarnings("ReachabilityFenceUsage") // Nothing is read after a throw.
public final class SessionBytes {
    private static final int NEXT = 0;
    private static final int WORDS = 8;
    private static final int PIECE_BYTES = (WORDS - 1) * Long.BYTES;

    private final SessionRows rows;
    private final Slab pieces;

    public SessionBytes(SessionRows rows) {
        this.rows = rows;
        pieces = new Slab(rows.source);
    }

    public byte[] get(int session) {
        int length = (int) (rows.get(session, Column.BYTES) >>> Integer.SIZE);
        var padded = ByteBuffer.allocate(length + PIECE_BYTES);
        for (int piece = firstOf(session); piece != NONE; piece = (int) pieces.get(piece, NEXT)) {
            for (int word = 1; word < WORDS; word++) {
                padded.putLong(pieces.get(piece, word));
            }
        }
        Reference.reachabilityFence(this);
        return Arrays.copyOf(padded.array(), length);
    }

    public void set(int session, byte[] bytes) {
        for (int piece = firstOf(session); piece != NONE; ) {
            int next = (int) pieces.get(piece, NEXT);
            pieces.free(piece, WORDS);
            piece = next;
        }
        var padded = ByteBuffer.wrap(Arrays.copyOf(bytes, bytes.length + PIECE_BYTES));
        int first = NONE;
        for (int index = Math.floorDiv(bytes.length - 1, PIECE_BYTES); index >= 0; index--) {
            int piece = pieces.allocate(WORDS);
            pieces.set(piece, NEXT, first);
            padded.position(index * PIECE_BYTES);
            for (int word = 1; word < WORDS; word++) {
                pieces.set(piece, word, padded.getLong());
            }
            first = piece;
        }
        rows.set(session, Column.BYTES, (long) bytes.length << Integer.SIZE | first);
        Reference.reachabilityFence(this);
    }

    private int firstOf(int session) {
        return (int) rows.get(session, Column.BYTES);
    }
}
