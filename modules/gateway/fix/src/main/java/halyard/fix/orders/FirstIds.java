package halyard.fix.orders;

import com.paritytrading.philadelphia.FIXMessage;
import halyard.events.EventReader;
import halyard.fix.orders.InvalidIds.ScopedId;
import halyard.fix.reports.Order;
import halyard.fix.reports.Orders;
import halyard.fix.session.SessionContext;
import halyard.fix.wire.MsgType;
import halyard.fix.wire.Tag;
import halyard.gateway.core.orders.Attempted;
import halyard.gateway.core.orders.ChainResolver;
import halyard.gateway.core.orders.Lookup;
import halyard.gateway.core.session.Session;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.RejectCause;
import halyard.venue.Instrument;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** FIX names an order by its latest ClOrdID, and the venue by its first. This finds the first for a session's requests. */
final class FirstIds {
    private final SessionContext context;
    private final Session session;
    private final Orders orders;
    private final OpenRequests open;
    private final ChainResolver chains;
    private final RequestReader reader;
    private final InvalidIds invalidIds;
    private final InvalidIds unplacedIds;

    FirstIds(SessionContext context, Session session, Orders orders, OpenRequests open, RequestReader reader) {
        this.open = open;
        this.reader = reader;
        this.context = context;
        this.session = session;
        this.orders = orders;
        chains = context.server().sharedCaches.chains;
        invalidIds = new InvalidIds(context.server().sharedCaches);
        unplacedIds = context.server()
                .sharedCaches
                .unplacedIdsOf(context.login().firm().id());
    }

    /** Whatever becomes of a request, a later one may name its order by its ID. */
    void note(Request request) {
        Action action = request.action;
        if (request.flaw != null && action.hasRef()) {
            addAlias(invalidIds, inScopeOf(action, action.clientId), action.refId, meaningOfRef(action));
        } else if (request.isAction()) {
            ClientId given = Objects.requireNonNullElse(request.namedId, action.refId);
            chains.note(
                    context.core(),
                    context.login().firm().id(),
                    action,
                    given,
                    action.hasRef() ? meaningOfRef(action) : null);
        }
    }

    /** For every message about an order, before it is read: its ClOrdID no longer names what it did. */
    void forgetEarlierUse(FIXMessage message) {
        ScopedId own = invalidIds.isEmpty() && unplacedIds.isEmpty() ? null : reader.ownId(message);
        if (own != null) {
            Action action = actionWith(own);
            long position = action == null ? Attempted.NO_POSITION : ChainResolver.positionOf(context.core(), action);
            invalidIds.forget(own, position);
            unplacedIds.forget(own, position);
        }
    }

    /** Like {@link #note}, for a message that could not be made a request. */
    void noteUnread(FIXMessage message, boolean awaitsListing) {
        ScopedId own = reader.ownId(message);
        if (own == null) {
            return;
        }
        Action action = actionWith(own);
        if (Echo.amends(MsgType.of(message))) {
            ClientId named = RequestReader.idOrEmpty(message, Tag.ORIG_CL_ORD_ID);
            Attempted via = action == null
                    ? aliasOf(new ScopedId(own.account(), own.symbol(), named))
                    : meaningOfRef(Lookup.probe(action, named));
            addAlias(awaitsListing ? unplacedIds : invalidIds, own, named, via);
        } else if (action != null) {
            // A rejected amendment with this ID would otherwise still lead to its order.
            chains.onIdTaken(context.core(), session, action);
        }
    }

    /** {@code via} is what the named ID means now. */
    private void addAlias(InvalidIds aliases, ScopedId own, ClientId named, @Nullable Attempted via) {
        if (own.id().isEmpty() || named.isEmpty()) {
            return;
        }
        Attempted alias = ChainResolver.alias(context.core(), named, via);
        Action action = actionWith(own);
        boolean isUnderWay = (action == null || own.account() == ScopedId.ANY_ACCOUNT)
                ? open.hasOrderWithId(own.id())
                : open.newest(action, own.id()) != null;
        if (isUnderWay) {
            alias.contest(context.core());
        }
        aliases.add(own, alias);
    }

    /** Null if its symbol is not listed. */
    private @Nullable Action actionWith(ScopedId own) {
        Instrument instrument = context.core().instruments().bySymbol(own.symbol());
        if (instrument == null) {
            return null;
        }
        var action = new Action();
        action.account = own.account();
        action.instrument = instrument.id();
        action.clientId.set(own.id());
        return action;
    }

    void clear() {
        invalidIds.clear();
    }

    /** For an amendment that was noted, and has turned out to be invalid. */
    void withdraw(Request request) {
        chains.forget(session, request.action);
    }

    /** Returns whether the reports have shown the order, so that no search is needed. */
    boolean takeFromReports(Request request) {
        Action action = request.action;
        Order order =
                orders.anyNamed(context.server().sharedCaches.name(action.account, action.instrument, action.refId));
        if (order != null) {
            action.refId.set(order.name.id);
        }
        return order != null;
    }

    /** Notes an amendment, and starts its search. */
    void follow(Request amendment, Runnable onOver) {
        amendment.search = chains.follow(context.core(), session, amendment.action, this::aliasNamedBy, onOver);
    }

    void seek(Request question) {
        question.search = chains.seek(context.core(), session, question.action, this::aliasNamedBy, context.stir());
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
                context.stir().run();
            }
        });
    }

    private @Nullable Attempted meaningOfRef(Action action) {
        boolean isReported =
                orders.anyNamed(context.server().sharedCaches.name(action.account, action.instrument, action.refId))
                        != null;
        return isReported
                ? null
                : chains.meaningOf(context.core(), context.login().firm().id(), action, this::aliasNamedBy);
    }

    private @Nullable Attempted aliasNamedBy(Action action) {
        return invalidIds.isEmpty() && unplacedIds.isEmpty() ? null : aliasOf(inScopeOf(action, action.refId));
    }

    private @Nullable Attempted aliasOf(ScopedId named) {
        Attempted alias = invalidIds.meaningOf(named);
        return alias != null ? alias : unplacedIds.meaningOf(named);
    }

    private ScopedId inScopeOf(Action action, ClientId id) {
        return new ScopedId(
                action.account, context.instrument(action.instrument).symbol(), id);
    }
}
