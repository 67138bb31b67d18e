package halyard.client;

import halyard.orders.Action;
import halyard.orders.RejectCause;

/** Sees what passes on the wire, before the client hides retries and repeats. It must not call the core. */
public interface AttemptObserver {
    AttemptObserver NONE = new AttemptObserver() {};

    /** An attempt was sent. A submission's attempts count from 1. */
    default void onAttempt(long tag, Action action, int attempt, boolean resubmission) {}

    /** An attempt that the client itself refused, for want of a gateway, has had no {@link #onAttempt}. */
    default void onReject(long tag, Action action, int attempt, RejectCause cause) {}

    default void onInvalid(long tag, Action action, int attempt, String reason) {}

    /** The gateway said that it doesn't know the attempt's fate, or the connection ended first. */
    default void onUnknown(long tag, Action action, int attempt) {}

    /** Any ack, in the stream or a repeat. It answers every attempt with its ID. */
    default void onAnyAck(Ack ack) {}

    /** Any fill, in the stream or a repeat. */
    default void onAnyFill(FillReport fill) {}
}
