package halyard.fix.session;

import halyard.fix.wire.MsgType;
import halyard.fix.wire.Sender;
import halyard.fix.wire.Tag;
import halyard.gateway.core.GatewayCore;
import halyard.orders.HistoryCut;

/** Follows a Logon that has HistoryChanged. The Logon itself has no more, since an older dictionary would refuse it. */
final class CutNews {
    private CutNews() {}

    static void send(GatewayCore core, Sender sender) {
        for (int shard = 0; shard < core.shards.length; shard++) {
            for (HistoryCut cut : core.definitionsOf(shard).cuts().all()) {
                sender.begin(MsgType.NEWS)
                        .put(Tag.HEADLINE, "HistoryChanged")
                        .put(Tag.SHARD, shard)
                        .put(Tag.ERA, cut.era())
                        .put(Tag.PREVIOUS_ERA, cut.previousEra())
                        .put(Tag.POSITION, cut.position())
                        .put(Tag.TIME_MICROS, cut.keptMicros())
                        .put(Tag.LINES_OF_TEXT, 1)
                        .put(Tag.TEXT, "earlier eras are void after position " + cut.position());
                sender.send();
            }
        }
    }
}
