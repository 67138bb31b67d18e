package halyard.gateway.orders;

import halyard.events.EventReader;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.RejectCause;

/** Hears what a client ID was first used for. One call comes, within 1.5 s. It must not call back into the session. */
public interface Lookup {
    /** What to look up for an ID in an action's account and instrument. */
    static Action probe(Action scope, ClientId id) {
        var probe = new Action();
        probe.kind = ActionKind.CANCEL;
        probe.account = scope.account;
        probe.instrument = scope.instrument;
        probe.clientId.set(id);
        probe.refId.set(id);
        return probe;
    }

    /** Runs a step, from inside the core, if the ID turns out to have been sequenced. */
    static Lookup ifFound(Runnable step) {
        return new Lookup() {
            @Override
            public void onFound(EventReader event) {
                step.run();
            }

            @Override
            public void onMissing() {}

            @Override
            public void onFailed(RejectCause cause) {}
        };
    }

    /** The event is valid only during the call. */
    void onFound(EventReader event);

    void onMissing();

    void onFailed(RejectCause cause);
}
