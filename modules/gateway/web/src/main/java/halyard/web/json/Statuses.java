package halyard.web.json;

import halyard.orders.Era;
import halyard.orders.InstrumentStatus;
import halyard.orders.Setting;
import halyard.orders.StatusChange;
import halyard.venue.Instrument;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Writes instruments' trading status, and its changes. */
public final class Statuses {
    private Statuses() {}

    /** Adds the field {@code statuses}. */
    public static JsonOut list(
            JsonOut out,
            List<InstrumentStatus> statuses,
            IntFunction<@Nullable Instrument> listing,
            IntPredicate isDelisted) {
        out.array("statuses");
        for (InstrumentStatus status : statuses) {
            Instrument instrument = listing.apply(status.instrument());
            if (instrument != null) {
                out.object()
                        .text("instrument", instrument.symbol())
                        .name("state", status.state())
                        .name("phase", status.phase());
                if (isDelisted.test(instrument.id())) {
                    out.flag("delisted", true);
                }
                limits(out, status, instrument).end();
            }
        }
        return out.end();
    }

    public static JsonOut change(StatusChange change, Instrument instrument, int shard) {
        JsonOut out = JsonOut.of("status_change")
                .text("instrument", instrument.symbol())
                .integer("shard", shard)
                .wide("position", change.position())
                .integer("era", Era.of(change.epoch()))
                .integer("epoch", change.epoch())
                .wide("time_micros", change.timeMicros());
        if (change.setting() instanceof Setting.Trading trading) {
            return out.text("kind", "state").name("state", trading.state()).name("phase", change.phase());
        }
        if (change.setting() instanceof Setting.Limits set) {
            return limits(
                    out.text("kind", "limits"),
                    InstrumentStatus.unrestricted(instrument.id()).with(set),
                    instrument);
        }
        return out.text("kind", "listed")
                .text("tick", instrument.tick().toString())
                .text("lot", instrument.lot().toString());
    }

    private static JsonOut limits(JsonOut out, InstrumentStatus status, Instrument instrument) {
        return out.text(
                        "max_quantity",
                        status.hasMaxQuantity() ? instrument.lot().format(status.maxQuantity()) : null)
                .text("min_price", status.hasMinPrice() ? instrument.tick().format(status.minPrice()) : null)
                .text("max_price", status.hasMaxPrice() ? instrument.tick().format(status.maxPrice()) : null);
    }
}
