package halyard.web.json;

import halyard.gateway.base.Deadline;
import halyard.gateway.directory.UnknownName;
import halyard.gateway.session.Session;
import org.jspecify.annotations.Nullable;

/** A request that can't be carried out as it stands. Its message is for the client. */
public final class BadRequest extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final int MAX_QUOTED_LENGTH = 48;

    private static final int RETRY_MS = 20;

    /** If it has one, the reason holds only once that is denied. */
    private final transient @Nullable UnknownName name;

    private final boolean isOfResubmission;

    public BadRequest(String reason) {
        this(reason, null, false);
    }

    BadRequest(String reason, @Nullable UnknownName name, boolean isOfResubmission) {
        super(reason, null, false, false);
        this.name = name;
        this.isOfResubmission = isOfResubmission;
    }

    /** The answer may come after this call. */
    public void tell(Reply reply) {
        tell(reply, () -> {}, () -> {});
    }

    /** If it has an unknown name, one of the listeners hears the verdict first. */
    public void tell(Reply reply, Runnable onDenied, Runnable onNotDenied) {
        if (name == null) {
            reply.invalid(reason());
        } else {
            name.check(
                    reply.peer().loginOrPublic().firm().id(),
                    reply.answerByNs(),
                    () -> {
                        onDenied.run();
                        reply.invalid(reason());
                    },
                    cause -> {
                        onNotDenied.run();
                        reply.turnAway(isOfResubmission, cause, RETRY_MS);
                    });
        }
    }

    /** The same through the session's client. */
    public void tell(Session session, long request, Deadline deadline) {
        if (name == null) {
            session.invalid(request, reason());
        } else {
            session.permissions.refuse(request, name, reason(), isOfResubmission, deadline);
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
