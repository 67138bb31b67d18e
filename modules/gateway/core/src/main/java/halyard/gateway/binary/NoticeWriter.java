package halyard.gateway.binary;

import halyard.clientprotocol.sbe.FeedNoticeEncoder;
import halyard.clientprotocol.sbe.MessageHeaderEncoder;
import halyard.clientprotocol.sbe.NoticeCode;
import halyard.orders.CallKind;
import halyard.orders.FeedNotice;
import org.agrona.MutableDirectBuffer;

/** Encodes the feed's notices. */
final class NoticeWriter {
    private NoticeWriter() {}

    /** Returns the frame's length. */
    static int encode(MutableDirectBuffer frame, FeedNotice notice, int shard) {
        frame.setMemory(MessageHeaderEncoder.ENCODED_LENGTH, FeedNoticeEncoder.BLOCK_LENGTH, (byte) 0);
        var out = new FeedNoticeEncoder()
                .wrapAndApplyHeader(frame, 0, new MessageHeaderEncoder())
                .position(notice.position())
                .sequence(notice.sequence())
                .timeMicros(notice.timeMicros())
                .epoch(notice.epoch())
                .instrument(notice.instrument())
                .shard(shard);
        if (notice.news() instanceof FeedNotice.Indicative now) {
            out.kind(NoticeCode.INDICATIVE)
                    .price(now.price())
                    .demand(now.demand())
                    .supply(now.supply())
                    .bid(now.bid())
                    .offer(now.offer());
        } else if (notice.news() instanceof FeedNotice.OfficialPrice official) {
            out.kind(codeOf(official.kind())).price(official.price()).quantity(official.volume());
        } else if (notice.news() instanceof FeedNotice.Bust bust) {
            out.kind(NoticeCode.BUST)
                    .price(bust.price())
                    .quantity(bust.quantity())
                    .tradeSequence(bust.trade().sequence())
                    .fillIndex(bust.trade().fillIndex());
        } else {
            out.kind(NoticeCode.DELISTED);
        }
        return out.limit();
    }

    private static NoticeCode codeOf(CallKind kind) {
        return switch (kind) {
            case OPENING -> NoticeCode.OPENING_PRICE;
            case REOPENING -> NoticeCode.REOPENING_PRICE;
            case CLOSING -> NoticeCode.CLOSING_PRICE;
        };
    }
}
