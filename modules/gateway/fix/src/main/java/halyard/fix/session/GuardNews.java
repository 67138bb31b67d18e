package halyard.fix.session;

import halyard.fix.wire.MsgType;
import halyard.fix.wire.Sender;
import halyard.fix.wire.Tag;
import halyard.gateway.session.Session;
import java.util.Arrays;

/** Tells a client with cancel-on-disconnect of each shard that has not confirmed it, and again once that shard has. */
public final class GuardNews {
    /** Longer than a takeover, which loses no guard. */
    private static final long PATIENCE_NS = 2_000_000_000L;

    private static final long NEVER = Long.MAX_VALUE;

    private final Session session;
    // By shard.
    private final long[] lackedSinceNs;
    private final boolean[] isToldOfLack;

    public GuardNews(Session session, int shardCount) {
        this.session = session;
        lackedSinceNs = new long[shardCount];
        isToldOfLack = new boolean[shardCount];
        Arrays.fill(lackedSinceNs, NEVER);
    }

    /** Returns whether it must look again soon. */
    public boolean send(Sender sender, long nowNs) {
        boolean lacksAny = false;
        for (int shard = 0; session.graceMs != 0 && shard < isToldOfLack.length; shard++) {
            boolean lacks = !session.tenure.isGuardedOn(shard);
            lackedSinceNs[shard] = lacks ? Math.min(lackedSinceNs[shard], nowNs) : NEVER;
            if (lacks != isToldOfLack[shard] && (!lacks || nowNs - lackedSinceNs[shard] > PATIENCE_NS)) {
                isToldOfLack[shard] = lacks;
                sender.begin(MsgType.NEWS)
                        .put(Tag.HEADLINE, lacks ? "Unguarded" : "Guarded")
                        .put(Tag.SHARD, shard)
                        .put(Tag.LINES_OF_TEXT, 1)
                        .put(
                                Tag.TEXT,
                                "shard " + shard + (lacks ? " has not confirmed" : " has confirmed")
                                        + " cancel-on-disconnect");
                sender.send();
            }
            lacksAny |= lacks;
        }
        return lacksAny;
    }
}
