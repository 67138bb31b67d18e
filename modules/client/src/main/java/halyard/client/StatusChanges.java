package halyard.client;

import halyard.clientprotocol.sbe.FeedLimitsDecoder;
import halyard.clientprotocol.sbe.FeedListedDecoder;
import halyard.clientprotocol.sbe.FeedStateDecoder;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import halyard.orders.MalformedDataException;
import halyard.orders.Setting;
import halyard.orders.StatusChange;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Decodes the feed's changes of trading status. */
final class StatusChanges {
    private StatusChanges() {}

    /** Null for any other message. Throws {@link MalformedDataException} for values that make no sense. */
    static @Nullable StatusChange read(int templateId, DirectBuffer frame, Listing listing) {
        var header = new MessageHeaderDecoder();
        try {
            return switch (templateId) {
                case FeedStateDecoder.TEMPLATE_ID -> state(new FeedStateDecoder().wrapAndApplyHeader(frame, 0, header));
                case FeedLimitsDecoder.TEMPLATE_ID ->
                    limits(new FeedLimitsDecoder().wrapAndApplyHeader(frame, 0, header));
                case FeedListedDecoder.TEMPLATE_ID ->
                    listed(new FeedListedDecoder().wrapAndApplyHeader(frame, 0, header), listing);
                default -> null;
            };
        } catch (IllegalArgumentException e) {
            throw new MalformedDataException("a change of status is malformed: " + e.getMessage());
        }
    }

    private static StatusChange state(FeedStateDecoder in) {
        var setting = new Setting.Trading(in.instrument(), Wire.state(in.stateRaw()));
        return new StatusChange(in.position(), in.epoch(), in.timeMicros(), setting, Wire.phase(in.phaseRaw()));
    }

    private static StatusChange limits(FeedLimitsDecoder in) {
        var setting = new Setting.Limits(in.instrument(), in.maxQuantity(), in.minPrice(), in.maxPrice());
        return new StatusChange(in.position(), in.epoch(), in.timeMicros(), setting);
    }

    private static StatusChange listed(FeedListedDecoder in, Listing listing) {
        String symbol = listing.symbolOf(in.instrument());
        Listing.Terms terms = listing.termsOf(symbol);
        var setting = new Setting.Listing(
                in.instrument(),
                symbol,
                terms.tick().toPlainString(),
                terms.lot().toPlainString());
        return new StatusChange(in.position(), in.epoch(), in.timeMicros(), setting);
    }
}
