package halyard.check;

import halyard.clientprotocol.sbe.BustReportDecoder;
import halyard.clientprotocol.sbe.LogonAcceptedDecoder;
import halyard.clientprotocol.sbe.MassCancelDecoder;
import halyard.clientprotocol.sbe.SubmitDecoder;
import halyard.clientprotocol.sbe.SubmitWithTermsDecoder;
import halyard.clientprotocol.sbe.SubscribedDecoder;
import halyard.orders.ByteReader;
import halyard.orders.ClientId;
import halyard.orders.MalformedDataException;
import java.util.EnumSet;
import java.util.Set;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;

/** The first pass: reads one recorder's notes in order, audits each client's streams, and deals out the facts. */
final class LaneAudit implements RecordSource.BlockHandler {
    private static final NoteKind[] KINDS = NoteKind.values();
    private static final Set<NoteKind> ACTIVITY =
            EnumSet.of(NoteKind.SUBMITTED, NoteKind.ATTEMPT, NoteKind.ACK, NoteKind.FILL, NoteKind.UPDATE);

    private final Evidence evidence;
    private final IdAudit.Dealer ids;
    private final History.Dealer history;
    private final CallerAudit callers;
    private final EpochAudit epochs = new EpochAudit();
    private final ByteReader in = new ByteReader();
    private final Coder coder = new Coder.Reading(in);
    private final StampDeltas stamps = new StampDeltas();
    private final Int2ObjectHashMap<ConnectionAudit.Client> clients = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<ConnectionAudit> connections = new Int2ObjectHashMap<>();
    private long now;
    private boolean sawActivity;

    private LaneAudit(Evidence evidence, int lane) {
        this.evidence = evidence;
        ids = new IdAudit.Dealer(evidence, lane);
        callers = new CallerAudit(evidence);
        history = new History.Dealer(evidence);
    }

    static void run(Evidence evidence, RecordSource record, int lane) {
        var audit = new LaneAudit(evidence, lane);
        record.read(lane, audit);
        audit.finish();
    }

    @Override
    public void onBlock(DirectBuffer block, int length) {
        in.wrap(block, 0, length);
        while (in.hasMore()) {
            NoteKind kind = ByteReader.constant(KINDS, in.readVarInt());
            now += in.readVarLong();
            int number = in.readVarInt();
            sawActivity |= ACTIVITY.contains(kind);
            switch (kind) {
                case CONNECTING -> onConnecting(number, in.readVarInt());
                case CLOSED -> {
                    connection(number).answers.onEnd(now, "its connection ended");
                    connections.remove(number);
                }
                case ATTEMPT -> onAttempt(connection(number));
                case ACK -> onAck(connection(number), in.readVarLong());
                case FILL -> onFill(connection(number), in.readVarLong());
                case UPDATE -> onUpdate(connection(number));
                case FRAME -> onFrame(connection(number), block, length);
                case SUBMITTED -> callers.onSubmitted(number, readId(), coder.flag(false), coder.number(0), now);
                case ANSWERED -> callers.onAnswered(number, readId(), coder.flag(false), now);
            }
            if (kind != NoteKind.ATTEMPT) {
                callers.onOtherNote();
            }
        }
    }

    private ScopedId readId() {
        var id = new ScopedId(coder.integer(0), coder.integer(0), new ClientId());
        coder.id(id.id());
        return id;
    }

    private void onConnecting(int number, int clientNumber) {
        var client = clients.computeIfAbsent(
                clientNumber, (int key) -> new ConnectionAudit.Client(key, new FeedAudit(evidence, history, key)));
        connections.put(number, new ConnectionAudit(evidence, client, new AnswerAudit(evidence, ids)));
    }

    private void onAttempt(ConnectionAudit connection) {
        var attempt = new Attempt();
        attempt.request = in.readVarLong();
        attempt.sentAt = now;
        coder.action(attempt.action);
        connection.onAttempt(attempt);
        callers.onAttempt(connection.client.number, attempt.id(), now);
    }

    private void onAck(ConnectionAudit connection, long reportNumber) {
        var ack = new SeenAck();
        if (read(connection, ack)) {
            connection.onAck(reportNumber, ack);
            if (ack.beginsAnswer()) {
                callers.onAck(connection.client.number, connection.shardOf(ack), ack);
            }
            if (ack.form == SeenAck.Form.CUT) {
                history.cut(ack);
            } else {
                ids.ack(ack);
            }
        }
    }

    private void onFill(ConnectionAudit connection, long reportNumber) {
        var fill = new SeenFill();
        if (read(connection, fill)) {
            connection.onFill(reportNumber, fill);
            history.fill(fill);
        }
    }

    private void onUpdate(ConnectionAudit connection) {
        var update = new SeenUpdate();
        if (read(connection, update)) {
            connection.onUpdate(update);
        }
    }

    private void onFrame(ConnectionAudit connection, DirectBuffer block, int blockLength) {
        int length = in.readVarInt();
        int start = in.offset();
        if (length > blockLength - start) {
            throw new MalformedDataException("a frame is cut short");
        }
        in.wrap(block, start + length, blockLength - start - length);
        switch (connection.onFrame(new UnsafeBuffer(block, start, length), now)) {
            case LogonAcceptedDecoder.TEMPLATE_ID -> stamps.useShardCount(connection.shardCount());
            case SubmitDecoder.TEMPLATE_ID,
                    SubmitWithTermsDecoder.TEMPLATE_ID,
                    MassCancelDecoder.TEMPLATE_ID,
                    BustReportDecoder.TEMPLATE_ID,
                    SubscribedDecoder.TEMPLATE_ID -> sawActivity = true;
            default -> {}
        }
    }

    /** Returns whether the message names a place in the history at all. */
    private boolean read(ConnectionAudit connection, Sighting sighting) {
        stamps.code(coder, sighting.stamp);
        sighting.codeBody(coder);
        sighting.seenAt = now;
        if (sighting.stamp.sequence < 1 || sighting.stamp.position < 1) {
            evidence.findings.report(Promise.DURABLE, sighting, "has no sequence number or no position");
            return false;
        }
        epochs.add(connection.shardOf(sighting), sighting);
        return true;
    }

    private ConnectionAudit connection(int number) {
        ConnectionAudit connection = connections.get(number);
        if (connection == null) {
            throw new MalformedDataException("a note names no open connection");
        }
        return connection;
    }

    private void finish() {
        connections.values().forEach(connection -> connection.answers.onEnd(now, "the record ended"));
        clients.values().forEach(ConnectionAudit.Client::finish);
        callers.finish(now);
        evidence.epochs.addAll(epochs);
        ids.finish();
        history.finish();
        if (sawActivity) {
            evidence.findings.noteActivity();
        }
    }
}
