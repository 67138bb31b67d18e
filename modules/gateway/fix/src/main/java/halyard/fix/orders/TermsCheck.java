package halyard.fix.orders;

import halyard.fix.reports.Order;
import halyard.fix.reports.OrderQueries;
import halyard.fix.reports.Orders;
import halyard.fix.session.SessionContext;
import halyard.gateway.orders.Lookup;
import halyard.gateway.orders.Name;
import halyard.gateway.session.Session;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.OrderStatus;
import halyard.shardprotocol.Naming;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Compares a replace's {@link Terms} with its order's, and notes a misfit. */
final class TermsCheck {
    private final SessionContext context;
    private final Session session;
    private final Orders orders;
    private final OrderQueries queries;
    private final Function<Name, @Nullable Request> unanswered;

    TermsCheck(
            SessionContext context,
            Session session,
            Orders orders,
            OrderQueries queries,
            Function<Name, @Nullable Request> unanswered) {
        this.context = context;
        this.session = session;
        this.orders = orders;
        this.queries = queries;
        this.unanswered = unanswered;
    }

    /** Its terms are null once they have been compared. The primary then sees to it that it reaches no other order. */
    void begin(Request replace, Naming naming) {
        Terms terms = replace.terms;
        if (terms == null) {
            return;
        }
        Action action = replace.action;
        Name name = orders.sharedCaches.name(action.account, action.instrument, naming.earliestId());
        Order known = orders.anyNamed(name);
        Request first = unanswered.apply(name);
        Action coming = first != null && first.action.kind == ActionKind.NEW ? first.action : null;
        // A stop may have been triggered since its last report, or be coming as a repeat, so only the venue can say
        // that it is parked.
        if (known != null && known.timeInForce != null && !terms.dropTheStopOf(known.terms)) {
            naming.checked.set(known.name.id);
            end(replace, terms, terms.fit(known.side, known.timeInForce, known.terms));
        } else if (coming != null && !terms.dropTheStopOf(coming.terms())) {
            naming.checked.set(name.id);
            end(replace, terms, terms.fit(coming.side, coming.timeInForce, coming.terms()));
        } else {
            queries.ask(action, questionOf(action, naming), () -> !replace.released, (status, state) -> {
                boolean open = status == OrderStatus.OPEN;
                boolean mayYetCome = status == OrderStatus.UNKNOWN || status == OrderStatus.RESERVED;
                naming.checked.set(state.clientId);
                naming.checkedNoOrder = mayYetCome;
                boolean fits = open
                        ? terms.fit(state.side, state.timeInForce(), state.details.terms)
                        : coming == null || !mayYetCome;
                end(replace, terms, fits);
            });
            if (replace.resubmission) {
                context.thread().stir(() -> passIfRepeat(replace, terms));
            }
        }
    }

    /** A reference that is still on its way means nothing yet, but is likely to mean what its root does. */
    private Naming questionOf(Action scope, Naming naming) {
        Name reference = orders.sharedCaches.name(scope.account, scope.instrument, naming.reference);
        return unanswered.apply(reference) == null ? naming : Naming.of(naming.earliestId());
    }

    /** A repeat is owed its first outcome even while no query is answered. */
    private void passIfRepeat(Request replace, Terms terms) {
        session.lookUp(Lookup.probe(replace.action, replace.action.clientId), Lookup.ifFound(() -> {
            end(replace, terms, true);
            context.stir().run();
        }));
    }

    private void end(Request replace, Terms terms, boolean fit) {
        replace.terms = null;
        replace.misfit = fit
                ? null
                : new Request.Flaw(
                        Terms.problem(), Echo.of(context.thread().spareReader.readAgain(terms.frame())));
    }
}
