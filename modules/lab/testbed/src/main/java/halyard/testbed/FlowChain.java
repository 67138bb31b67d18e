package halyard.testbed;

import halyard.flow.FlowRow;
import halyard.flow.FlowSource;

/** One flow, and then another from where the first one ends. */
final class FlowChain implements FlowSource {
    private final FlowSource first;
    private final FlowSource second;
    private boolean inFirst = true;
    private long firstEndMicros;

    FlowChain(FlowSource first, FlowSource second) {
        this.first = first;
        this.second = second;
    }

    @Override
    public boolean next(FlowRow row) {
        if (inFirst && first.next(row)) {
            firstEndMicros = row.timeMicros;
            return true;
        }
        inFirst = false;
        boolean more = second.next(row);
        row.timeMicros += firstEndMicros;
        return more;
    }

    @Override
    public void close() {
        first.close();
        second.close();
    }
}
