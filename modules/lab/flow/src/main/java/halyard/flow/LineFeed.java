package halyard.flow;

import java.io.IOException;
import java.io.Reader;

/**
 * Hands text to the CSV parser a line at a time, with every kind of line end as {@code \n}. It keeps the current
 * record, so that parsing can start again on the line after a broken quote.
 */
final class LineFeed extends Reader {
    static final int MAX_RECORD_LENGTH = 1 << 20;

    private static final int READ_LENGTH = 1 << 15;
    private static final char BYTE_ORDER_MARK = '\uFEFF';

    private final Reader text;
    private final char[] chars = new char[MAX_RECORD_LENGTH + READ_LENGTH];
    private int recordStart;
    private int position;
    private int limit;
    private long recordLine = 1;
    private long line = 1;
    private char previous = '\n';

    /** Thrown through the parser. */
    static final class RecordTooLong extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    LineFeed(Reader text) {
        this.text = text;
    }

    void beginRecord() {
        recordStart = position;
        recordLine = line;
    }

    long recordLine() {
        return recordLine;
    }

    long lastLineRead() {
        return line - 1;
    }

    /** The first line that has a letter, which is still to be read afterwards. Call it before any read. */
    String peekFirstWords() throws IOException {
        var words = new StringBuilder();
        boolean hasLetter = false;
        while (position - recordStart < MAX_RECORD_LENGTH && hasMore() && !(hasLetter && chars[position] == '\n')) {
            char next = chars[position++];
            hasLetter |= Character.isLetter(next);
            words.append(next);
        }
        position = recordStart;
        return words.substring(words.lastIndexOf("\n") + 1);
    }

    /** Goes on from the line after that of {@link #peekFirstWords}. */
    void skipFirstWords() throws IOException {
        for (boolean hasLetter = false; hasMore(); ) {
            char next = chars[position++];
            hasLetter |= Character.isLetter(next);
            line += next == '\n' ? 1 : 0;
            if (hasLetter && next == '\n') {
                break;
            }
        }
        beginRecord();
    }

    /** Goes on from the line after the current record's first. */
    void skipFirstLineOfRecord() throws IOException {
        position = recordStart;
        line = recordLine + 1;
        do {
            recordStart = position;
        } while (hasMore() && chars[position++] != '\n');
    }

    @Override
    public int read(char[] into, int offset, int length) throws IOException {
        if (position - recordStart > MAX_RECORD_LENGTH) {
            throw new RecordTooLong();
        }
        if (!hasMore()) {
            return -1;
        }
        int start = position;
        int end = Math.min(limit, start + length);
        int at = start;
        while (at < end - 1 && chars[at] != '\n') {
            at++;
        }
        line += chars[at] == '\n' ? 1 : 0;
        position = at + 1;
        System.arraycopy(chars, start, into, offset, position - start);
        return position - start;
    }

    @Override
    public void close() throws IOException {
        text.close();
    }

    private boolean hasMore() throws IOException {
        while (position == limit) {
            System.arraycopy(chars, recordStart, chars, 0, limit - recordStart);
            limit -= recordStart;
            position = limit;
            recordStart = 0;
            int count = text.read(chars, limit, READ_LENGTH);
            if (count < 0) {
                return false;
            }
            for (int i = position; i < position + count; i++) {
                char next = chars[i];
                if (next == '\n' ? previous != '\r' : next != BYTE_ORDER_MARK || previous != '\n') {
                    chars[limit++] = next == '\r' ? '\n' : next;
                }
                previous = next;
            }
        }
        return true;
    }
}
