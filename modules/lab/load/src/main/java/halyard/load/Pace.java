package halyard.load;

import halyard.client.ClientSettings;
import org.jspecify.annotations.Nullable;

/** When a flow's rows are due in the run: at {@code speed} from one moment on, and at the earlier pace before it. */
record Pace(long flowNs, long runNs, double speed, @Nullable Pace earlier) {
    static Pace of(double speed) {
        return new Pace(0, 0, speed, null);
    }

    /** The time is in the run, and no earlier than the last change. */
    Pace changedAt(long atRunNs, double newSpeed) {
        return new Pace(flowNs + (long) ((atRunNs - runNs) * speed), atRunNs, newSpeed, this);
    }

    long dueNs(long rowNs) {
        return earlier != null && rowNs < flowNs
                ? earlier.dueNs(rowNs)
                : Math.min((long) (runNs + (rowNs - flowNs) / speed), ClientSettings.FOREVER);
    }
}
