package halyard.fix.orders;

import halyard.events.EventReader;
import halyard.fix.reports.Order;
import halyard.fix.session.SessionContext;
import halyard.gateway.orders.Lookup;
import halyard.gateway.session.Session;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.RejectCause;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Finds out what is true before an invalid request is refused, because the refusal states an order's status. A ClOrdID
 * that was used before gets its first reports, and a cancel or replace gets the status of the order that it names.
 */
final class InvalidRequests {
    private final SessionContext context;
    private final Session session;
    private final Requests requests;
    private final Refusals refusals;
    private final ArrayDeque<Request> waiting = new ArrayDeque<>();
    /** A lookup's listener may not call the core itself. */
    private final ArrayDeque<Runnable> nextSteps = new ArrayDeque<>();

    InvalidRequests(SessionContext context, Session session, Requests requests, Refusals refusals) {
        this.context = context;
        this.session = session;
        this.requests = requests;
        this.refusals = refusals;
    }

    void add(Request request) {
        if (requests.setAside(request)) {
            waiting.add(request);
            context.stir().run();
        }
    }

    /** Returns whether any still wait for an earlier request's answer. */
    boolean advance() {
        for (Request next = waiting.peek(); next != null && !requests.awaitsEarlier(next); next = waiting.peek()) {
            Request request = waiting.remove();
            lookUp(request, request.action.clientId, first -> repeat(request, first), () -> seekOrder(request));
        }
        while (!nextSteps.isEmpty()) {
            nextSteps.remove().run();
        }
        return !waiting.isEmpty();
    }

    private void repeat(Request request, Action first) {
        requests.take(request.number);
        if (first.isQuote()) {
            // A quote has no reports to repeat, and an OrdStatus would be taken for that of its sides.
            refusals.invalid(request, Objects.requireNonNull(request.flaw).problem().text);
            return;
        }
        var again = new Request(request.number, request.type, request.deadline);
        again.action.set(first);
        again.action.reservation = false;
        again.resubmission = true;

        requests.add(again, request.arrivedNs);
    }

    private void seekOrder(Request request) {
        if (request.namedId == null || request.namedId.isEmpty()) {
            requests.take(request.number);
            refusals.invalid(request, Order.REJECTED, 0);
        } else {
            requests.askAboutOrder(request);
        }
    }

    private void lookUp(Request request, ClientId id, Consumer<Action> ifUsed, Runnable ifFree) {
        if (id.isEmpty()) {
            later(request, ifFree);
            return;
        }
        session.lookUp(Lookup.probe(request.action, id), new Lookup() {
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
        context.stir().run();
    }
}
