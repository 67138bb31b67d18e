package halyard.orders;

import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Where an era took over the history before it. The matcher makes one at each era's start record, so none is journaled.
 *
 * @param previousEra of the last entry that was kept; the eras between the two are lost whole
 * @param keptPosition of that entry
 * @param positionsInDoubt how many of the last that were kept may have held other entries in the history that is lost
 * @param keptMicros that entry's time, or 0 if a release before 0.3.0 wrote it
 * @param keptSequences each instrument's last sequence number then, unless it was 0
 * @param barsOrders the shard takes no new order or replace until a {@link Reopening}
 */
public record HistoryCut(
        int era,
        int previousEra,
        long keptPosition,
        int positionsInDoubt,
        long keptMicros,
        SortedMap<Integer, Long> keptSequences,
        boolean barsOrders)
        implements Setting.Definition {
    /** All that anyone was told up to here stands. */
    public long position() {
        return keptPosition - positionsInDoubt;
    }

    /** Such an era may have voided any earlier report, or have had others at any position. */
    public boolean skipsAnEra() {
        return previousEra + 1 < era;
    }

    @Override
    public int subject() {
        return 0;
    }

    void writeFields(ByteWriter out) {
        LongStream.of(era, previousEra, keptPosition, positionsInDoubt, keptMicros, keptSequences.size())
                .forEach(out::writeVarLong);
        keptSequences.forEach((instrument, sequence) -> {
            out.writeVarLong(instrument);
            out.writeVarLong(sequence);
        });
        out.writeByte(barsOrders ? 1 : 0);
    }

    static HistoryCut readFields(ByteReader in) {
        return new HistoryCut(
                in.readVarInt(),
                in.readVarInt(),
                in.readVarLong(),
                in.readVarInt(),
                in.readVarLong(),
                readSequences(in),
                in.readByte() != 0);
    }

    private static SortedMap<Integer, Long> readSequences(ByteReader in) {
        var sequences = new TreeMap<Integer, Long>();
        for (int left = in.readVarInt(); left > 0; left--) {
            sequences.put(in.readVarInt(), in.readVarLong());
        }
        return sequences;
    }
}
