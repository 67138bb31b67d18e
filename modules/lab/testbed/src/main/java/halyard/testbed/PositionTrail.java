package halyard.testbed;

import java.util.ArrayList;
import java.util.List;

/** When a shard's primary passed each position, from readings now and then. */
final class PositionTrail {
    private record Reading(long ns, long position) {}

    private final List<Reading> readings = new ArrayList<>();

    void add(long ns, long position) {
        readings.add(new Reading(ns, position));
    }

    /** How long before {@code nowNs} the primary went past the position, or 0 if it hasn't. */
    long ageNs(long position, long nowNs) {
        int past = readings.size();
        while (past > 0 && readings.get(past - 1).position > position) {
            past--;
        }
        if (past == readings.size()) {
            return 0;
        }
        Reading after = readings.get(past);
        if (past == 0) {
            return nowNs - after.ns;
        }
        Reading before = readings.get(past - 1);
        double share = (double) (position - before.position) / (after.position - before.position);
        return nowNs - before.ns - (long) (share * (after.ns - before.ns));
    }
}
