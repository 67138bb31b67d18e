package halyard.fix.orders;

import com.paritytrading.philadelphia.FIXMessage;
import halyard.events.EventReader;
import halyard.fix.reports.Order;
import halyard.fix.reports.Orders;
import halyard.fix.resume.FailedIds;
import halyard.fix.session.SessionContext;
import halyard.fix.wire.MsgType;
import halyard.fix.wire.Tag;
import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.names.Notebook;
import halyard.gateway.core.names.RequestNote;
import halyard.gateway.core.names.SpelledId;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.venue.Instrument;
import org.jspecify.annotations.Nullable;

/**
 * Notes a connection's messages as they are read: whatever becomes of one, a later one may name its order by its ClOrdID.
 * An invalid one counts only for this connection, and one that may be sent again counts for the firm.
 */
final class ChainNotes {
    private final SessionContext context;
    private final GatewayCore core;
    private final Orders orders;
    private final RequestReader reader;
    private final Notebook notebook;
    private final FailedIds failedIds;

    ChainNotes(SessionContext context, Orders orders, RequestReader reader, FailedIds failedIds) {
        this.failedIds = failedIds;
        this.context = context;
        this.orders = orders;
        this.reader = reader;
        core = context.core();
        notebook = context.server()
                .sharedCaches
                .notes
                .notebookOf(context.login().firm().id());
    }

    /** For any request but a mass cancel. */
    RequestNote note(Request request) {
        RequestNote note = write(request);
        failedIds.onNoted(note);
        return note;
    }

    private RequestNote write(Request request) {
        Action action = request.action;
        var own = new SpelledId(
                action.account, context.instrument(action.instrument).symbol(), action.clientId);
        ClientId named = action.hasRef() ? action.refId : request.namedId;
        ClientId firstId = named == null ? null : reportedFirstId(own, named);
        if (!request.isQuestion()) {
            RequestNote note = notebook.note(core, own, named, firstId);
            failedIds.onIdUsed(own, request.number, note);
            return note;
        }
        if (request.flaw != null && !own.id().isEmpty()) {
            if (request.isAction()) {
                failedIds.onIdUsed(own, request.number, null);
            }
            if (named != null && !named.isEmpty()) {
                return notebook.noteForItself(core, own, named, firstId);
            }
            notebook.onIdTaken(core, own);
        }
        return notebook.question(core, own, named, firstId);
    }

    /** For a message that could not be made a request. */
    void noteUnread(FIXMessage message, boolean awaitsListing) {
        SpelledId own = reader.ownId(message);
        if (own == null) {
            return;
        }
        failedIds.onIdUsed(own, 0, null);
        ClientId named = Echo.amends(MsgType.of(message)) ? RequestReader.idOrEmpty(message, Tag.ORIG_CL_ORD_ID) : null;
        if (named == null || named.isEmpty()) {
            notebook.onIdTaken(core, own);
        } else if (awaitsListing) {
            RequestNote note = notebook.note(core, own, named, null);
            note.onUnsent(core);
            failedIds.onFailedUnlisted(note);
        } else {
            failedIds.onNoted(notebook.noteForItself(core, own, named, reportedFirstId(own, named)));
        }
    }

    /** For a request that is being answered, with an ack or not. */
    void onAnswered(Request request, RequestNote note) {
        note.onUnsent(core);
        if (note.isAmendment()
                && !request.isQuestion()
                && request.misfit == null
                && note.hasFailed(context.server().loop.recentNanoTime())) {
            failedIds.onFailed(note, request.action.instrument, request.number);
        }
    }

    void onInvalid(RequestNote note) {
        notebook.keepToItself(core, note);
    }

    void onAck(EventReader event, boolean isOriginal) {
        notebook.onAck(core, event, isOriginal);
    }

    void close() {
        notebook.close();
    }

    private @Nullable ClientId reportedFirstId(SpelledId scope, ClientId named) {
        Instrument instrument = core.instruments().bySymbol(scope.symbol());
        Order order = instrument == null
                ? null
                : orders.anyNamed(context.server().sharedCaches.name(scope.account(), instrument.id(), named));
        return order == null ? null : order.name.id;
    }
}
