package halyard.gateway.binary;

import halyard.clientprotocol.Layout;
import halyard.clientprotocol.TermsFields;
import halyard.clientprotocol.sbe.BarrierDecoder;
import halyard.clientprotocol.sbe.Bool;
import halyard.clientprotocol.sbe.CancelOnDisconnectDecoder;
import halyard.clientprotocol.sbe.CloseCode;
import halyard.clientprotocol.sbe.GenerationDecoder;
import halyard.clientprotocol.sbe.KindCode;
import halyard.clientprotocol.sbe.LogonDecoder;
import halyard.clientprotocol.sbe.MassCancelDecoder;
import halyard.clientprotocol.sbe.MassQuoteDecoder;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import halyard.clientprotocol.sbe.OpenOrdersRequestDecoder;
import halyard.clientprotocol.sbe.OrderStatusRequestDecoder;
import halyard.clientprotocol.sbe.PingDecoder;
import halyard.clientprotocol.sbe.PollDecoder;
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
import halyard.gateway.session.Tenure;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.AttemptTags;
import halyard.orders.ClientId;
import halyard.orders.MassCancel;
import halyard.orders.OrderTerms;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.IntArrayList;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Checks and decodes what clients send. */
final class RequestReader {

    record Logon(
            int session,
            Tenure.Claim claim,
            long programName,
            boolean wantsEarlier,
            List<Cursor> cursors,
            boolean defersStart,
            boolean startsLate,
            boolean retriesSubscriptions,
            long listingDigest,
            String key) {}

    private static final int OLDEST_VERSION = 4;
    private static final ActionKind[] KINDS = ActionKind.values();
    private static final Side[] SIDES = Side.values();
    private static final TimeInForce[] TIMES_IN_FORCE = TimeInForce.values();
    private static final MassCancel.Scope[] SCOPES = MassCancel.Scope.values();
    private static final int BLOCK_AT = MessageHeaderDecoder.ENCODED_LENGTH;
    private static final int ID_PREFIX = SubmitDecoder.clientIdHeaderLength();
    private static final Layout LOGON = new Layout(
            "Logon",
            LogonDecoder.startedMicrosEncodingOffset(),
            List.of(LogonDecoder.CursorsDecoder.sbeBlockLength()),
            1,
            LogonDecoder.keyHeaderLength());
    private static final Layout PING = new Layout("Ping", PingDecoder.BLOCK_LENGTH, List.of(), 0, 0);
    private static final Layout POLL = new Layout("Poll", PollDecoder.BLOCK_LENGTH, List.of(), 0, 0);
    private static final Layout SUBMIT = new Layout("Submit", SubmitDecoder.BLOCK_LENGTH, List.of(), 2, ID_PREFIX);
    private static final Layout SUBMIT_WITH_TERMS =
            new Layout("SubmitWithTerms", SubmitWithTermsDecoder.BLOCK_LENGTH, List.of(), 2, ID_PREFIX);
    private static final Layout ORDER_STATUS =
            new Layout("OrderStatusRequest", OrderStatusRequestDecoder.BLOCK_LENGTH, List.of(), 1, ID_PREFIX);
    private static final Layout OPEN_ORDERS =
            new Layout("OpenOrdersRequest", OpenOrdersRequestDecoder.BLOCK_LENGTH, List.of(), 0, 0);
    private static final Layout SUBSCRIBE = new Layout(
            "Subscribe",
            SubscribeDecoder.BLOCK_LENGTH,
            List.of(
                    SubscribeDecoder.InstrumentsDecoder.sbeBlockLength(),
                    SubscribeDecoder.CursorsDecoder.sbeBlockLength()),
            0,
            0);
    private static final Layout MASS_CANCEL =
            new Layout("MassCancel", MassCancelDecoder.attemptTagEncodingOffset(), List.of(), 1, ID_PREFIX);
    private static final Layout CANCEL_ON_DISCONNECT =
            new Layout("CancelOnDisconnect", CancelOnDisconnectDecoder.BLOCK_LENGTH, List.of(), 0, 0);

    private static final Layout START_FROM =
            new Layout("StartFrom", StartFromDecoder.BLOCK_LENGTH, List.of(), 1, Short.BYTES);

    private static final Layout GENERATION =
            new Layout("Generation", GenerationDecoder.ageMicrosEncodingOffset(), List.of(), 0, 0);

    private static final Layout BARRIER = new Layout("Barrier", BarrierDecoder.BLOCK_LENGTH, List.of(), 0, 0);

    private static final Layout UNSUBSCRIBE =
            new Layout("Unsubscribe", UnsubscribeDecoder.BLOCK_LENGTH, List.of(), 0, 0);

    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final FixedFields submit = new FixedFields();
    private final Action action = new Action();
    private final OrderTerms terms = new OrderTerms();
    private final QuoteReader quotes = new QuoteReader();
    private final IdTexts ids = new IdTexts();
    private final Deadline deadline = new Deadline();
    private DirectBuffer frame = new UnsafeBuffer();
    private int template;

    /** Returns why the frame is malformed, or null if it is safe to decode. */
    @Nullable
    String wrap(DirectBuffer frame, int length) {
        if (length < MessageHeaderDecoder.ENCODED_LENGTH) {
            return "a frame is too short for its 8-byte header";
        }
        this.frame = frame;
        template = header.wrap(frame, 0).templateId();
        if (header.schemaId() != MessageHeaderDecoder.SCHEMA_ID) {
            return "the schema ID must be " + MessageHeaderDecoder.SCHEMA_ID + ", not " + header.schemaId();
        }
        if (header.version() < OLDEST_VERSION) {
            return "version " + header.version() + " of the protocol is too old: upgrade the client to version "
                    + OLDEST_VERSION + " or later, or to a library of Halyard 0.3.0 or later";
        }
        Layout layout = switch (template) {
            case SubmitDecoder.TEMPLATE_ID -> SUBMIT;
            case SubmitWithTermsDecoder.TEMPLATE_ID -> SUBMIT_WITH_TERMS;
            case MassQuoteDecoder.TEMPLATE_ID -> QuoteReader.LAYOUT;
            case PingDecoder.TEMPLATE_ID -> PING;
            case PollDecoder.TEMPLATE_ID -> POLL;
            case LogonDecoder.TEMPLATE_ID -> LOGON;
            case OrderStatusRequestDecoder.TEMPLATE_ID -> ORDER_STATUS;
            case OpenOrdersRequestDecoder.TEMPLATE_ID -> OPEN_ORDERS;
            case SubscribeDecoder.TEMPLATE_ID -> SUBSCRIBE;
            case UnsubscribeDecoder.TEMPLATE_ID -> UNSUBSCRIBE;
            case MassCancelDecoder.TEMPLATE_ID -> MASS_CANCEL;
            case RiskChangeRequestDecoder.TEMPLATE_ID -> RiskFrames.CHANGE;
            case RiskRequestDecoder.TEMPLATE_ID -> RiskFrames.QUESTION;
            case CancelOnDisconnectDecoder.TEMPLATE_ID -> CANCEL_ON_DISCONNECT;
            case GenerationDecoder.TEMPLATE_ID -> GENERATION;
            case BarrierDecoder.TEMPLATE_ID -> BARRIER;
            case StartFromDecoder.TEMPLATE_ID -> START_FROM;
            default -> null;
        };
        return layout == null
                ? "a client sends no message with template ID " + template
                : layout.problem(header, frame, length);
    }

    boolean isLogon() {
        return template == LogonDecoder.TEMPLATE_ID;
    }

    boolean isPoll() {
        return template == PollDecoder.TEMPLATE_ID;
    }

    Logon logon() {
        var logon = new LogonDecoder().wrapAndApplyHeader(frame, 0, header);
        var cursors = new ArrayList<Cursor>();
        for (var cursor : logon.cursors()) {
            cursors.add(
                    new Cursor(cursor.shard(), cursor.position(), cursor.reportNumber(), cursor.era(), cursor.seen()));
        }
        boolean wantsEarlier =
                header.blockLength() >= LogonDecoder.defersStartEncodingOffset() && logon.startedMicros() > 0;
        boolean defersStart = header.blockLength() > LogonDecoder.defersStartEncodingOffset()
                && logon.defersStartRaw() == Bool.YES.value();
        long listingDigest = header.blockLength() < LogonDecoder.listingDigestEncodingOffset() + Long.BYTES
                ? 0
                : logon.listingDigest();
        boolean knowsRefusedStarts = header.version() >= LogonDecoder.startsLateSinceVersion();
        boolean startsLate = knowsRefusedStarts
                && header.blockLength() > LogonDecoder.startsLateEncodingOffset()
                && logon.startsLateRaw() == Bool.YES.value();
        return new Logon(
                logon.session(),
                claimOf(logon),
                tagAt(LogonDecoder.programNameEncodingOffset()),
                wantsEarlier,
                cursors,
                defersStart,
                startsLate,
                knowsRefusedStarts,
                listingDigest,
                logon.key());
    }

    private Tenure.Claim claimOf(LogonDecoder logon) {
        if (header.blockLength() > LogonDecoder.sharesSessionEncodingOffset()
                && logon.sharesSessionRaw() == Bool.YES.value()) {
            return Tenure.Claim.SHARES;
        }
        if (header.blockLength() <= LogonDecoder.wantsGenerationEncodingOffset()) {
            return Tenure.Claim.LEAVES_TO_GATEWAY;
        }
        if (logon.wantsGenerationRaw() == Bool.YES.value()) {
            return Tenure.Claim.WANTS_OFFER;
        }
        return logon.lastGeneration() > 0 ? Tenure.Claim.BRINGS_OWN : Tenure.Claim.LEAVES_TO_GATEWAY;
    }

    /** A client of version 4 has none. */
    private long tagAt(int offset) {
        return header.blockLength() < offset + Long.BYTES
                ? Action.NO_ATTEMPT
                : frame.getLong(BLOCK_AT + offset, ByteOrder.LITTLE_ENDIAN);
    }

    void dispatch(Session session, Connection connection) {
        switch (template) {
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
                                tagAt(RiskChangeRequestDecoder.attemptTagEncodingOffset()),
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
            default -> {} // A Ping has done its work by arriving.
        }
    }

    /** A client must not trade on in the belief that it has an option. */
    private static void closeFor(@Nullable String problem, Connection connection) {
        if (problem != null) {
            connection.close(CloseCode.MALFORMED, problem);
        }
    }

    private void submit(Session session, Connection connection) {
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

    private void massCancel(Session session, Connection connection) {
        var message = new MassCancelDecoder().wrapAndApplyHeader(frame, 0, header);
        long tag = tagAt(MassCancelDecoder.attemptTagEncodingOffset());
        String problem = message.scopeRaw() >= SCOPES.length
                ? "the scope must be 0 to " + (SCOPES.length - 1)
                : problemOfWideTag(tag);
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
        if (template == SubmitDecoder.TEMPLATE_ID) {
            action.clearTerms();
            return null;
        }
        String problem = TermsFields.read(frame, BLOCK_AT + SubmitWithTermsDecoder.stopPriceEncodingOffset(), terms);
        action.setTerms(terms);
        return problem;
    }

    static @Nullable String problemOfWideTag(long tag) {
        return tag >= 0 && tag < AttemptTags.WIDE_LIMIT ? null : "the attempt tag must be 0 to 2^62 - 1";
    }

    static @Nullable String problemOfTag(int attemptTag) {
        return (attemptTag & ~Action.MAX_ATTEMPT_TAG) == 0
                ? null
                : "the attempt tag must be 0 to " + Action.MAX_ATTEMPT_TAG;
    }

    private @Nullable String codeProblem() {
        String problem = problemOfTag(submit.getInt(SubmitDecoder.attemptTagEncodingOffset()));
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

    private void subscribe(Session session, Connection connection) {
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
        if (!session.holdsNothing() || session.feed.problemOf(wanted, cursors) != null || !connection.leavesForFeed()) {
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
