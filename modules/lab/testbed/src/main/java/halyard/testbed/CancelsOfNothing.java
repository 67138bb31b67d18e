package halyard.testbed;

import halyard.flow.FlowRow;
import halyard.flow.FlowSource;
import halyard.orders.ActionKind;

/** Turns each two rows of a flow into a cancel that names an ID which is never used, so that the venue must keep it. */
final class CancelsOfNothing implements FlowSource {
    private final FlowSource flow;
    private final FlowRow unsent = new FlowRow();

    CancelsOfNothing(FlowSource flow) {
        this.flow = flow;
    }

    @Override
    public boolean next(FlowRow row) {
        if (!flow.next(unsent) || !flow.next(row)) {
            return false;
        }
        row.action.kind = ActionKind.CANCEL;
        row.action.refId.set(unsent.action.clientId);
        return true;
    }

    @Override
    public void close() {
        flow.close();
    }
}
