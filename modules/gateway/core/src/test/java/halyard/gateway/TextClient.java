package halyard.gateway;

import halyard.events.EventReader;
import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.names.Notebook;
import halyard.gateway.core.names.PortNotes;
import halyard.gateway.core.names.RequestNote;
import halyard.gateway.core.names.SpelledId;
import halyard.gateway.core.session.Client;
import halyard.gateway.core.session.Session;
import halyard.orders.Action;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Uses a core as a text port does: it notes each action, and each ack. */
final class TextClient {
    /** Each is an action's ID, and then "acked", "invalid", "unknown" or the cause of its reject. */
    final List<String> answers = new ArrayList<>();

    final PortNotes port = new PortNotes();
    final Notebook notebook = port.notebookOf(1);

    private final GatewayCore core;
    private final List<String> sent = new ArrayList<>();
    private final Session session;

    TextClient(GatewayCore core) {
        this.core = core;
        var client = (Client) Proxy.newProxyInstance(
                Client.class.getClassLoader(), new Class<?>[] {Client.class}, (proxy, method, arguments) -> {
                    hear(method.getName(), arguments);
                    return method.isDefault()
                            ? InvocationHandler.invokeDefault(proxy, method, arguments)
                            : method.invoke(LookupsTest.deafClient(), arguments);
                });
        session = core.open(Objects.requireNonNull(core.authenticate(TestVenue.KEY)), 1, List.of(), client);
    }

    RequestNote read(Action action) {
        String symbol = Objects.requireNonNull(core.instruments().byId(action.instrument))
                .symbol();
        var own = new SpelledId(action.account, symbol, action.clientId);
        return notebook.note(core, own, action.hasRef() ? action.refId : null, null);
    }

    void shed(Action action) {
        read(action).onUnsent(core);
    }

    void send(Action action) {
        send(action, read(action));
    }

    void send(Action action, @Nullable RequestNote note) {
        sent.add(action.clientId.toString());
        session.submit(sent.size() - 1, action, false, session.deadlineFromNow().expireAt(Long.MAX_VALUE / 2), note);
    }

    private void hear(String call, Object[] arguments) {
        switch (call) {
            case "onAnswer", "onOriginalAck" -> notebook.onAck(core, (EventReader) arguments[1], true);
            case "onAck" -> {
                var event = (EventReader) arguments[0];
                notebook.onAck(core, event, false);
                answers.add(event.action.clientId + " acked");
            }
            case "onInvalid" -> answers.add(idOf(arguments[0]) + " invalid");
            case "onUnknown" -> answers.add(idOf(arguments[0]) + " unknown");
            case "onReject" -> answers.add(idOf(arguments[0]) + " " + arguments[1]);
            default -> {}
        }
    }

    private String idOf(Object request) {
        return sent.get(((Long) request).intValue());
    }
}
