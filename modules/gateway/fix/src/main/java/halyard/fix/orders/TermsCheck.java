package halyard.fix.orders;

import halyard.fix.reports.Order;
import halyard.fix.reports.OrderQueries;
import halyard.fix.reports.Orders;
import halyard.fix.resume.Marks;
import halyard.fix.session.SessionContext;
import halyard.gateway.core.names.RequestNote;
import halyard.gateway.core.orders.Lookup;
import halyard.gateway.core.orders.Name;
import halyard.gateway.core.session.Session;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.OrderStatus;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Compares a replace's {@link Terms} with its order's, and notes a misfit. */
final class TermsCheck {
    private final SessionContext context;
    private final Session session;
    private final Marks marks;
    private final Orders orders;
    private final OrderQueries queries;
    private final Function<Name, @Nullable Request> unanswered;

    TermsCheck(
            SessionContext context,
            Session session,
            Marks marks,
            Orders orders,
            OrderQueries queries,
            Function<Name, @Nullable Request> unanswered) {
        this.context = context;
        this.session = session;
        this.marks = marks;
        this.orders = orders;
        this.queries = queries;
        this.unanswered = unanswered;
    }

    /** Its terms are null once they have been compared. The primary then sees to it that it reaches no other order. */
    void begin(Request replace, RequestNote note) {
        Terms terms = replace.terms;
        if (terms == null) {
            return;
        }
        Action action = replace.action;
        Name name = context.server()
                .sharedCaches
                .name(action.account, action.instrument, note.basis().named());
        Order known = orders.anyNamed(name);
        Request first = unanswered.apply(name);
        Action coming = first != null && first.action.kind == ActionKind.NEW ? first.action : null;
        // A stop may have been triggered since its last report, or be coming as a repeat, so only the venue can say
        // that it is parked.
        if (known != null && known.timeInForce != null && !terms.dropTheStopOf(known.terms)) {
            note.expect(known.name.id);
            end(replace, terms, terms.fit(known.side, known.timeInForce, known.terms));
        } else if (coming != null && !terms.dropTheStopOf(coming.terms())) {
            note.expect(name.id);
            end(replace, terms, terms.fit(coming.side, coming.timeInForce, coming.terms()));
        } else {
            queries.ask(action, note.basis(), () -> !replace.released, (status, state) -> {
                boolean open = status == OrderStatus.OPEN;
                note.expect(state.clientId);
                boolean mayYetCome = status == OrderStatus.UNKNOWN || status == OrderStatus.RESERVED;
                if (mayYetCome && marks.of(action.instrument).hasLevel7()) {
                    note.expectNoOrder();
                }
                boolean fits = open
                        ? terms.fit(state.side, state.timeInForce(), state.details.terms)
                        : coming == null || !mayYetCome;
                end(replace, terms, fits);
            });
            if (replace.resubmission) {
                context.server().stir(() -> passIfRepeat(replace, terms));
            }
        }
    }

    /** A repeat is owed its first outcome even while no query is answered. */
    private void passIfRepeat(Request replace, Terms terms) {
        Lookup.ifUsed(session, replace.action, () -> {
            end(replace, terms, true);
            context.stir().run();
        });
    }

    private static void end(Request replace, Terms terms, boolean fit) {
        replace.terms = null;
        replace.misfit = fit ? null : new Request.Flaw(Terms.problem(), terms.echo());
    }
}
