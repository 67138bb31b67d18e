package halyard.monitor;

import halyard.orders.Site;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import halyard.shardprotocol.sbe.ReplicaStatusDecoder;
import java.util.Locale;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** What one replica said of itself. The note says what it is waiting for, if anything. */
public record ReplicaState(
        Site site,
        Standing phase,
        int epoch,
        long position,
        long lagBytes,
        long openOrders,
        long orderCapacity,
        long diskRoomBytes,
        long unorderedIds,
        long diskLookups,
        long missedCloses,
        boolean lacksIndex,
        @Nullable Site pledgedTo,
        @Nullable Site holdsPledgeOf,
        String note) {
    /** A replica's phase, or that it gave none. */
    public enum Standing {
        RECOVERING,
        BACKUP,
        SEEKING,
        PRIMARY,
        DIVERGED,
        STUCK,
        UNREACHABLE;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** Reads a ReplicaStatus frame. */
    public static ReplicaState decode(Site site, DirectBuffer frame) {
        var status = new ReplicaStatusDecoder().wrapAndApplyHeader(frame, 0, new MessageHeaderDecoder());
        return new ReplicaState(
                site,
                Standing.valueOf(status.phase().name()),
                status.epoch(),
                status.position(),
                status.lagBytes(),
                status.openOrders(),
                status.orderCapacity(),
                status.diskRoomBytes(),
                status.unorderedIds(),
                status.diskLookups(),
                status.missedCloses(),
                status.lacksIndexRaw() != 0,
                siteOrNull(status.pledgedTo()),
                siteOrNull(status.holdsPledgeOf()),
                status.note());
    }

    public static ReplicaState unreachable(Site site, String why) {
        return new ReplicaState(site, Standing.UNREACHABLE, 0, 0, 0, 0, 0, 0, 0, 0, 0, false, null, null, why);
    }

    private static @Nullable Site siteOrNull(int oneMore) {
        return oneMore >= 1 && oneMore <= Site.COUNT ? Site.at(oneMore - 1) : null;
    }

    public boolean serves() {
        return phase == Standing.PRIMARY || phase == Standing.BACKUP;
    }

    @Override
    public String toString() {
        return site + " is " + phase + (note.isEmpty() ? "" : " (" + note + ")");
    }
}
