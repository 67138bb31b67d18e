package halyard.gateway.feed;

import halyard.gateway.reports.Place;
import halyard.gateway.reports.Reader;
import halyard.gateway.reports.Recipient;
import halyard.gateway.reports.ShardReports;
import halyard.orders.InstrumentStatus;
import halyard.orders.StatusChange;
import java.util.List;
import java.util.Set;

/** One instrument's trading status, and then its every change. It is apart from the session's subscription. */
public final class StatusWatch {
    /** Its session's. */
    private final Set<StatusWatch> watches;

    private final ShardReports shard;
    private final StatusListener listener;
    private final Reader reader;
    private InstrumentStatus status;

    StatusWatch(
            Recipient recipient,
            Set<StatusWatch> watches,
            ShardReports shard,
            int instrument,
            StatusListener listener) {
        this.watches = watches;
        this.shard = shard;
        this.listener = listener;
        status = InstrumentStatus.unrestricted(instrument);
        reader = Reader.ofStatus(recipient, shard.index, instrument, this::onChange);
    }

    /** Its listener hears no more. Call it after a failure too, but not from within the listener. */
    public void end() {
        watches.remove(this);
        shard.streams.remove(reader);
    }

    public boolean hasEnded() {
        return reader.hasEnded();
    }

    void follow(Place place, List<InstrumentStatus> answer) {
        status = answer.get(0);

        shard.streams.expect(reader);
        shard.streams.addAt(reader, place);
    }

    private void onChange(StatusChange change) {
        status = status.with(change);
        listener.onChange(status, change);
    }
}
