package halyard.engine.checkpoint;

import halyard.book.BooksLoader;
import halyard.book.memory.BookMemory;
import halyard.book.risk.AccountPosition;
import halyard.engine.matcher.MatchedState;
import halyard.engine.matcher.SessionRecords;
import halyard.engine.matcher.Spared;
import halyard.engine.matcher.Sweep;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.FeatureLevel;
import halyard.orders.MalformedDataException;
import halyard.orders.OpenOrder;
import halyard.orders.Rules;
import halyard.orders.SessionRecord;
import halyard.orders.Setting;
import halyard.runtime.Disk;
import halyard.runtime.DiskFile;
import halyard.runtime.Loop;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The format of a checkpoint: chunks, each with a length and a checksum, that hold whole records. The first record is
 * the header and the last gives the hash of the books, their rules and the sweeps.
 */
public final class CheckpointFile {
    public static final String NAME = "checkpoint";
    public static final int CHUNK_HEADER_LENGTH = 8;

    private static final int HEADER = 1;
    private static final int SEQUENCE = 2;
    /** Before format 6. */
    private static final int REPORTS = 3;

    private static final int ORDER = 4;
    private static final int END = 5;
    private static final int SETTING = 6;
    private static final int SWEEP = 7;
    private static final int OWNER = 20;
    private static final int KEEPS_TRAILS = 21;
    private static final int SESSION = 24;
    private static final int FEATURE_LEVEL = 22;
    private static final int HAS_ALL_TRAILS = 29;
    private static final int TRAILS_WHOLE_FROM = 30;
    private static final int TIME = 40;
    private static final int CLOCK_GAIN = 41;
    private static final int MARKETS = 44;
    private static final int POSITION = 45;
    private static final int SPARING_SWEEP = 46;

    private final BooksLoader books;
    private final Long2LongHashMap reportNumbers = new Long2LongHashMap(0);
    private final SessionRecords sessions;
    private final List<Setting> settings = new ArrayList<>();
    private final List<Sweep> sweeps = new ArrayList<>();
    private final OpenOrder order = new OpenOrder();
    private final long[] header = new long[6];
    private long shardMark;
    private long journalMicros;
    private boolean hasAllTrails;
    private long trailsWholeFrom = Long.MAX_VALUE;
    private int featureLevel = FeatureLevel.FIRST;

    /** Whether it forgets each order and position once that is loaded, all but for its part of the hash. */
    private boolean isTrial;

    private long forgottenHash;

    private CheckpointFile(long hashSeed, BookMemory memory) {
        books = new BooksLoader(hashSeed, memory);
        sessions = new SessionRecords(books.sessionRows());
    }

    /** Writes all but the sessions, the orders, the positions and the end. */
    public static void writeStart(MatchedState state, ByteWriter out) {
        out.writeByte(HEADER);
        for (long field : new long[] {
            state.journalOffset,
            state.journalChecksum,
            state.journalEpoch,
            state.position,
            state.historyOffset,
            state.eventDigest
        }) {
            out.writeWord(field, Long.BYTES);
        }
        out.writeByte(OWNER);
        out.writeWord(state.shardMark, Long.BYTES);
        out.writeByte(FEATURE_LEVEL);
        out.writeVarLong(state.featureLevel());
        out.writeByte(TIME);
        out.writeWord(state.journalMicros, Long.BYTES);
        if (state.hasAllTrails()) {
            out.writeByte(TRAILS_WHOLE_FROM);
            out.writeVarLong(state.trailsWholeFrom);
        }
        state.books.forEachSequence((instrument, sequence) -> writePair(out, SEQUENCE, instrument, sequence));
        if (state.featureLevel() >= FeatureLevel.MARKETS) {
            out.writeByte(MARKETS);
            state.books.writeMarkets(out);
        }
        if (state.books.clockGainMicros() != 0) {
            out.writeByte(CLOCK_GAIN);
            out.writeVarLong(state.books.clockGainMicros());
        }
        Rules rules = state.books.rules();
        Stream.concat(rules.forOperators().stream(), rules.guards().stream()).forEach(setting -> {
            out.writeByte(SETTING);
            setting.write(out);
        });
        for (Sweep sweep : state.sweeps.all()) {
            boolean spares = !sweep.spared().equals(Spared.NONE);
            out.writeByte(spares ? SPARING_SWEEP : SWEEP);
            sweep.write(out);
            if (spares) {
                sweep.spared().write(out);
            }
        }
    }

    public static void writeSession(int session, SessionRecord record, ByteWriter out) {
        out.writeByte(SESSION);
        out.writeVarLong(session);
        record.write(out);
    }

    public static void writeOrder(OpenOrder order, ByteWriter out) {
        out.writeByte(ORDER);
        order.write(out);
    }

    static void writePosition(AccountPosition position, ByteWriter out) {
        out.writeByte(POSITION);
        position.write(out);
    }

    public static void writeEnd(long booksHash, ByteWriter out) {
        out.writeByte(END);
        out.writeWord(booksHash, Long.BYTES);
    }

    /** Fills in the header of a chunk that goes at a place in the file. */
    public static ByteBuffer sealChunk(byte[] chunk, int length, long filePosition) {
        return ByteBuffer.wrap(chunk, 0, length)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(0, length)
                .putInt(Integer.BYTES, checksum(chunk, length, filePosition));
    }

    /** The state in a folder's checkpoint, or the empty state if there is none that can be read. Blocks. */
    public static MatchedState readLatest(Disk disk, long hashSeed, BookMemory memory, Loop loop) {
        if (disk.list().contains(NAME)) {
            try (DiskFile file = disk.open(NAME)) {
                return read(file, hashSeed, memory);
            } catch (MalformedDataException e) {
                loop.log("ignores its checkpoint: " + e.getMessage());
            }
        }
        return MatchedState.empty(hashSeed, memory);
    }

    /** Blocks. Throws {@link MalformedDataException} if the file is damaged. */
    public static MatchedState read(DiskFile file, long hashSeed, BookMemory memory) {
        return read(file, new CheckpointFile(hashSeed, memory));
    }

    /** Blocks. Throws whatever {@link #read} would, without the memory for a second set of books. */
    public static void tryToLoad(DiskFile file) {
        var reading = new CheckpointFile(0, BookMemory.UNBOUNDED);
        reading.isTrial = true;
        read(file, reading);
    }

    private static MatchedState read(DiskFile file, CheckpointFile reading) {
        var lengthField = ByteBuffer.allocate(Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        var in = new ByteReader();
        byte[] chunk = new byte[0];
        long size = file.size();
        for (long position = 0; file.read(position, lengthField.clear()) == Integer.BYTES; ) {
            int length = lengthField.getInt(0);
            if (length <= CHUNK_HEADER_LENGTH || length > size - position) {
                break;
            }
            chunk = chunk.length < length ? new byte[length] : chunk;
            file.read(position, ByteBuffer.wrap(chunk, 0, length));
            var bytes = new UnsafeBuffer(chunk);
            if (bytes.getInt(Integer.BYTES) != checksum(chunk, length, position)) {
                break;
            }
            MatchedState state = reading.readRecords(in.wrap(bytes, CHUNK_HEADER_LENGTH, length - CHUNK_HEADER_LENGTH));
            if (state != null) {
                return state;
            }
            position += length;
        }
        throw new MalformedDataException("the checkpoint is damaged or cut short");
    }

    private @Nullable MatchedState readRecords(ByteReader in) {
        while (in.hasMore()) {
            switch (in.readByte()) {
                case HEADER -> Arrays.setAll(header, field -> in.readWord(Long.BYTES));
                case OWNER -> shardMark = in.readWord(Long.BYTES);
                case TIME -> journalMicros = in.readWord(Long.BYTES);
                case KEEPS_TRAILS -> featureLevel = FeatureLevel.TRAILS;
                case HAS_ALL_TRAILS -> hasAllTrails = true;
                case TRAILS_WHOLE_FROM -> trailsWholeFrom = in.readVarLong();
                case FEATURE_LEVEL -> featureLevel = in.readVarInt();
                case SEQUENCE -> books.sequence(in.readVarInt(), in.readVarLong());
                case REPORTS -> setReportNumber(in.readVarInt(), in.readVarLong());
                case SESSION -> sessions.restore(in.readVarInt(), SessionRecord.read(in));
                case ORDER -> {
                    order.read(in);
                    load(order);
                }
                case MARKETS -> books.markets(in);
                case CLOCK_GAIN -> books.clockGain(in.readVarLong());
                case POSITION -> load(AccountPosition.read(in));
                case SETTING -> settings.add(Setting.read(in));
                case SWEEP -> sweeps.add(Sweep.read(in));
                case SPARING_SWEEP -> sweeps.add(Sweep.read(in).sparing(Spared.read(in)));
                case END -> {
                    return finish(in.readWord(Long.BYTES));
                }
                default -> throw new MalformedDataException("the checkpoint has an unknown record");
            }
        }
        return null;
    }

    private void load(OpenOrder read) {
        if (isTrial) {
            forgottenHash += books.tryOrder(read);
        } else {
            books.order(read);
        }
    }

    private void load(AccountPosition position) {
        if (isTrial) {
            forgottenHash += books.tryPosition(position);
        } else {
            books.position(position);
        }
    }

    private void setReportNumber(int session, long number) {
        if (number == 0) {
            throw new MalformedDataException("the checkpoint has a report number of 0");
        }
        reportNumbers.put(session, number);
    }

    private MatchedState finish(long booksHash) {
        long position = header[3];
        reportNumbers.forEachLong((session, number) ->
                sessions.restore((int) session, new SessionRecord(position, number, position, false, List.of())));
        var state = new MatchedState(books.finish(), sessions);
        settings.forEach(state.books.rules()::apply);
        sweeps.forEach(state.sweeps::add);
        state.raiseFeatureLevel(featureLevel);
        // An earlier format doesn't say since when.
        state.trailsWholeFrom =
                Math.min(trailsWholeFrom, hasAllTrails || state.hasAllTrails() ? position + 1 : Long.MAX_VALUE);
        if (state.books.stateHash() + state.controlsHash() + forgottenHash != booksHash) {
            throw new MalformedDataException("the checkpoint's books are not the ones that it was made from");
        }
        state.shardMark = shardMark;
        state.journalMicros = journalMicros;
        state.journalOffset = header[0];
        state.journalChecksum = (int) header[1];
        state.journalEpoch = (int) header[2];
        state.position = position;
        state.historyOffset = header[4];
        state.eventDigest = header[5];
        return state;
    }

    private static void writePair(ByteWriter out, int tag, long key, long value) {
        out.writeByte(tag);
        out.writeVarLong(key);
        out.writeVarLong(value);
    }

    private static int checksum(byte[] chunk, int length, long filePosition) {
        var crc = new CRC32C();
        crc.update(chunk, CHUNK_HEADER_LENGTH, length - CHUNK_HEADER_LENGTH);
        return (int) crc.getValue() ^ Long.hashCode(filePosition);
    }
}
