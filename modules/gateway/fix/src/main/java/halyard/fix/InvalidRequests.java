package halyard.fix;

import halyard.events.EventReader;
import halyard.gateway.core.Lookup;
import halyard.gateway.core.Session;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.RejectCause;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Finds out what is true before an invalid request is refused, because the refusal states an order's status. A ClOrdID
 * that was used before gets its first reports, and a cancel or replace gets the status of the order that it names.
 */
final class InvalidRequests {
    private final Seat seat;
    private final Session session;
    private final Orders orders;
    private final Requests requests;
    private final Refusals refusals;
    private final ArrayDeque<Request> waiting = new ArrayDeque<>();
    /** A lookup's listener may not call the core itself. */
    private final ArrayDeque<Runnable> nextSteps = new ArrayDeque<>();

    InvalidRequests(Seat seat, Session session, Orders orders, Requests requests, Refusals refusals) {
        this.orders = orders;
        this.seat = seat;
        this.session = session;
        this.requests = requests;
        this.refusals = refusals;
    }

    void add(Request request) {
        if (requests.setAside(request)) {
            waiting.add(request);
            seat.stir().run();
        }
    }

    /** Returns whether any still wait for an earlier request's answer. */
    boolean advance() {
        for (Request next = waiting.peek(); next != null && !requests.awaitsEarlier(next); next = waiting.peek()) {
            Request request = waiting.remove();
            if (request.action.clientId.equals(request.namedId)) {
                later(request, () -> seekOrder(request)); // No earlier request can have been this one.
            } else {
                lookUp(request, request.action.clientId, first -> repeat(request, first), () -> seekOrder(request));
            }
        }
        while (!nextSteps.isEmpty()) {
            nextSteps.remove().run();
        }
        return !waiting.isEmpty();
    }

    private void repeat(Request request, Action first) {
        requests.take(request.number);
        var again = new Request(request.number, request.type);
        again.action.set(first);
        again.action.reservation = false;
        again.resubmission = true;
        again.expiresNs = request.expiresNs;
        requests.add(again, request.arrivedNs);
    }

    private void seekOrder(Request request) {
        if (request.namedId == null) {
            refuse(request);
        } else {
            lookUp(request, request.namedId, named -> askStatus(request, named), () -> refuse(request));
        }
    }

    /** {@link Desk#onOrderStatus} sends the refusal. */
    private void askStatus(Request request, Action named) {
        ClientId firstId = named.hasRef() ? named.refId : named.clientId;
        session.queryOrder(request.number, named.account, named.instrument, firstId);
    }

    private void refuse(Request request) {
        requests.take(request.number);
        Order meant = request.namedId == null ? null : orders.elsewhere(request.action, request.namedId);
        refusals.invalid(request, meant == null ? Order.REJECTED : meant.status, 0);
    }

    private void lookUp(Request request, ClientId id, Consumer<Action> ifUsed, Runnable ifFree) {
        if (id.isEmpty()) {
            later(request, ifFree);
            return;
        }
        var probe = new Action();
        probe.kind = ActionKind.CANCEL;
        probe.account = request.action.account;
        probe.instrument = request.action.instrument;
        probe.clientId.set(id);
        probe.refId.set(id);
        session.lookUp(probe, new Lookup() {
            @Override
            public void onFound(EventReader event) {
                var found = new Action();
                found.set(event.action);
                later(request, () -> ifUsed.accept(found));
            }

            @Override
            public void onMissing() {
                later(request, ifFree);
            }

            @Override
            public void onFailed(RejectCause cause) {
                if (requests.take(request.number) != null) {
                    refusals.retry(request, cause, Refusals.RETRY_AFTER_MS, null);
                }
            }
        });
    }

    private void later(Request request, Runnable step) {
        nextSteps.add(() -> {
            if (requests.isUnanswered(request)) {
                step.run();
            }
        });
        seat.stir().run();
    }
}
