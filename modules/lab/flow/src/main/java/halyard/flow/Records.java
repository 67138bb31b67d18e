package halyard.flow;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** The CSV records of a stream that may be gzipped. A record with broken quotes costs only its own line. */
final class Records implements Closeable {
    private static final int BUFFER_LENGTH = 1 << 16;
    private static final int UTF_16_LITTLE_ENDIAN = 0xFEFF;
    private static final int UTF_16_BIG_ENDIAN = 0xFFFE;
    /** For Excel, above the header, which shows the separator anyway. */
    private static final Pattern SEPARATOR_HINT = Pattern.compile("(?i)\"?sep=.\"?[,;\\s]*");

    private final LineFeed lines;
    private final Dialect dialect;
    private Iterator<Fields> parser;

    Records(InputStream stream) throws IOException {
        InputStream bytes = buffered(stream);
        if (peekTwoBytes(bytes) == GZIPInputStream.GZIP_MAGIC) {
            bytes = buffered(new GZIPInputStream(bytes, BUFFER_LENGTH));
        }
        int mark = peekTwoBytes(bytes);
        boolean wide = mark == UTF_16_LITTLE_ENDIAN || mark == UTF_16_BIG_ENDIAN;
        lines = new LineFeed(new InputStreamReader(bytes, wide ? StandardCharsets.UTF_16 : StandardCharsets.UTF_8));
        if (SEPARATOR_HINT.matcher(lines.peekFirstWords()).matches()) {
            lines.skipFirstWords();
        }
        dialect = Dialect.of(lines.peekFirstWords());
        parser = parse();
    }

    /** The next record that isn't blank, or null at the end. */
    @Nullable
    Fields next() throws IOException, Malformed {
        try {
            for (lines.beginRecord(); parser.hasNext(); lines.beginRecord()) {
                Fields record = parser.next();
                if (!record.areBlankFrom(0)) {
                    return record;
                }
            }
            return null;
        } catch (UncheckedIOException e) {
            throw new IOException(Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
        } catch (CsvParseException | LineFeed.RecordTooLong e) {
            boolean tooLong = lines.lastLineRead() < line() && isTooLong(e);
            lines.skipFirstLineOfRecord();
            parser = parse();
            throw new Malformed(
                    tooLong
                            ? "the line is over a million characters long"
                            : "a quote is not closed where its field ends");
        }
    }

    /** Where the last record began. */
    long line() {
        return lines.recordLine();
    }

    long lastLine() {
        return lines.lastLineRead();
    }

    @Override
    public void close() throws IOException {
        lines.close();
    }

    private static boolean isTooLong(RuntimeException failure) {
        return failure instanceof LineFeed.RecordTooLong || failure.getCause() instanceof LineFeed.RecordTooLong;
    }

    private Iterator<Fields> parse() {
        return CsvReader.builder()
                .fieldSeparator(dialect.separator())
                .skipEmptyLines(false)
                .allowUnclosedQuote(false)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .build(new Fields(dialect.spaced()), lines)
                .iterator();
    }

    private static InputStream buffered(InputStream stream) {
        return new BufferedInputStream(stream, BUFFER_LENGTH) {
            /** GZIPInputStream takes 0 for the end, and would silently drop the later parts of a piped file. */
            @Override
            public synchronized int available() {
                return 1;
            }

            /** The inherited method asks a pipe what is available, which a named pipe's channel refuses. */
            @Override
            public synchronized int read(byte[] into, int offset, int length) throws IOException {
                return pos < count
                        ? super.read(into, offset, Math.min(length, count - pos))
                        : in.read(into, offset, length);
            }
        };
    }

    private static int peekTwoBytes(InputStream bytes) throws IOException {
        bytes.mark(2);
        int both = bytes.read() | bytes.read() << 8;
        bytes.reset();
        return both;
    }
}
