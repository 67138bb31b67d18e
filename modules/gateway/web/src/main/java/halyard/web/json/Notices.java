package halyard.web.json;

import halyard.orders.Era;
import halyard.orders.FeedNotice;
import halyard.venue.Instrument;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Writes the feed's notices. */
public final class Notices {
    private Notices() {}

    public static JsonOut of(FeedNotice notice, Instrument instrument, int shard) {
        JsonOut out = JsonOut.of("notice")
                .text("instrument", instrument.symbol())
                .integer("shard", shard)
                .wide("position", notice.position())
                .integer("era", Era.of(notice.epoch()))
                .integer("epoch", notice.epoch())
                .wide("sequence", notice.sequence())
                .wide("time_micros", notice.timeMicros());
        if (notice.news() instanceof FeedNotice.Indicative now) {
            return out.text("kind", "indicative")
                    .text("price", price(instrument, now.price()))
                    .text("demand", volume(instrument, now.demand()))
                    .text("supply", volume(instrument, now.supply()))
                    .text("bid", price(instrument, now.bid()))
                    .text("ask", price(instrument, now.offer()));
        }
        if (notice.news() instanceof FeedNotice.OfficialPrice official) {
            return out.text("kind", Names.of(official.kind()) + "_price")
                    .text("price", price(instrument, official.price()))
                    .text("quantity", volume(instrument, official.volume()));
        }
        if (notice.news() instanceof FeedNotice.Bust bust) {
            return out.text("kind", "bust")
                    .text("trade_id", bust.trade().toString())
                    .wide("trade_sequence", bust.trade().sequence())
                    .integer("fill_index", bust.trade().fillIndex())
                    .text("price", price(instrument, bust.price()))
                    .text("quantity", volume(instrument, bust.quantity()));
        }
        return out.text("kind", "delisted");
    }

    /** Null for 0, which is no price. */
    public static @Nullable String price(Instrument instrument, long ticks) {
        return ticks == 0 ? null : instrument.tick().format(ticks);
    }

    public static String volume(Instrument instrument, long unsignedLots) {
        return unsignedLots >= 0
                ? instrument.lot().format(unsignedLots)
                : instrument
                        .lot()
                        .size()
                        .multiply(new BigDecimal(Long.toUnsignedString(unsignedLots)))
                        .toPlainString();
    }
}
