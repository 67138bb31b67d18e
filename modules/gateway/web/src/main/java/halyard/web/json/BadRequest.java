package halyard.web.json;

import halyard.gateway.session.Client;
import halyard.orders.RejectCause;

/** A request that can't be carried out as it stands. Its message is for the client. */
public final class BadRequest extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final int MAX_QUOTED_LENGTH = 48;

    private static final int RETRY_MS = 20;

    private final boolean mayPassLater;

    public BadRequest(String reason) {
        this(reason, false);
    }

    BadRequest(String reason, boolean mayPassLater) {
        super(reason, null, false, false);
        this.mayPassLater = mayPassLater;
    }

    public void tell(Reply reply) {
        if (mayPassLater) {
            reply.reject(RejectCause.NO_PRIMARY, RETRY_MS, null);
        } else {
            reply.invalid(reason());
        }
    }

    public void tell(Client client, long request) {
        if (mayPassLater) {
            client.onReject(request, RejectCause.NO_PRIMARY, RETRY_MS, null);
        } else {
            client.onInvalid(request, reason());
        }
    }

    /** The client's own text, short enough for a message. */
    public static String quote(String text) {
        return "'" + (text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text) + "'";
    }

    public String reason() {
        return String.valueOf(getMessage());
    }
}
