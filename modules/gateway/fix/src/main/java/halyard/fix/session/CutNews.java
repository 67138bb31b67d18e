package halyard.fix.session;

import halyard.fix.resume.Marks;
import halyard.fix.wire.MsgType;
import halyard.fix.wire.Sender;
import halyard.fix.wire.Tag;
import halyard.gateway.core.GatewayCore;
import halyard.orders.HistoryCut;
import java.util.Arrays;

/** Follows a Logon that has HistoryChanged. The Logon itself has no more, since an older dictionary would refuse it. */
final class CutNews {
    /** A value of BusinessRejectReason. */
    private static final int OTHER = 0;

    private final GatewayCore core;
    private final Logon logon;
    private final Marks marks;
    /** By shard, the confirmed position that this connection's News went by. */
    private final long[] told;

    CutNews(GatewayCore core, Logon logon, Marks marks) {
        this.logon = logon;
        this.core = core;
        this.marks = marks;
        told = new long[core.shards.length];
        Arrays.fill(told, Marks.UNCHANGED);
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
            if (told[shard] == Marks.UNCHANGED) {
                continue;
            }
            for (HistoryCut cut : core.shards[shard].cursors.cuts.soFar().all()) {
                long position = voidAfter(cut, told[shard]);
                if (logon.codes() == Codes.RELEASED) {
                    beginReject(sender, shard, cut, position);
                } else {
                    beginNews(sender, shard, cut, position);
                }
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

    /** The dictionary of release 0.2.0 has no News. This is its only application message that names no order or symbol. */
    private void beginReject(Sender sender, int shard, HistoryCut cut, long position) {
        String eras = " era=" + cut.era() + " previous=" + cut.previousEra();
        sender.begin(MsgType.BUSINESS_REJECT)
                .put(Tag.REF_SEQ_NUM, logon.number())
                .putType(Tag.REF_MSG_TYPE, MsgType.LOGON)
                .put(Tag.BUSINESS_REJECT_REASON, OTHER)
                .put(Tag.TEXT, "cut: shard=" + shard + " position=" + position + eras);
    }

    /** A report that was kept may be voided only if the replay gives it again, which it doesn't once it is confirmed. */
    static long voidAfter(HistoryCut cut, long confirmed) {
        return Math.max(cut.skipsAnEra() ? 0 : cut.position(), Math.min(confirmed, cut.keptPosition()));
    }
}
