package halyard.fix;

import halyard.events.EventReader;
import halyard.gateway.base.EndCause;
import halyard.gateway.orders.Lookup;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.QuietClient;
import halyard.gateway.session.Session;
import halyard.gateway.uplink.ReplicaLink;
import halyard.gateway.uplink.Submission;
import halyard.orders.Action;
import halyard.orders.RejectCause;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Sends a note of the first firm at each tick, as releases before 0.3.0 did, until the journal has it. */
final class NoteWriter extends QuietClient implements Lookup {
    private final Action note;
    private final CompletableFuture<String> kept;
    private final Session session;
    private final GatewayCore core;

    NoteWriter(GatewayCore core, Action note, CompletableFuture<String> kept) {
        this.note = note;
        this.kept = kept;
        this.core = core;
        session = core.open(Objects.requireNonNull(core.authenticate(TestVenue.ACME_KEY)), 0, List.of(), this);
    }

    void start() {
        session.lookUp(note, this);
        ReplicaLink primary = core.shardOf(note.instrument).replicas.primary();
        if (primary != null) {
            var attempt = new Submission();
            attempt.action.set(note);
            attempt.epoch = primary.epoch;
            primary.requests.submit(attempt, core.context.loop().nanoTime());
        }
    }

    @Override
    public void onTick() {
        start();
    }

    @Override
    public void onFound(EventReader event) {
        kept.complete(event.action.refId.toString());
    }

    @Override
    public void onMissing() {}

    @Override
    public void onFailed(RejectCause cause) {}

    @Override
    public void onEnded(EndCause cause, String reason) {
        kept.completeExceptionally(new IllegalStateException(reason));
    }
}
