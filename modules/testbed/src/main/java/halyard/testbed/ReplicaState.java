package halyard.testbed;

import halyard.orders.Site;
import java.util.Locale;

/** What one replica said of itself. The note says what it is waiting for, if anything. */
public record ReplicaState(
        Site site, Standing phase, int epoch, long position, long lagBytes, long openOrders, String note) {
    /** A replica's phase, or that it gave none. */
    public enum Standing {
        RECOVERING,
        BACKUP,
        SEEKING,
        PRIMARY,
        DIVERGED,
        UNREACHABLE;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    static ReplicaState unreachable(Site site, String why) {
        return new ReplicaState(site, Standing.UNREACHABLE, 0, 0, 0, 0, why);
    }

    boolean serves() {
        return phase == Standing.PRIMARY || phase == Standing.BACKUP;
    }

    @Override
    public String toString() {
        return site + " is " + phase + (note.isEmpty() ? "" : " (" + note + ")");
    }
}
