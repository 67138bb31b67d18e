package halyard.web.json;

import halyard.gateway.reports.Rewind;
import halyard.gateway.session.GatewayCore;
import halyard.orders.Definitions;
import halyard.orders.HistoryCut;
import halyard.orders.Setting;
import java.util.List;

/** Where operators have cut the shards' histories. */
public final class Cuts {
    private Cuts() {}

    /** Adds those that a refused cursor has seen past, if there are any. */
    public static JsonOut addRewinds(JsonOut out, List<Rewind> rewinds) {
        if (rewinds.isEmpty()) {
            return out;
        }
        out.array("cuts");
        for (Rewind rewind : rewinds) {
            out.object()
                    .integer("shard", rewind.resume().shard())
                    .wide("position", rewind.position())
                    .wide("time_micros", rewind.timeMicros())
                    .wide("resume_position", rewind.resume().position())
                    .wide("resume_report_number", rewind.resume().reportNumber())
                    .integer("resume_era", rewind.resume().era())
                    .wide("told_micros", 0)
                    .end();
        }
        return out.end();
    }

    public static JsonOut all(GatewayCore core, int shardCount) {
        JsonOut out = JsonOut.of("cuts").array("cuts");
        for (int shard = 0; shard < shardCount; shard++) {
            Definitions journal = core.definitionsOf(shard);
            for (HistoryCut cut :
                    core.shards[shard].reports.cursors.cuts.soFar().all()) {
                out.object()
                        .integer("shard", shard)
                        .integer("era", cut.era())
                        .integer("previous_era", cut.previousEra())
                        .wide("position", cut.position())
                        .wide("kept_position", cut.keptPosition())
                        .wide("time_micros", cut.keptMicros())
                        .flag("bars_orders", cut.equals(journal.cuts().barring()))
                        .array("sequences");
                cut.keptSequences().forEach((instrument, sequence) -> {
                    Setting.Listing listing = journal.listingOf(instrument);
                    if (listing != null) {
                        out.object()
                                .text("instrument", listing.symbol())
                                .wide("sequence", sequence)
                                .end();
                    }
                });
                out.end().end();
            }
        }
        return out;
    }
}
