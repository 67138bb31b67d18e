package halyard.check;

import halyard.clientprotocol.TermsFields;
import halyard.clientprotocol.sbe.AckDecoder;
import halyard.clientprotocol.sbe.FeedUpdateDecoder;
import halyard.clientprotocol.sbe.FillReportDecoder;
import halyard.clientprotocol.sbe.ListingDecoder;
import halyard.clientprotocol.sbe.LogonAcceptedDecoder;
import halyard.clientprotocol.sbe.LogonDecoder;
import halyard.clientprotocol.sbe.MassQuoteDecoder;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import halyard.clientprotocol.sbe.OpenOrdersDecoder;
import halyard.clientprotocol.sbe.OrderStatusReplyDecoder;
import halyard.clientprotocol.sbe.SubmitDecoder;
import halyard.clientprotocol.sbe.SubmitWithTermsDecoder;
import halyard.orders.Action;
import halyard.orders.ByteWriter;
import halyard.orders.ClientId;
import halyard.orders.MalformedDataException;
import halyard.orders.OrderTerms;
import halyard.runtime.Loop;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** Notes the frames of the clients on one loop, on that loop's thread, with no garbage and no file access. */
public final class Recorder {
    private static final int BODY = MessageHeaderDecoder.ENCODED_LENGTH;

    private final Loop loop;
    private final BlockSink sink;
    private final int lane;
    private final ByteWriter out = new ByteWriter();
    private final Coder coder = new Coder.Writing(out);
    private final StampDeltas stamps = new StampDeltas();

    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final SubmitDecoder submitDecoder = new SubmitDecoder();
    private final AckDecoder ackDecoder = new AckDecoder();
    private final FillReportDecoder fillDecoder = new FillReportDecoder();
    private final FeedUpdateDecoder updateDecoder = new FeedUpdateDecoder();
    private final MassQuoteDecoder quoteDecoder = new MassQuoteDecoder();
    private final OrderTerms terms = new OrderTerms();
    private final Action action = new Action();
    private final SeenAck ack = new SeenAck();
    private final SeenFill fill = new SeenFill();
    private final SeenUpdate update = new SeenUpdate();

    private ExpandableArrayBuffer block = new ExpandableArrayBuffer(4096);
    private long lastNoteMicros;
    private int clientCount;
    private int connectionCount;

    Recorder(Loop loop, BlockSink sink, int lane, long microsIntoRun) {
        this.loop = loop;
        this.sink = sink;
        this.lane = lane;
        lastNoteMicros = loop.nanoTime() / 1000 - microsIntoRun;
        out.wrap(block, 0);
    }

    /**
     * The loop to give to one client. It is the real loop, except that every connection made through it is recorded.
     * The checker expects a client's streams to go on from one of its connections to the next.
     */
    public Loop clientLoop() {
        return new RecordedLoop(loop, this, clientCount++);
    }

    /** Returns the new connection's number. */
    int onConnecting(int client) {
        begin(NoteKind.CONNECTING, connectionCount);
        coder.integer(client);
        return connectionCount++;
    }

    void onClosed(int connection) {
        begin(NoteKind.CLOSED, connection);
    }

    void onSubmitted(int client, Action submitted, boolean newId, long ageNs) {
        begin(NoteKind.SUBMITTED, client);
        noteId(submitted.account, submitted.instrument, submitted.clientId);
        coder.flag(newId);
        coder.number(ageNs / 1000);
    }

    void onAnswered(int client, int account, int instrument, ClientId id, boolean unknown) {
        begin(NoteKind.ANSWERED, client);
        noteId(account, instrument, id);
        coder.flag(unknown);
    }

    /** Notes a frame that went either way. */
    void onFrame(int connection, DirectBuffer frame, int length) {
        try {
            noteByKind(connection, frame, length);
        } catch (MalformedDataException | IndexOutOfBoundsException e) {
            noteWhole(connection, frame, length);
        }
    }

    void handOver() {
        if (out.offset() > 0) {
            block = sink.exchange(lane, block, out.offset());
            out.wrap(block, 0);
        }
    }

    private void noteByKind(int connection, DirectBuffer frame, int length) {
        int blockLength = header.wrap(frame, 0).blockLength();
        int version = header.version();
        switch (header.templateId()) {
            case SubmitDecoder.TEMPLATE_ID -> {
                action.clearTerms();
                noteSubmit(connection, frame);
            }
            case SubmitWithTermsDecoder.TEMPLATE_ID -> {
                Wire.requireNo(TermsFields.read(frame, BODY + SubmitWithTermsDecoder.stopPriceEncodingOffset(), terms));
                action.setTerms(terms);
                noteSubmit(connection, frame);
            }
            case MassQuoteDecoder.TEMPLATE_ID ->
                noteQuotes(connection, quoteDecoder.wrap(frame, BODY, blockLength, version));
            case AckDecoder.TEMPLATE_ID -> {
                ack.read(ackDecoder.wrap(frame, BODY, blockLength, version));
                begin(NoteKind.ACK, connection);
                coder.number(ackDecoder.reportNumber());
                note(ack);
            }
            case FillReportDecoder.TEMPLATE_ID -> {
                fill.read(fillDecoder.wrap(frame, BODY, blockLength, version));
                begin(NoteKind.FILL, connection);
                coder.number(fillDecoder.reportNumber());
                note(fill);
            }
            case FeedUpdateDecoder.TEMPLATE_ID -> {
                update.read(updateDecoder.wrap(frame, BODY, blockLength, version));
                begin(NoteKind.UPDATE, connection);
                note(update);
            }
            case LogonDecoder.TEMPLATE_ID -> noteWhole(connection, frame, lengthBeforeKey(frame));
            case LogonAcceptedDecoder.TEMPLATE_ID -> {
                stamps.useShardCount(new LogonAcceptedDecoder()
                        .wrapAndApplyHeader(frame, 0, header)
                        .shardCount());
                noteWhole(connection, frame, length);
            }
            case ListingDecoder.TEMPLATE_ID, OpenOrdersDecoder.TEMPLATE_ID, OrderStatusReplyDecoder.TEMPLATE_ID -> {}
            default -> noteWhole(connection, frame, length);
        }
    }

    private void noteSubmit(int connection, DirectBuffer frame) {
        Wire.readAction(submitDecoder.wrap(frame, BODY, header.blockLength(), header.version()), action);
        noteAttempt(connection, submitDecoder.request());
    }

    private void noteQuotes(int connection, MassQuoteDecoder quote) {
        var entries = quote.entries();
        while (entries.hasNext()) {
            entries.next();
        }
        Wire.readId(quote.buffer(), quote.limit(), action.clientId);
        action.account = quote.account();
        for (var entry : quote.sbeRewind().entries()) {
            action.instrument = entry.instrument();
            action.setQuote(entry.bidPrice(), entry.bidQuantity(), entry.offerPrice(), entry.offerQuantity());
            if (action.problem() == null) {
                noteAttempt(connection, entry.request());
            }
        }
    }

    private void noteAttempt(int connection, long request) {
        begin(NoteKind.ATTEMPT, connection);
        coder.number(request);
        coder.action(action);
    }

    /** A record is passed around, so the firm's key stays out of it. */
    private int lengthBeforeKey(DirectBuffer frame) {
        var logon = new LogonDecoder().wrapAndApplyHeader(frame, 0, header);
        var cursors = logon.cursors();
        while (cursors.hasNext()) {
            cursors.next();
        }
        return logon.limit();
    }

    private void noteId(int account, int instrument, ClientId id) {
        coder.integer(account);
        coder.integer(instrument);
        coder.id(id);
    }

    private void note(Sighting sighting) {
        stamps.code(coder, sighting.stamp);
        sighting.codeBody(coder);
    }

    private void noteWhole(int connection, DirectBuffer frame, int length) {
        begin(NoteKind.FRAME, connection);
        coder.integer(length);
        block.putBytes(out.offset(), frame, 0, length);
        out.wrap(block, out.offset() + length);
    }

    private void begin(NoteKind kind, int connection) {
        if (out.offset() >= BlockSink.BLOCK_LENGTH) {
            handOver();
        }
        long nowMicros = loop.nanoTime() / 1000;
        coder.integer(kind.ordinal());
        coder.number(nowMicros - lastNoteMicros);
        coder.integer(connection);
        lastNoteMicros = nowMicros;
    }
}
