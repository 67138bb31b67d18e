package halyard.gateway.binary;

import static halyard.gateway.binary.RequestFrame.BLOCK_AT;
import static halyard.gateway.binary.RequestFrame.ID_PREFIX;

import halyard.clientprotocol.TermsFields;
import halyard.clientprotocol.sbe.BarrierDecoder;
import halyard.clientprotocol.sbe.Bool;
import halyard.clientprotocol.sbe.CancelOnDisconnectDecoder;
import halyard.clientprotocol.sbe.CloseCode;
import halyard.clientprotocol.sbe.GenerationDecoder;
import halyard.clientprotocol.sbe.KindCode;
import halyard.clientprotocol.sbe.ListingRequestDecoder;
import halyard.clientprotocol.sbe.MassCancelDecoder;
import halyard.clientprotocol.sbe.MassQuoteDecoder;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import halyard.clientprotocol.sbe.OpenOrdersRequestDecoder;
import halyard.clientprotocol.sbe.OrderStatusRequestDecoder;
import halyard.clientprotocol.sbe.RiskChangeRequestDecoder;
import halyard.clientprotocol.sbe.RiskRequestDecoder;
import halyard.clientprotocol.sbe.StartFromDecoder;
import halyard.clientprotocol.sbe.SubmitDecoder;
import halyard.clientprotocol.sbe.SubmitWithTermsDecoder;
import halyard.clientprotocol.sbe.SubscribeDecoder;
import halyard.clientprotocol.sbe.UnsubscribeDecoder;
import halyard.gateway.base.Deadline;
import halyard.gateway.orders.IdTexts;
import halyard.gateway.reports.Cursor;
import halyard.gateway.session.Session;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.MassCancel;
import halyard.orders.OrderTerms;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import java.util.ArrayList;
import org.agrona.DirectBuffer;
import org.agrona.collections.IntArrayList;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Turns the frames of a client that has logged on into calls on its session. */
final class RequestReader {

    private static final ActionKind[] KINDS = ActionKind.values();
    private static final Side[] SIDES = Side.values();
    private static final TimeInForce[] TIMES_IN_FORCE = TimeInForce.values();
    private static final MassCancel.Scope[] SCOPES = MassCancel.Scope.values();

    final RequestFrame latest = new RequestFrame();

    private final MessageHeaderDecoder header = latest.header;
    private final FixedFields submit = new FixedFields();
    private final Action action = new Action();
    private final OrderTerms terms = new OrderTerms();
    private final QuoteReader quotes = new QuoteReader();
    private final IdTexts ids = new IdTexts();
    private final Deadline deadline = new Deadline();
    private DirectBuffer frame = new UnsafeBuffer();

    void dispatch(Session session, Requester connection) {
        frame = latest.bytes;
        switch (latest.template) {
            case SubmitDecoder.TEMPLATE_ID, SubmitWithTermsDecoder.TEMPLATE_ID -> submit(session, connection);
            case MassQuoteDecoder.TEMPLATE_ID -> quotes.dispatch(frame, header, session, connection);
            case OrderStatusRequestDecoder.TEMPLATE_ID -> {
                var query = new OrderStatusRequestDecoder().wrapAndApplyHeader(frame, 0, header);
                readId(query.limit(), action.clientId);
                session.queries.order(
                        query.request(),
                        query.account(),
                        query.instrument(),
                        action.clientId,
                        connection.stamp(deadline));
            }
            case OpenOrdersRequestDecoder.TEMPLATE_ID -> {
                var query = new OpenOrdersRequestDecoder().wrapAndApplyHeader(frame, 0, header);
                session.queries.openOrders(
                        query.request(), query.account(), query.instrument(), connection.stamp(deadline));
            }
            case SubscribeDecoder.TEMPLATE_ID -> subscribe(session, connection);
            case UnsubscribeDecoder.TEMPLATE_ID -> session.feed.unsubscribe();
            case StartFromDecoder.TEMPLATE_ID -> {
                var start = new StartFromDecoder().wrapAndApplyHeader(frame, 0, header);
                session.start.endDeferral(start.firstLogon());
            }
            case RiskChangeRequestDecoder.TEMPLATE_ID ->
                connection
                        .risk()
                        .onChange(
                                new RiskChangeRequestDecoder().wrapAndApplyHeader(frame, 0, header),
                                latest.tagAt(RiskChangeRequestDecoder.attemptTagEncodingOffset()),
                                connection.stamp(deadline));
            case RiskRequestDecoder.TEMPLATE_ID ->
                connection
                        .risk()
                        .onQuestion(
                                new RiskRequestDecoder().wrapAndApplyHeader(frame, 0, header),
                                connection.stamp(deadline));
            case MassCancelDecoder.TEMPLATE_ID -> massCancel(session, connection);
            case CancelOnDisconnectDecoder.TEMPLATE_ID ->
                closeFor(
                        session.tenure.cancelOnDisconnect(new CancelOnDisconnectDecoder()
                                .wrapAndApplyHeader(frame, 0, header)
                                .graceMs()),
                        connection);
            case GenerationDecoder.TEMPLATE_ID -> {
                var in = new GenerationDecoder().wrapAndApplyHeader(frame, 0, header);
                closeFor(session.tenure.take(in.generation()), connection);
            }
            case BarrierDecoder.TEMPLATE_ID -> {
                var barrier = new BarrierDecoder().wrapAndApplyHeader(frame, 0, header);
                session.barrier(barrier.request(), barrier.shard(), connection.stamp(deadline));
            }
            case ListingRequestDecoder.TEMPLATE_ID -> {
                var in = new ListingRequestDecoder().wrapAndApplyHeader(frame, 0, header);
                connection.completeListing(in.request(), connection.stamp(deadline));
            }
            default -> {} // A Ping has done its work by arriving.
        }
    }

    /** A client must not trade on in the belief that it has an option. */
    private static void closeFor(@Nullable String problem, Requester connection) {
        if (problem != null) {
            connection.close(CloseCode.MALFORMED, problem);
        }
    }

    private void submit(Session session, Requester connection) {
        // A SubmitWithTerms begins with the same fields.
        int blockLength = header.blockLength();
        long request = submit.wrap(frame, BLOCK_AT, blockLength).getLong(SubmitDecoder.requestEncodingOffset());
        String problem = codeProblem();
        problem = problem == null ? readTerms() : problem;
        if (problem != null) {
            connection.onInvalid(request, problem);
            return;
        }
        action.kind = KINDS[submit.getCode(SubmitDecoder.kindEncodingOffset())];
        boolean resubmission = submit.getCode(SubmitDecoder.resubmissionEncodingOffset()) != 0;
        long deadlineNs = submit.getLong(SubmitDecoder.deadlineNsEncodingOffset());
        if (connection.isBehind() && !action.kind.isUrgent() && connection.sheds(request, resubmission, deadlineNs)) {
            return;
        }
        boolean isNew = action.kind == ActionKind.NEW;
        action.side = isNew ? SIDES[submit.getCode(SubmitDecoder.sideEncodingOffset())] : Side.BUY;
        action.timeInForce =
                isNew ? TIMES_IN_FORCE[submit.getCode(SubmitDecoder.timeInForceEncodingOffset())] : TimeInForce.GTC;
        action.account = submit.getInt(SubmitDecoder.accountEncodingOffset());
        action.instrument = submit.getInt(SubmitDecoder.instrumentEncodingOffset());
        action.price = submit.getLong(SubmitDecoder.priceEncodingOffset());
        action.quantity = submit.getLong(SubmitDecoder.quantityEncodingOffset());
        action.attemptTag = submit.getInt(SubmitDecoder.attemptTagEncodingOffset());
        int texts = BLOCK_AT + blockLength;
        int refId = readId(texts, action.clientId);
        int end = isNew ? refId + ID_PREFIX : readId(refId, action.refId);
        boolean hasStrayRef = isNew && frame.getByte(refId) != 0;
        connection.stamp(deadline);
        session.submitWithTexts(
                request,
                action,
                resubmission,
                deadlineNs == 0 ? deadline : deadline.expireAt(deadlineNs),
                hasStrayRef ? IdTexts.NONE : ids.wrap(frame, texts, end - texts));
    }

    private void massCancel(Session session, Requester connection) {
        var message = new MassCancelDecoder().wrapAndApplyHeader(frame, 0, header);
        long tag = latest.tagAt(MassCancelDecoder.attemptTagEncodingOffset());
        String problem = message.scopeRaw() >= SCOPES.length
                ? "the scope must be 0 to " + (SCOPES.length - 1)
                : Frames.problemOfWideTag(tag);
        if (problem != null) {
            connection.onInvalid(message.request(), problem);
            return;
        }
        readId(message.limit(), action.clientId);
        session.massCancel(
                message.request(),
                new MassCancel(SCOPES[message.scopeRaw()], message.target(), message.instrument(), action.clientId)
                        .marked(tag),
                connection.stamp(deadline));
    }

    private @Nullable String readTerms() {
        if (latest.template == SubmitDecoder.TEMPLATE_ID) {
            action.clearTerms();
            return null;
        }
        String problem = TermsFields.read(frame, BLOCK_AT + SubmitWithTermsDecoder.stopPriceEncodingOffset(), terms);
        action.setTerms(terms);
        return problem;
    }

    private @Nullable String codeProblem() {
        String problem = Frames.problemOfTag(submit.getInt(SubmitDecoder.attemptTagEncodingOffset()));
        if (problem != null) {
            return problem;
        }
        if (submit.getCode(SubmitDecoder.kindEncodingOffset()) >= KINDS.length) {
            return "the kind must be 0 to 3";
        }
        if (submit.getCode(SubmitDecoder.resubmissionEncodingOffset()) > 1) {
            return "resubmission must be 0 or 1";
        }
        if (submit.getCode(SubmitDecoder.kindEncodingOffset()) != KindCode.NEW.value()) {
            return null;
        }
        if (submit.getCode(SubmitDecoder.sideEncodingOffset()) >= SIDES.length) {
            return "the side must be 0 or 1";
        }
        return submit.getCode(SubmitDecoder.timeInForceEncodingOffset()) >= TIMES_IN_FORCE.length
                ? "the time in force must be 0 to 5"
                : null;
    }

    private void subscribe(Session session, Requester connection) {
        var subscribe = new SubscribeDecoder().wrapAndApplyHeader(frame, 0, header);
        if (subscribe.snapshotRaw() > 1) {
            connection.onInvalid(subscribe.request(), "snapshot must be 0 or 1");
            return;
        }
        var instruments = new IntArrayList();
        for (var entry : subscribe.instruments()) {
            instruments.addInt(entry.instrument());
        }
        var cursors = new ArrayList<Cursor>();
        for (var cursor : subscribe.cursors()) {
            cursors.add(new Cursor(cursor.shard(), cursor.position(), 0, cursor.era(), cursor.seen()));
        }
        int[] wanted = instruments.toIntArray();
        if (!session.holdsNothing() || session.feed.problemOf(cursors) != null || !connection.leavesForFeed()) {
            session.feed.subscribe(subscribe.request(), wanted, cursors, subscribe.snapshot() == Bool.YES);
            connection.sendHeartbeat();
        }
    }

    /** Leaves the ID empty if the text is no ID. Returns where the next field starts. */
    private int readId(int field, ClientId id) {
        int length = frame.getByte(field) & 0xFF;
        id.setText(frame, field + ID_PREFIX, length);
        return field + ID_PREFIX + length;
    }
}
