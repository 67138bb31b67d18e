package halyard.engine.sequencer;

import halyard.orders.Control;
import halyard.orders.Setting;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;

/**
 * On the primary: the sessions that have cancel-on-disconnect as of the journal's end, and when each was last known to
 * be connected. Time counts only while this replica runs and takes actions, since no gateway can reach it otherwise.
 */
final class Guards {
    /** How often a gateway names its sessions. One may have left that long after it was last named. */
    private static final long PRESENCE_NS = 100_000_000;

    private static final long LOOK_NS = 25_000_000;

    private static final class Watch {
        int graceMs;
        long heardNs;
    }

    private final Int2ObjectHashMap<Watch> watches = new Int2ObjectHashMap<>();
    private long awakeNs;
    private long openedNs;
    private long lookedNs;

    boolean isEmpty() {
        return watches.isEmpty();
    }

    void reset(List<Setting.Guard> matched) {
        watches.clear();
        matched.forEach(this::note);
    }

    /** Hears each control that follows the matched ones. */
    void note(Control control) {
        if (control instanceof Control.Disconnect gone) {
            gone.sessions().forEach(watches::remove);
        } else if (control instanceof Setting.Guard guard && guard.isDefault()) {
            watches.remove(guard.session());
        } else if (control instanceof Setting.Guard guard) {
            Watch watch = watches.computeIfAbsent(guard.session(), (int session) -> new Watch());
            watch.graceMs = guard.graceMs();
            watch.heardNs = awakeNs;
        }
    }

    /** Notes that a session is connected. Returns whether the journal has this grace period for it. */
    boolean hear(int session, int graceMs) {
        Watch watch = watches.get(session);
        if (watch == null) {
            return graceMs == 0;
        }
        watch.heardNs = awakeNs;
        return watch.graceMs == graceMs;
    }

    /** Every grace period starts again once the primary takes actions. */
    void onClosed() {
        openedNs = awakeNs;
    }

    long nextLookNs() {
        return watches.isEmpty() ? Long.MAX_VALUE : lookedNs + LOOK_NS;
    }

    /** The sessions whose grace periods have run out. */
    int[] look(long nowNs) {
        awakeNs += Math.min(nowNs - lookedNs, 2 * LOOK_NS);
        lookedNs = nowNs;
        var absent = new IntArrayList();
        watches.forEachInt((session, watch) -> {
            // The clock moves only here, so a session may have been heard up to two looks later than it shows.
            if (awakeNs - Math.max(watch.heardNs, openedNs) > watch.graceMs * 1_000_000L + PRESENCE_NS + 2 * LOOK_NS) {
                absent.addInt(session);
            }
        });
        return absent.toIntArray();
    }
}
