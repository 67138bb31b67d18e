package halyard.client;

import halyard.clientprotocol.sbe.FeedNoticeDecoder;
import halyard.clientprotocol.sbe.NoticeCode;
import halyard.orders.CallKind;
import halyard.orders.FeedNotice;
import halyard.orders.MalformedDataException;
import halyard.orders.TradeId;

/** Decodes the feed's notices. */
final class FeedNotices {
    private FeedNotices() {}

    /** Throws {@link MalformedDataException} for a kind that it doesn't know. */
    static FeedNotice read(FeedNoticeDecoder in) {
        return new FeedNotice(
                Wire.positive(in.position()), in.epoch(), in.timeMicros(), in.instrument(), in.sequence(), newsOf(in));
    }

    private static FeedNotice.News newsOf(FeedNoticeDecoder in) {
        return switch (in.kindRaw() > NoticeCode.DELISTED.value() ? NoticeCode.NULL_VAL : in.kind()) {
            case INDICATIVE -> new FeedNotice.Indicative(in.price(), in.demand(), in.supply(), in.bid(), in.offer());
            case OPENING_PRICE -> new FeedNotice.OfficialPrice(CallKind.OPENING, in.price(), in.quantity());
            case REOPENING_PRICE -> new FeedNotice.OfficialPrice(CallKind.REOPENING, in.price(), in.quantity());
            case CLOSING_PRICE -> new FeedNotice.OfficialPrice(CallKind.CLOSING, in.price(), in.quantity());
            case BUST ->
                new FeedNotice.Bust(
                        new TradeId(in.instrument(), in.tradeSequence(), in.fillIndex()), in.price(), in.quantity());
            case DELISTED -> new FeedNotice.Delisting();
            case NULL_VAL -> throw new MalformedDataException("a notice is of an unknown kind");
        };
    }
}
