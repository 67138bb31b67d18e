package halyard.gateway.core.trades;

import halyard.gateway.core.feed.Renderings;
import halyard.gateway.core.streams.Cursor;
import halyard.orders.CallKind;
import halyard.orders.Side;
import halyard.orders.TradeId;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/** A feed node's candles and last trades, with their cursors. It only spares reading the history again, so it may be lost. */
public record TradeFile(Path path, long venueId) {
    private static final long FORMAT = 0x48_41_4C_59_54_52_44_01L;
    private static final int NO_SIDE = 2;

    /** Empty if there is no file. Throws if it is damaged, or another venue's. */
    public List<ShardTrades.Saved> read() throws IOException {
        if (!Files.exists(path)) {
            return List.of();
        }
        requireIntact();
        try (var in = new DataInputStream(new BufferedInputStream(Files.newInputStream(path)))) {
            if (in.readLong() != FORMAT || in.readLong() != venueId) {
                throw new IOException("it is of another venue or release");
            }
            var shards = new ArrayList<ShardTrades.Saved>();
            for (int left = in.readInt(); left > 0; left--) {
                var cursor = new Cursor(in.readInt(), in.readLong(), 0, in.readInt(), in.readLong());
                var origin = new TradeBoard.Origin(in.readLong(), in.readLong());
                var summaries = new HashMap<Integer, TradeSummary>();
                for (int instruments = in.readInt(); instruments > 0; instruments--) {
                    int instrument = in.readInt();
                    summaries.put(instrument, readSummary(in, instrument, Math.max(cursor.position(), cursor.seen())));
                }
                shards.add(new ShardTrades.Saved(cursor, origin, summaries));
            }
            if (in.available() > Long.BYTES) {
                readBookPrices(in, shards);
            }
            return shards;
        }
    }

    /** Replaces the file in one step. Returns its length. */
    public long write(List<ShardTrades.Saved> shards) throws IOException {
        Path draft = path.resolveSibling(path.getFileName() + ".new");
        Files.createDirectories(path.toAbsolutePath().getParent());
        var checksum = new CRC32C();
        try (var file = new FileOutputStream(draft.toFile());
                var out = new DataOutputStream(new BufferedOutputStream(new CheckedOutputStream(file, checksum)))) {
            writeLongs(out, FORMAT, venueId);
            out.writeInt(shards.size());
            for (ShardTrades.Saved shard : shards) {
                writeShard(out, shard);
            }
            writeBookPrices(out, shards);
            out.flush();
            out.writeLong(checksum.getValue());
            out.flush();
            file.getFD().sync();
        }
        return Files.size(Files.move(draft, path, StandardCopyOption.ATOMIC_MOVE));
    }

    private void requireIntact() throws IOException {
        var checksum = new CRC32C();
        try (var in = new DataInputStream(
                new CheckedInputStream(new BufferedInputStream(Files.newInputStream(path)), checksum))) {
            in.skipNBytes(Files.size(path) - Long.BYTES);
            if (Files.size(path) <= Long.BYTES || checksum.getValue() != in.readLong()) {
                throw new IOException("it is damaged");
            }
        }
    }

    private static void writeShard(DataOutputStream out, ShardTrades.Saved shard) throws IOException {
        out.writeInt(shard.cursor().shard());
        out.writeLong(shard.cursor().position());
        out.writeInt(shard.cursor().era());
        writeLongs(
                out,
                shard.cursor().seen(),
                shard.origin().position(),
                shard.origin().timeMicros());
        out.writeInt(shard.summaries().size());
        for (var entry : shard.summaries().entrySet()) {
            out.writeInt(entry.getKey());
            writeSummary(out, entry.getValue());
        }
    }

    /** They come last, where release 0.3.0 has only the checksum and reads no further. */
    private static void writeBookPrices(DataOutputStream out, List<ShardTrades.Saved> shards) throws IOException {
        for (ShardTrades.Saved shard : shards) {
            for (var entry : shard.summaries().entrySet()) {
                writeLongs(out, entry.getKey(), entry.getValue().bookPrice());
            }
        }
    }

    private static void readBookPrices(DataInputStream in, List<ShardTrades.Saved> shards) throws IOException {
        for (ShardTrades.Saved shard : shards) {
            for (int left = shard.summaries().size(); left > 0; left--) {
                int instrument = (int) in.readLong();
                long price = in.readLong();
                shard.summaries().computeIfPresent(instrument, (id, summary) -> summary.withBookPrice(price));
            }
        }
    }

    private static void writeSummary(DataOutputStream out, TradeSummary summary) throws IOException {
        var tape = new ArrayDeque<TapeEntry>();
        int netTrades = 0;
        for (TapeEntry entry = summary.newest();
                entry != null && netTrades < InstrumentTrades.TRADES_KEPT;
                entry = entry.older) {
            tape.addFirst(entry);
            netTrades += entry.netTrades();
        }
        out.writeInt(tape.size());
        for (TapeEntry entry : tape) {
            writeLongs(
                    out,
                    entry.sequence,
                    entry.trade.sequence(),
                    entry.trade.fillIndex(),
                    entry.timeMicros,
                    entry.price,
                    entry.quantity,
                    entry.takerSide == null ? NO_SIDE : entry.takerSide.ordinal(),
                    entry.olderSequence);
        }
        List<Candle> candles = Stream.concat(summary.minutes().stream(), Stream.ofNullable(summary.day()))
                .toList();
        out.writeInt(candles.size());
        for (Candle each : candles) {
            writeLongs(
                    out,
                    each.startMicros(),
                    each.firstSequence(),
                    each.lastSequence(),
                    each.open(),
                    each.high(),
                    each.low(),
                    each.close(),
                    each.volume(),
                    each.trades());
        }
        for (CallKind kind : CallKind.values()) {
            out.writeLong(summary.officialPrices().getOrDefault(kind, 0L));
        }
    }

    private static TradeSummary readSummary(DataInputStream in, int instrument, long position) throws IOException {
        TapeEntry newest = null;
        for (int left = in.readInt(); left > 0; left--) {
            var entry = new TapeEntry(
                    position,
                    in.readLong(),
                    new TradeId(instrument, in.readLong(), (int) in.readLong()),
                    in.readLong(),
                    in.readLong(),
                    in.readLong(),
                    sideOf(in.readLong()),
                    in.readLong());
            entry.older = newest;
            newest = entry;
        }
        var candles = new ArrayDeque<Candle>();
        for (int left = in.readInt(); left > 0; left--) {
            candles.add(new Candle(
                    in.readLong(),
                    in.readLong(),
                    in.readLong(),
                    in.readLong(),
                    in.readLong(),
                    in.readLong(),
                    in.readLong(),
                    in.readLong(),
                    in.readLong()));
        }
        Candle day = candles.pollLast();
        Candle minute = candles.pollLast();
        var officialPrices = new EnumMap<CallKind, Long>(CallKind.class);
        for (CallKind kind : CallKind.values()) {
            officialPrices.put(kind, in.readLong());
        }
        officialPrices.values().removeIf(price -> price == 0);
        return new TradeSummary(0, newest, List.copyOf(candles), minute, day, 0, officialPrices, new Renderings());
    }

    private static @Nullable Side sideOf(long code) {
        return code == NO_SIDE ? null : Side.values()[(int) code];
    }

    private static void writeLongs(DataOutputStream out, long... values) throws IOException {
        for (long value : values) {
            out.writeLong(value);
        }
    }
}
