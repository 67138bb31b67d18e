package halyard.fix.reports;

import halyard.events.EventReader;
import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.CancelCause;
import halyard.orders.StepKind;
import java.util.Arrays;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** An ack's or a fill's event, in a tenth of the memory that its reader takes. */
public final class PackedEvent {
    final int instrument;
    final long position;

    private final byte[] bytes;
    private final CancelCause cancelCause;
    private final StepKind stepKind;
    private final boolean isByVenue;
    private final int epoch;
    private final long timeMicros;
    private final long reportNumber;

    PackedEvent(EventReader event, boolean isFill) {
        var buffer = new ExpandableArrayBuffer();
        var out = new ByteWriter().wrap(buffer, 0);
        cancelCause = event.cancelCause;
        stepKind = event.stepKind;
        isByVenue = event.action.isByVenue();
        Action action = new Action();
        action.set(event.action);
        if (action.isByVenue()) {
            action.clientId.set(action.refId); // An empty ID has no encoding.
        }
        action.write(out);
        event.result.write(out);
        if (isFill) {
            event.fill.write(out);
        }
        bytes = Arrays.copyOf(buffer.byteArray(), out.offset());
        instrument = event.action.instrument;
        position = event.position;
        epoch = event.epoch;
        timeMicros = event.timeMicros;
        reportNumber = event.reportNumber;
    }

    public EventReader unpack() {
        var event = new EventReader();
        var in = new ByteReader().wrap(new UnsafeBuffer(bytes), 0, bytes.length);
        event.action.read(in);
        if (isByVenue) {
            event.action.clientId.clear();
        }
        event.result.read(in);
        if (in.hasMore()) {
            event.fill.read(in);
        }
        event.cancelCause = cancelCause;
        event.stepKind = stepKind;
        event.position = position;
        event.epoch = epoch;
        event.timeMicros = timeMicros;
        event.reportNumber = reportNumber;
        return event;
    }
}
