package halyard.client;

/** Why a connection to a gateway ended. */
public record Disconnect(Cause cause, String reason) {
    /** The client goes on at another gateway after all but {@link #REFUSED}. */
    public enum Cause {
        /** The connection broke, or the gateway closed it. */
        CLOSED,
        /** One end no longer heard the other, or an attempt had no answer in the promised time. */
        SILENT,
        /** The client found a better gateway. */
        MOVED,
        /** The gateway sent a malformed frame, or a stream with a gap. Nothing of it was delivered. */
        FAULTY,
        /** No gateway would take this key or these cursors, or another client has taken the session. */
        REFUSED
    }
}
