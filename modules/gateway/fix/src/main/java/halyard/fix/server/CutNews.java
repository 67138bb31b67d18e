package halyard.fix.server;

import halyard.fix.resume.Marks;
import halyard.fix.resume.ShardCursor;
import halyard.fix.wire.MsgType;
import halyard.fix.wire.Sender;
import halyard.fix.wire.Tag;
import halyard.gateway.session.GatewayCore;
import halyard.orders.HistoryCut;
import java.util.Arrays;

/** Follows a Logon that has HistoryChanged. */
final class CutNews {

    private final GatewayCore core;
    private final Marks marks;
    /** By shard, the confirmed position that this connection's News went by. */
    private final long[] told;

    CutNews(GatewayCore core, Marks marks) {
        this.core = core;
        this.marks = marks;
        told = new long[core.shards.length];
        Arrays.fill(told, ShardCursor.UNCHANGED);
    }

    boolean isOwed() {
        for (int shard = 0; shard < told.length; shard++) {
            if (told[shard] != marks.confirmedBeforeChange(shard)) {
                return true;
            }
        }
        return false;
    }

    void send(Sender sender) {
        for (int shard = 0; shard < told.length; shard++) {
            told[shard] = marks.confirmedBeforeChange(shard);
            if (told[shard] == ShardCursor.UNCHANGED) {
                continue;
            }
            for (HistoryCut cut :
                    core.shards[shard].reports.cursors.cuts.soFar().all()) {
                beginNews(sender, shard, cut, voidAfter(cut, told[shard]));
                sender.send();
            }
        }
    }

    private static void beginNews(Sender sender, int shard, HistoryCut cut, long position) {
        sender.begin(MsgType.NEWS)
                .put(Tag.HEADLINE, "HistoryChanged")
                .put(Tag.SHARD, shard)
                .put(Tag.ERA, cut.era())
                .put(Tag.PREVIOUS_ERA, cut.previousEra())
                .put(Tag.POSITION, position)
                .put(Tag.TIME_MICROS, cut.keptMicros())
                .put(Tag.LINES_OF_TEXT, 1)
                .put(Tag.TEXT, "earlier eras are void after position " + position);
    }

    /** A report that was kept may be voided only if the replay gives it again, which it doesn't once it is confirmed. */
    static long voidAfter(HistoryCut cut, long confirmed) {
        return Math.max(cut.skipsAnEra() ? 0 : cut.position(), Math.min(confirmed, cut.keptPosition()));
    }
}
