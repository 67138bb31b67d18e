package halyard.load.dialect;

import halyard.client.Cursors;
import halyard.clientprotocol.sbe.Bool;
import halyard.clientprotocol.sbe.LogonDecoder;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import halyard.clientprotocol.sbe.PingDecoder;
import halyard.clientprotocol.sbe.PollDecoder;
import halyard.clientprotocol.sbe.StartFromDecoder;
import halyard.clientprotocol.sbe.SubmitDecoder;
import halyard.clientprotocol.sbe.SubscribeDecoder;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import halyard.runtime.Address;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.venue.GatewayNode;
import java.util.ArrayList;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** Turns the frames that a client sends into calls on a conversation, which it opens once it has seen the logon. */
final class DialectLink implements Link {
    private static final ActionKind[] KINDS = ActionKind.values();
    private static final Side[] SIDES = Side.values();
    private static final TimeInForce[] TIMES_IN_FORCE = TimeInForce.values();

    private final DialectLoop view;
    private final GatewayNode gateway;
    private final int maxFrameLength;
    private final LinkHandler handler;
    private final ExpandableArrayBuffer frame = new ExpandableArrayBuffer();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final SubmitDecoder submit = new SubmitDecoder();
    private final Action action = new Action();
    private final Runnable flush = this::flush;
    private @Nullable Conversation conversation;
    private @Nullable Link binary;
    private boolean flushDue;
    private boolean closed;

    DialectLink(DialectLoop view, GatewayNode gateway, int maxFrameLength, LinkHandler handler) {
        this.view = view;
        this.gateway = gateway;
        this.maxFrameLength = maxFrameLength;
        this.handler = handler;
        view.loop().execute(() -> handler.onOpen(this));
    }

    @Override
    public boolean isOpen() {
        return !closed;
    }

    @Override
    public MutableDirectBuffer claim(int maxLength) {
        frame.checkLimit(maxLength);
        return frame;
    }

    @Override
    public void commit(int length) {
        if (closed) {
            return;
        }
        if (binary != null) {
            copy(frame, length, binary);
        } else if (conversation == null) {
            logOn(length);
        } else {
            dispatch(conversation);
            if (!flushDue) {
                flushDue = true;
                view.loop().execute(flush);
            }
        }
    }

    @Override
    public void flush() {
        flushDue = false;
        if (conversation != null && !closed) {
            conversation.flush();
        }
    }

    @Override
    public int backlog() {
        return conversation == null ? 0 : conversation.backlog();
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            if (conversation != null) {
                conversation.close();
            }
            if (binary != null) {
                binary.close();
            }
            view.loop().execute(() -> handler.onClosed(this));
        }
    }

    void deliver(DirectBuffer answer, int length) {
        if (!closed) {
            handler.onFrame(this, answer, length);
        }
    }

    private void logOn(int length) {
        var in = new LogonDecoder().wrapAndApplyHeader(frame, 0, header);
        int session = in.session();
        boolean defersStart = in.defersStart() == Bool.YES;
        if (session == 0 && !view.dialect().hasStreams()) {
            connectBinary(length);
            return;
        }
        var cursors = new ArrayList<Cursors.Shard>();
        for (var cursor : in.cursors()) {
            cursors.add(new Cursors.Shard(
                    cursor.shard(), cursor.position(), cursor.reportNumber(), cursor.era(), cursor.seen()));
        }
        Address address = Objects.requireNonNull(
                gateway.services().get(view.dialect().service()),
                () -> gateway.name() + " has no " + view.dialect().service() + " address");
        var logon = new Dialect.Logon(view.loop(), view.venue(), address, in.key(), session, cursors, defersStart);
        conversation = view.dialect().open(logon, new Answers(this, logon, gateway.site()));
    }

    /** A client sends nothing more until it has an answer, so the logon is still in the buffer when the link opens. */
    private void connectBinary(int logonLength) {
        binary = view.loop().connect(gateway.address(), maxFrameLength, new LinkHandler() {
            @Override
            public void onOpen(Link link) {
                copy(frame, logonLength, link);
            }

            @Override
            public void onFrame(Link link, DirectBuffer answer, int length) {
                deliver(answer, length);
            }

            @Override
            public void onClosed(Link link) {
                close();
            }
        });
    }

    private void dispatch(Conversation to) {
        switch (header.wrap(frame, 0).templateId()) {
            case SubmitDecoder.TEMPLATE_ID -> submit(to);
            case SubscribeDecoder.TEMPLATE_ID -> subscribe(to);
            case StartFromDecoder.TEMPLATE_ID ->
                to.startFrom(new StartFromDecoder()
                        .wrapAndApplyHeader(frame, 0, header)
                        .firstLogon());
            case PingDecoder.TEMPLATE_ID, PollDecoder.TEMPLATE_ID -> to.ping();
            default -> throw new IllegalStateException("a load sends no message " + header.templateId());
        }
    }

    private void submit(Conversation to) {
        submit.wrapAndApplyHeader(frame, 0, header);
        action.kind = KINDS[submit.kindRaw()];
        action.side = SIDES[submit.sideRaw()];
        action.timeInForce = TIMES_IN_FORCE[submit.timeInForceRaw()];
        action.account = submit.account();
        action.instrument = submit.instrument();
        action.price = submit.price();
        action.quantity = submit.quantity();
        readId(readId(submit.limit(), action.clientId), action.refId);
        to.submit(submit.request(), action, submit.resubmission() == Bool.YES);
    }

    private void subscribe(Conversation to) {
        var in = new SubscribeDecoder().wrapAndApplyHeader(frame, 0, header);
        var instruments = new ArrayList<Integer>();
        for (var entry : in.instruments()) {
            instruments.add(entry.instrument());
        }
        var cursors = new ArrayList<Cursors.Shard>();
        for (var cursor : in.cursors()) {
            cursors.add(new Cursors.Shard(cursor.shard(), cursor.position(), 0, cursor.era(), cursor.seen()));
        }
        to.subscribe(in.request(), instruments, in.snapshot() == Bool.YES, cursors);
    }

    private int readId(int field, ClientId id) {
        int length = frame.getByte(field) & 0xFF;
        id.setText(frame, field + 1, length);
        return field + 1 + length;
    }

    private static void copy(DirectBuffer from, int length, Link to) {
        to.claim(length).putBytes(0, from, 0, length);
        to.commit(length);
    }
}
