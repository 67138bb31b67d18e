package halyard.gateway.reports;

import halyard.gateway.queries.StatusListener;
import halyard.gateway.session.Session;
import halyard.gateway.session.Shard;
import halyard.orders.InstrumentStatus;
import halyard.orders.StatusChange;
import java.util.List;

/** One instrument's trading status, and then its every change. It is apart from the session's subscription. */
public final class StatusWatch {
    private final Session session;
    private final Shard shard;
    private final StatusListener listener;
    private final Reader reader;
    private InstrumentStatus status;

    public StatusWatch(Session session, Shard shard, int instrument, StatusListener listener) {
        this.session = session;
        this.shard = shard;
        this.listener = listener;
        status = InstrumentStatus.unrestricted(instrument);
        reader = Reader.ofStatus(session, shard.index, instrument, this::onChange);
    }

    /** Its listener hears no more. Call it after a failure too, but not from within the listener. */
    public void end() {
        session.watches.remove(this);
        shard.streams.remove(reader);
    }

    public boolean hasEnded() {
        return reader.ended;
    }

    public void follow(Place place, List<InstrumentStatus> answer) {
        status = answer.get(0);
        reader.place = place;
        shard.streams.expect(reader);
        shard.streams.add(reader);
    }

    private void onChange(StatusChange change) {
        status = status.with(change);
        listener.onChange(status, change);
    }
}
