package halyard.orders;

import java.util.List;
import java.util.stream.Stream;

/**
 * Where an instrument's auctions and corridors stand. A price of 0 is none.
 *
 * @param kind of the call under way
 * @param hasMissedClose the last day ended amid its closing call, and no other has given a price since
 * @param indicative what an uncross would give now
 * @param basisPoints each {@link Corridor}'s width
 * @param officialPrices the latest of each kind
 */
public record MarketStatus(
        int instrument,
        TradingPhase phase,
        CallKind kind,
        boolean isDelisted,
        boolean hasMissedClose,
        long lastPrice,
        long staticReference,
        long interruptionMicros,
        List<Long> basisPoints,
        Notice.Indicative indicative,
        List<Notice.OfficialPrice> officialPrices) {
    public static final int MAX_IN_A_MESSAGE = 256;

    private static final int DELISTED = 1;
    private static final int MISSED_CLOSE = 2;

    public void write(ByteWriter out) {
        ControlCodec.write(
                out,
                (isDelisted ? DELISTED : 0) | (hasMissedClose ? MISSED_CLOSE : 0),
                instrument,
                phase.ordinal(),
                kind.ordinal(),
                lastPrice,
                staticReference,
                interruptionMicros);
        basisPoints.forEach(out::writeVarLong);
        indicative.write(out);
        EncodedLists.writeCounted(officialPrices, Control::write, out);
    }

    public static MarketStatus read(ByteReader in) {
        int flags = in.readByte();
        return new MarketStatus(
                in.readVarInt(),
                ControlCodec.readConstant(TradingPhase.values(), in),
                ControlCodec.readConstant(CallKind.values(), in),
                (flags & DELISTED) != 0,
                (flags & MISSED_CLOSE) != 0,
                in.readVarLong(),
                in.readVarLong(),
                in.readVarLong(),
                Stream.of(Corridor.values()).map(corridor -> in.readVarLong()).toList(),
                Control.read(in, Notice.Indicative.class),
                EncodedLists.readCounted(in, from -> Control.read(from, Notice.OfficialPrice.class)));
    }
}
