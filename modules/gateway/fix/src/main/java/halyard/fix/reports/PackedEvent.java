package halyard.fix.reports;

import halyard.events.EventKind;
import halyard.events.EventReader;
import halyard.orders.Action;
import halyard.orders.ByteReader;
import halyard.orders.ByteWriter;
import halyard.orders.CancelCause;
import halyard.orders.EncodedLists;
import halyard.orders.StepKind;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** A report's event, in a tenth of the memory that its reader takes. */
public final class PackedEvent {
    final int instrument;
    final long position;

    private final byte[] bytes;
    private final CancelCause cancelCause;
    private final StepKind stepKind;
    private final EventKind kind;
    private final @Nullable EventReader bust;
    private final boolean isByVenue;
    private final boolean predatesLevel7;
    private final int epoch;
    private final long timeMicros;
    private final long reportNumber;

    PackedEvent(EventReader event) {
        kind = event.kind;
        bust = kind == EventKind.BUST ? event.copyOfBust() : null;
        cancelCause = event.cancelCause;
        stepKind = event.stepKind;
        isByVenue = event.action.isByVenue();
        bytes = EncodedLists.encode(kind == EventKind.BUST ? List.of() : List.of(event), PackedEvent::writeStep);
        predatesLevel7 = event.predatesLevel7;
        instrument = event.action.instrument;
        position = event.position;
        epoch = event.epoch;
        timeMicros = event.timeMicros;
        reportNumber = event.reportNumber;
    }

    public EventReader unpack() {
        if (bust != null) {
            return bust;
        }
        var event = new EventReader();
        event.kind = kind;
        readStep(event);
        event.cancelCause = cancelCause;
        event.stepKind = stepKind;
        event.predatesLevel7 = predatesLevel7;
        event.position = position;
        event.epoch = epoch;
        event.timeMicros = timeMicros;
        event.reportNumber = reportNumber;
        return event;
    }

    private static void writeStep(EventReader event, ByteWriter out) {
        Action action = new Action();
        action.set(event.action);
        if (action.isByVenue()) {
            action.clientId.set(action.refId); // An empty ID has no encoding.
        }
        action.write(out);
        event.result.write(out);
        if (event.kind == EventKind.FILL) {
            event.fill.write(out);
        } else if (event.kind == EventKind.CUT) {
            event.cut.write(out);
        }
    }

    private void readStep(EventReader event) {
        var in = new ByteReader().wrap(new UnsafeBuffer(bytes), 0, bytes.length);
        event.action.read(in);
        if (isByVenue) {
            event.action.clientId.clear();
        }
        event.result.read(in);
        if (kind == EventKind.FILL) {
            event.fill.read(in);
        } else if (kind == EventKind.CUT) {
            event.cut.read(in);
        }
    }
}
