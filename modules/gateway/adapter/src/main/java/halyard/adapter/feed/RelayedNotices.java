package halyard.adapter.feed;

import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.CallKind;
import halyard.orders.FeedNotice;
import halyard.orders.MalformedDataException;
import halyard.orders.TradeId;
import java.util.stream.LongStream;

/** A notice, as it goes from one feed node to another. */
final class RelayedNotices {
    private static final int INDICATIVE = 0;
    private static final int OFFICIAL_PRICE = 1;
    private static final int BUST = 2;
    private static final int DELISTING = 3;
    private static final int CORRECTED_LAST_PRICE = 4;

    private RelayedNotices() {}

    static void write(FeedNotice notice, ByteWriter out) {
        LongStream.concat(
                        LongStream.of(
                                notice.instrument(),
                                notice.position(),
                                notice.epoch(),
                                notice.timeMicros(),
                                notice.sequence()),
                        fieldsOf(notice.news()))
                .forEach(out::writeVarLong);
    }

    static FeedNotice read(ByteReader in) {
        int instrument = in.readVarInt();
        return new FeedNotice(
                in.readVarLong(),
                in.readVarInt(),
                in.readVarLong(),
                instrument,
                in.readVarLong(),
                switch (in.readVarInt()) {
                    case INDICATIVE ->
                        new FeedNotice.Indicative(
                                in.readVarLong(),
                                in.readVarLong(),
                                in.readVarLong(),
                                in.readVarLong(),
                                in.readVarLong());
                    case OFFICIAL_PRICE ->
                        new FeedNotice.OfficialPrice(
                                ByteReader.constant(CallKind.values(), in.readVarInt()),
                                in.readVarLong(),
                                in.readVarLong());
                    case BUST ->
                        new FeedNotice.Bust(
                                new TradeId(instrument, in.readVarLong(), in.readVarInt()),
                                in.readVarLong(),
                                in.readVarLong());
                    case CORRECTED_LAST_PRICE -> new FeedNotice.CorrectedLastPrice(in.readVarLong());
                    case DELISTING -> new FeedNotice.Delisting();
                    default -> throw new MalformedDataException("a notice is of an unknown kind");
                });
    }

    private static LongStream fieldsOf(FeedNotice.News news) {
        if (news instanceof FeedNotice.Indicative now) {
            return LongStream.of(INDICATIVE, now.price(), now.demand(), now.supply(), now.bid(), now.offer());
        }
        if (news instanceof FeedNotice.OfficialPrice official) {
            return LongStream.of(OFFICIAL_PRICE, official.kind().ordinal(), official.price(), official.volume());
        }
        if (news instanceof FeedNotice.CorrectedLastPrice last) {
            return LongStream.of(CORRECTED_LAST_PRICE, last.price());
        }
        return news instanceof FeedNotice.Bust bust
                ? LongStream.of(BUST, bust.trade().sequence(), bust.trade().fillIndex(), bust.price(), bust.quantity())
                : LongStream.of(DELISTING);
    }
}
