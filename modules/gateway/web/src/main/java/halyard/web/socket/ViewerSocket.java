package halyard.web.socket;

import halyard.gateway.directory.Login;
import halyard.gateway.directory.Logins;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import halyard.web.json.BadRequest;
import halyard.web.json.Field;
import halyard.web.json.Fields;
import halyard.web.json.JsonOut;
import halyard.web.json.Reply;
import halyard.web.json.Reports;
import halyard.web.net.Closing;
import halyard.web.net.Peer;
import halyard.web.viewers.Viewer;
import halyard.web.viewers.Viewers;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A WebSocket that carries the streams for people. Each {@code watch} replaces the one before. */
final class ViewerSocket extends JsonSocket implements Viewer.Output, Reply {
    private static final long PING_AFTER_NS = 4_000_000_000L;

    private final WebPort port;
    /** Null until it has been let in. */
    private @Nullable BooleanSupplier isAllowed;

    private @Nullable Viewer viewer;

    ViewerSocket(WebPort port, Peer peer, FrameDecoder decoder) {
        super(peer, decoder, "watch", PING_AFTER_NS);
        this.port = port;
    }

    @Override
    public void send(byte[] json) {
        sendFrame(json);
    }

    @Override
    public int backlog() {
        return peer.backlog();
    }

    @Override
    public Peer peer() {
        return peer;
    }

    @Override
    public void answer(JsonOut message) {
        send(message.text("request", null).finish());
        peer.setHandling(true);
    }

    @Override
    public void reject(RejectCause cause, int retryAfterMs, @Nullable Site trySite) {
        answer(Reports.reject(cause, retryAfterMs, trySite));
    }

    @Override
    public void invalid(String reason) {
        answer(Reports.invalid(reason));
    }

    @Override
    public void unknown() {
        answer(Reports.unknown());
    }

    @Override
    public void onClosed() {
        if (viewer != null) {
            viewer.close();
        }
    }

    @Override
    boolean isLetIn() {
        return isAllowed != null;
    }

    @Override
    void onText(byte[] json) {
        try {
            Fields fields = Fields.ofJson(json);
            String type = fields.text(Field.TYPE);
            if (type.equals("watch")) {
                watch(fields);
            } else if (!type.equals("ping") || !isLetIn()) {
                throw new BadRequest("send a message of type watch");
            }
        } catch (BadRequest e) {
            if (isLetIn()) {
                peer.setHandling(false); // Answers have no numbers here, so they must keep their order.
                e.tell(this);
            } else {
                close(Closing.MALFORMED, e.reason());
            }
        }
    }

    private void watch(Fields fields) {
        String key = fields.optional(Field.KEY);
        isAllowed = isAllowed == null ? letIn(key) : isAllowed;
        if (isAllowed != null) {
            Viewer next = port.viewers().add(fields, this, isAllowed);
            onClosed();
            viewer = next;
            send(JsonOut.of("watching").finish());
        }
    }

    /** Null if it has closed the connection. An operator's key is for the console. */
    private @Nullable BooleanSupplier letIn(@Nullable String key) {
        Logins logins = port.host().logins();
        Login login = key == null ? null : logins.find(key);
        BooleanSupplier check = key == null
                ? port.viewers()::arePublic
                : () -> login == null ? port.host().venue().current().isOperatorKey(key) : logins.renew(login) != null;
        if (!check.getAsBoolean()) {
            boolean isInDoubt = key != null && !port.core().isSurelyBad(key);
            close(
                    isInDoubt ? Closing.UNAVAILABLE : Closing.BAD_KEY,
                    key == null ? Viewers.NEEDS_KEY : isInDoubt ? Logins.OUT_OF_TOUCH : Logins.NO_SUCH_KEY);
        } else if (!port.viewers().admit(peer, login)) {
            close(Closing.UNAVAILABLE, "this node has all the connections that it takes");
        }
        return peer.isOpen() ? check : null;
    }
}
