package halyard.gateway.trades;

import halyard.gateway.reports.Cursor;
import halyard.orders.CallKind;
import halyard.orders.Side;
import halyard.orders.TradeId;
import halyard.runtime.TrickledOutput;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/** A feed node's candles and last trades, with their cursors. It only spares reading the history again, so it may be lost. */
public record TradeFile(Path path, long venueId) {
    private static final long FORMAT = 0x48_41_4C_59_54_52_44_02L;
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
            return shards;
        }
    }

    /** Replaces the file in one step. Returns its length. */
    public long write(List<ShardTrades.Saved> shards) throws IOException {
        Path draft = path.resolveSibling(path.getFileName() + ".new");
        Files.createDirectories(path.toAbsolutePath().getParent());
        var checksum = new CRC32C();
        try (var file = new TrickledOutput(draft);
                var out = new DataOutputStream(new BufferedOutputStream(new CheckedOutputStream(file, checksum)))) {
            writeLongs(out, FORMAT, venueId);
            out.writeInt(shards.size());
            for (ShardTrades.Saved shard : shards) {
                writeShard(out, shard);
            }
            out.flush();
            out.writeLong(checksum.getValue());
            out.flush();
            file.sync();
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

    private static void writeSummary(DataOutputStream out, TradeSummary summary) throws IOException {
        var tape = new ArrayDeque<TapeEntry>();
        int netTrades = 0;
        for (TapeEntry entry = summary.newest();
                entry != null && netTrades < TradeSummary.TRADES_KEPT;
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
        writeCandles(out, summary.candles());
        out.writeLong(summary.correctedPrice());
        out.writeInt(summary.officialPrices().size());
        for (var official : summary.officialPrices().entrySet()) {
            writeLongs(
                    out,
                    official.getKey().ordinal(),
                    official.getValue().price(),
                    official.getValue().timeMicros());
        }
    }

    private static void writeCandles(DataOutputStream out, Candles candles) throws IOException {
        List<TradeId> busted = candles.busted().stream().toList();
        out.writeInt(busted.size());
        for (TradeId trade : busted) {
            writeLongs(out, trade.sequence(), trade.fillIndex());
        }
        List<Candle> parts = candles.parts();
        out.writeInt(parts.size());
        for (Candle each : parts) {
            writeLongs(out, each.startMicros(), each.firstSequence(), each.lastSequence());
            writeLongs(out, each.firstPosition(), each.lastPosition(), each.unpricedThrough());
            Prices prices = each.prices();
            writeLongs(out, prices.open(), prices.high(), prices.low(), prices.close(), each.volume(), each.trades());
        }
        out.writeBoolean(candles.retired() != null);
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
        Candles candles = readCandles(in, instrument);
        long correctedPrice = in.readLong();
        var officialPrices = new EnumMap<CallKind, TradeSummary.Official>(CallKind.class);
        for (int left = in.readInt(); left > 0; left--) {
            officialPrices.put(
                    CallKind.values()[(int) in.readLong()], new TradeSummary.Official(in.readLong(), in.readLong()));
        }
        return new TradeSummary(0, newest, candles, correctedPrice, officialPrices, new Renderings());
    }

    private static Candles readCandles(DataInputStream in, int instrument) throws IOException {
        BustedTrades busted = BustedTrades.NONE;
        for (int left = in.readInt(); left > 0; left--) {
            busted = busted.and(new TradeId(instrument, in.readLong(), (int) in.readLong()));
        }
        var parts = new ArrayList<Candle>();
        for (int left = in.readInt(); left > 0; left--) {
            parts.add(new Candle(
                    in.readLong(),
                    in.readLong(),
                    in.readLong(),
                    in.readLong(),
                    in.readLong(),
                    in.readLong(),
                    new Prices(in.readLong(), in.readLong(), in.readLong(), in.readLong()),
                    in.readLong(),
                    in.readLong()));
        }
        return Candles.of(parts, in.readBoolean(), busted);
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
