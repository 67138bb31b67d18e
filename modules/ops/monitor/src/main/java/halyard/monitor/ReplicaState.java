package halyard.monitor;

import halyard.orders.Site;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import halyard.shardprotocol.sbe.ReplicaStatusDecoder;
import java.util.Locale;
import org.agrona.DirectBuffer;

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
                status.note());
    }

    public static ReplicaState unreachable(Site site, String why) {
        return new ReplicaState(site, Standing.UNREACHABLE, 0, 0, 0, 0, 0, 0, 0, 0, 0, false, why);
    }

    public boolean serves() {
        return phase == Standing.PRIMARY || phase == Standing.BACKUP;
    }

    @Override
    public String toString() {
        return site + " is " + phase + (note.isEmpty() ? "" : " (" + note + ")");
    }
}
