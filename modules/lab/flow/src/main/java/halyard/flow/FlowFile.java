package halyard.flow;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Streams the rows of an order-flow file, gzipped or not. Malformed rows go to a listener and are skipped. A bad header
 * or a broken stream throws {@link FlowFileException}. So does an operator's row, since the
 * rows after a skipped call would trade otherwise than the file means.
 */
public final class FlowFile implements FlowSource {
    private final String name;
    private final Records records;
    private final Header header;
    private final RowParser parser;
    private final MalformedRowListener listener;
    private long malformedRows;
    private boolean takesOperatorsRows;

    /** Hears of each row that is skipped. */
    public interface MalformedRowListener {
        void onMalformedRow(long line, String cause);
    }

    /** Takes over the stream and reads its header. The name is for messages. */
    public FlowFile(String name, InputStream stream, FlowScope scope, MalformedRowListener listener) {
        this.name = name;
        this.listener = listener;
        Records opened = null;
        try {
            opened = new Records(stream);
            Fields names = opened.next();
            if (names == null) {
                throw new FlowFileException(name + " is empty; a flow file starts with a header", null);
            }
            header = new Header(names.asList());
            parser = new RowParser(header, scope);
            records = opened;
        } catch (Malformed e) {
            throw new FlowFileException(
                    name + ", line " + Objects.requireNonNull(opened).line() + ": " + e.reason(), null);
        } catch (IOException e) {
            throw new FlowFileException("can't read " + name + ": " + e.getMessage(), e);
        }
    }

    /** Opens a file, or standard input for the path {@code -}. */
    public static FlowFile open(Path path, FlowScope scope, MalformedRowListener listener) {
        if (path.toString().equals("-")) {
            return new FlowFile("standard input", System.in, scope, listener);
        }
        try {
            InputStream stream = Files.newInputStream(path);
            try {
                return new FlowFile(path.toString(), stream, scope, listener);
            } catch (FlowFileException e) {
                stream.close();
                throw e;
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Gives {@code remarks} a sentence for each column that is not read. */
    public FlowFile remarkingTo(Consumer<String> remarks) {
        header.ignored.forEach(
                column -> remarks.accept(name + ": the column " + Malformed.quote(column) + " is ignored"));
        return this;
    }

    /** For a caller that obeys operators' rows. */
    public FlowFile withAllRules() {
        takesOperatorsRows = true;
        return this;
    }

    @Override
    public boolean next(FlowRow row) {
        while (true) {
            try {
                Fields record = records.next();
                if (record == null) {
                    return false;
                }
                row.line = records.line();
                parser.parse(record, row);
                if (row.operatorAction != null && !takesOperatorsRows) {
                    throw new FlowFileException(
                            name + ", line " + row.line
                                    + ": stopped, because a running venue takes no operator's row from a client"
                                    + "; only `halyard match` can run this file",
                            null);
                }
                return true;
            } catch (Malformed e) {
                malformedRows++;
                boolean spansLines = records.lastLine() > records.line();
                String span = spansLines ? " (a quoted field runs on to line " + records.lastLine() + ")" : "";
                listener.onMalformedRow(records.line(), e.reason() + span);
            } catch (IOException e) {
                throw new FlowFileException(
                        "can't read " + name + " from line " + records.line() + " on: " + e.getMessage(), e);
            }
        }
    }

    /** How many rows have been skipped so far. */
    public long malformedRows() {
        return malformedRows;
    }

    @Override
    public void close() {
        try {
            records.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
