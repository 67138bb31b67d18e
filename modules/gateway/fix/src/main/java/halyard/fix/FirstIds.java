package halyard.fix;

import halyard.events.EventReader;
import halyard.gateway.core.ChainResolver;
import halyard.gateway.core.Lookup;
import halyard.gateway.core.Session;
import halyard.orders.Action;
import halyard.orders.RejectCause;

/** FIX names an order by its latest ClOrdID, and the venue by its first. This finds the first for a session's requests. */
final class FirstIds {
    final InvalidIds invalidIds;

    private final Seat seat;
    private final Session session;
    private final Orders orders;
    private final ChainResolver chains;

    FirstIds(Seat seat, Session session, Orders orders) {
        this.seat = seat;
        this.session = session;
        this.orders = orders;
        chains = seat.server().memory.chains;
        invalidIds = new InvalidIds(seat.server().memory);
    }

    /** Whatever becomes of a request, a later one may name its order by its ID. */
    void note(Request request) {
        if (request.flaw != null && request.action.hasRef()) {
            invalidIds.add(request.action);
        } else if (request.isAction()) {
            chains.note(seat.core(), session, request.action);
        }
    }

    /** For an amendment that was noted, and has turned out to be invalid. */
    void withdraw(Request request) {
        chains.forget(session, request.action);
    }

    /** Returns whether the reports have shown the order, so that no search is needed. */
    boolean takeFromReports(Request request) {
        Action action = request.action;
        Order order = orders.anyNamed(seat.server().memory.name(action.account, action.instrument, action.refId));
        if (order != null) {
            action.refId.set(order.name.id);
        }
        return order != null;
    }

    /** Notes an amendment, and starts its search. */
    void follow(Request amendment, Runnable onOver) {
        amendment.search = chains.follow(seat.core(), session, amendment.action, invalidIds::earlierId, onOver);
    }

    void seek(Request question) {
        question.search = chains.seek(seat.core(), session, question.action, invalidIds::earlierId, seat.stir());
    }

    void lookAgainIfFailed(Request cancel) {
        if (cancel.search != null && cancel.search.failure() != null) {
            cancel.search.tryAgain();
        } else if (cancel.awaitsLookup && cancel.failure != null) {
            lookUpOwnId(cancel);
        }
    }

    /** For a request that is not to be sequenced now. If it was before, its ack has the first ID. */
    void lookUpOwnId(Request request) {
        request.awaitsLookup = true;
        request.failure = null;
        session.lookUp(Lookup.probe(request.action, request.action.clientId), new Lookup() {
            @Override
            public void onFound(EventReader event) {
                if (event.action.hasRef() && request.namedId != null) {
                    request.action.refId.set(event.action.refId);
                }
                end();
            }

            @Override
            public void onMissing() {
                request.missing = true;
                end();
            }

            @Override
            public void onFailed(RejectCause cause) {
                request.failure = cause;
            }

            private void end() {
                request.awaitsLookup = false;
                seat.stir().run();
            }
        });
    }
}
