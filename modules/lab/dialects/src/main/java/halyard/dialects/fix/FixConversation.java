package halyard.dialects.fix;

import halyard.clientprotocol.sbe.CloseCode;
import halyard.dialects.GatewayHealth;
import halyard.dialects.Listing;
import halyard.fix.wire.Draft;
import halyard.fix.wire.Fields;
import halyard.fix.wire.Message;
import halyard.fix.wire.MessageReader;
import halyard.fix.wire.MsgType;
import halyard.fix.wire.Outbox;
import halyard.fix.wire.Sender;
import halyard.fix.wire.Tag;
import halyard.load.dialect.Answers;
import halyard.load.dialect.Conversation;
import halyard.load.dialect.Dialect;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.RejectCause;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.orders.TimeInForce;
import halyard.venue.Instrument;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One connection of a load. */
final class FixConversation extends ByteToMessageDecoder implements Conversation {

    private static final int HEARTBEAT_SECONDS = 5;

    private final Dialect.Logon logon;
    private final Answers answers;
    private final Listing listing;
    private final GatewayHealth health;
    private final Initiators shared = Initiators.ofThisThread();
    private final MessageReader reader = shared.reader;
    private final RecentRequests requests = new RecentRequests();
    private final ReportReader reports;
    private @Nullable SocketChannel channel;
    private @Nullable Outbox outbox;
    private @Nullable Sender sender;
    private long expected = 1;
    private boolean closed;

    FixConversation(Dialect.Logon logon, Answers answers, Listing listing) {
        this.logon = logon;
        this.answers = answers;
        this.listing = listing;
        health = GatewayHealth.of(logon);
        reports = new ReportReader(logon, answers, listing);
    }

    FixConversation dial() {
        if (shared.mayDial(logon, this)) {
            logon.loop().sockets().dialAsClient(logon.address(), this::attach, answers::broken);
        } else {
            logon.loop().execute(answers::broken);
        }
        return this;
    }

    boolean isLoggingOn() {
        return !closed && expected == 1;
    }

    void attach(SocketChannel socket) {
        channel = socket;
        outbox = new Outbox(socket, unflushed -> logon.loop().execute(unflushed::flush));
        sender = new Sender(logon.loop(), shared.draft, outbox, Integer.toString(logon.session()), "HALYARD", 1);
        socket.pipeline().addLast(this);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (closed) {
            close();
            return;
        }
        sender().begin(MsgType.LOGON)
                .put(Tag.ENCRYPT_METHOD, 0)
                .put(Tag.HEART_BT_INT, HEARTBEAT_SECONDS)
                .putFlag(Tag.RESET_SEQ_NUM_FLAG, true)
                .put(Tag.PASSWORD, logon.key());
        sender().send();
    }

    @Override
    public void submit(long request, Action action, boolean resubmission) {
        Instrument instrument = listing.byId(action.instrument);
        requests.add(sender().nextNumber(), request, logon.loop().nanoTime());
        char type = action.hasPrice() ? (action.hasRef() ? MsgType.REPLACE : MsgType.NEW_ORDER) : MsgType.CANCEL;
        Draft out = sender().begin(type)
                .putFlag(Tag.POSS_RESEND, resubmission)
                .put(Tag.CL_ORD_ID, action.clientId)
                .put(Tag.ACCOUNT, action.account)
                .put(Tag.SYMBOL, instrument.symbol())
                .putTime(Tag.TRANSACT_TIME, logon.loop().wallMicros());
        if (action.hasRef()) {
            out.put(Tag.ORIG_CL_ORD_ID, action.refId);
        } else {
            out.put(Tag.SIDE, action.side == Side.BUY ? 1 : 2);
            putTimeInForce(out, action.timeInForce);
        }
        if (action.hasQuantity()) {
            int tag = action.kind == ActionKind.REDUCE ? Tag.REDUCE_QTY : Tag.ORDER_QTY;
            out.put(tag, instrument.lot(), action.quantity);
        }
        if (action.hasPrice() && action.price == Action.MARKET_PRICE) {
            out.put(Tag.ORD_TYPE, 1);
        } else if (action.hasPrice()) {
            out.put(Tag.ORD_TYPE, 2).put(Tag.PRICE, instrument.tick(), action.price);
        }
        sender().send();
    }

    /** The probes do its job. */
    @Override
    public void ping() {}

    @Override
    public void flush() {
        Objects.requireNonNull(outbox).flush();
    }

    @Override
    public int backlog() {
        return outbox == null ? 0 : outbox.backlog();
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Nothing more can be done if closing fails.
    public void close() {
        closed = true;
        if (channel != null && channel.isRegistered()) {
            Objects.requireNonNull(outbox).handOver();
            channel.close();
        }
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> nothing) {
        for (Message message = reader.next(input); message != null && !closed; message = reader.next(input)) {
            if (Fields.number(message, Tag.MSG_SEQ_NUM) != expected++) {
                throw new IllegalStateException("the gateway's messages have a gap before " + message);
            }
            onMessage(context, message);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
        super.channelInactive(context);
        answers.broken();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof IOException) {
            answers.broken();
        } else {
            logon.loop().fail(cause);
        }
    }

    private void onMessage(ChannelHandlerContext context, Message message) {
        switch (MsgType.of(message)) {
            case MsgType.LOGON -> {
                answers.accepted("");
                health.onAnswer(answers, shard -> true);
                health.watch(context.channel(), answers, this::probe);
            }
            case MsgType.HEARTBEAT -> health.onAnswer(answers, shard -> true);
            case MsgType.TEST_REQUEST -> {
                sender().begin(MsgType.HEARTBEAT).put(Tag.TEST_REQ_ID, Fields.required(message, Tag.TEST_REQ_ID));
                sender().send();
            }
            case MsgType.LOGOUT -> {
                String reason = text(message);
                answers.ended(reason.contains("key") ? CloseCode.BAD_KEY : CloseCode.UNAVAILABLE, reason);
            }
            case MsgType.REJECT, MsgType.BUSINESS_REJECT -> onRefusal(message, Tag.REF_SEQ_NUM);
            default -> {
                if (Fields.has(message, Tag.REQUEST_SEQ_NUM)) {
                    onRefusal(message, Tag.REQUEST_SEQ_NUM);
                } else {
                    reports.read(message);
                }
            }
        }
    }

    private void onRefusal(Message message, int numberTag) {
        long request = requests.find(Fields.number(message, numberTag));
        if (!Fields.has(message, Tag.RETRY_CAUSE)) {
            answers.invalid(request, text(message));
            return;
        }
        String cause = Fields.required(message, Tag.RETRY_CAUSE).toString();
        if (cause.equals("IN_DOUBT")) {
            answers.unknown(request);
            return;
        }
        Site trySite = Fields.has(message, Tag.TRY_SITE)
                ? Site.valueOf(Fields.required(message, Tag.TRY_SITE).toString())
                : null;
        answers.reject(request, RejectCause.valueOf(cause), (int) Fields.number(message, Tag.RETRY_AFTER_MS), trySite);
    }

    private void probe() {
        sender().begin(MsgType.TEST_REQUEST).put(Tag.TEST_REQ_ID, "probe");
        sender().send();
    }

    private Sender sender() {
        return Objects.requireNonNull(sender);
    }

    private static String text(Message message) {
        return Fields.required(message, Tag.TEXT).toString();
    }

    private static void putTimeInForce(Draft out, TimeInForce timeInForce) {
        switch (timeInForce) {
            case GTC -> out.put(Tag.TIME_IN_FORCE, 1);
            case IOC -> out.put(Tag.TIME_IN_FORCE, 3);
            case FOK -> out.put(Tag.TIME_IN_FORCE, 4);
            case POST -> out.put(Tag.TIME_IN_FORCE, 1).put(Tag.EXEC_INST, 6);
            case DAY -> out.put(Tag.TIME_IN_FORCE, 0);
            case DAY_POST -> out.put(Tag.TIME_IN_FORCE, 0).put(Tag.EXEC_INST, 6);
        }
    }
}
