package halyard.costs;

import halyard.clientprotocol.sbe.AckDecoder;
import halyard.clientprotocol.sbe.Bool;
import halyard.clientprotocol.sbe.CloseDecoder;
import halyard.clientprotocol.sbe.FillReportDecoder;
import halyard.clientprotocol.sbe.GenerationEncoder;
import halyard.clientprotocol.sbe.GenerationOfferDecoder;
import halyard.clientprotocol.sbe.InvalidDecoder;
import halyard.clientprotocol.sbe.KindCode;
import halyard.clientprotocol.sbe.LogonAcceptedDecoder;
import halyard.clientprotocol.sbe.LogonEncoder;
import halyard.clientprotocol.sbe.MessageHeaderDecoder;
import halyard.clientprotocol.sbe.MessageHeaderEncoder;
import halyard.clientprotocol.sbe.PingEncoder;
import halyard.clientprotocol.sbe.RejectDecoder;
import halyard.clientprotocol.sbe.SideCode;
import halyard.clientprotocol.sbe.SubmitEncoder;
import halyard.clientprotocol.sbe.TimeInForceCode;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.SessionKey;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/** The sessions of a {@link Rig}, which speak the binary protocol in its build's version. */
final class Clients {
    private static final long PING_NS = 250_000_000;
    private static final long DEADLINE_NS = 1_000_000_000;
    private static final long LOGON_STEP_NS = 2_000_000;
    private static final long MAX_LOGON_NS = 5_000_000_000L;

    private final Rig rig;
    private final Answers answers;
    private final int version;
    private final int sessionsPerFirm;
    private final List<Session> sessions = new ArrayList<>();
    private final UnsafeBuffer output = new UnsafeBuffer(new byte[256]);
    private final UnsafeBuffer input = new UnsafeBuffer();
    private final UnsafeBuffer id = new UnsafeBuffer(new byte[ClientId.MAX_TEXT_LENGTH]);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final MessageHeaderDecoder heard = new MessageHeaderDecoder();
    private final SubmitEncoder submit = new SubmitEncoder();
    private final AckDecoder ack = new AckDecoder();
    private final FillReportDecoder fill = new FillReportDecoder();
    private long nowNs;
    private long pings;

    Clients(Rig rig, int count, Answers answers) {
        this.rig = rig;
        this.answers = answers;
        version = rig.protocolVersion();
        sessionsPerFirm = count / Rig.FIRMS;
        for (int number = 1; number <= sessionsPerFirm; number++) {
            for (int firm = 1; firm <= Rig.FIRMS; firm++) {
                sessions.add(new Session(firm, number));
            }
        }
        rig.advance(0);
        sessions.forEach(Session::logOn);
        while (!sessions.stream().allMatch(Session::mayTrade)) {
            if (nowNs > MAX_LOGON_NS) {
                throw new IllegalStateException("a session could not log on");
            }
            advance(LOGON_STEP_NS);
        }
    }

    /** An account always uses one session, so its actions keep their order. */
    void send(Call call) {
        Action action = call.action;
        int firm = (action.account - 1) / Rig.ACCOUNTS_PER_FIRM;
        Session session = sessions.get(action.account % sessionsPerFirm * Rig.FIRMS + firm);
        action.session = session.key;
        submit.wrapAndApplyHeader(output, 0, header)
                .request(answers.expect(call))
                .price(action.price)
                .quantity(action.quantity)
                .account(action.account)
                .instrument(action.instrument)
                .kind(KindCode.get((short) action.kind.ordinal()))
                .side(SideCode.get((short) action.side.ordinal()))
                .timeInForce(TimeInForceCode.get((short) action.timeInForce.ordinal()))
                .resubmission(call.answer == null ? Bool.NO : Bool.YES)
                .deadlineNs(nowNs + session.clockAheadNs + DEADLINE_NS)
                .attemptTag(++session.attempts)
                .putClientId(id, 0, action.clientId.getText(id, 0))
                .putRefId(id, 0, action.hasRef() ? action.refId.getText(id, 0) : 0);
        session.send(submit.limit());
    }

    void advance(long ns) {
        nowNs += ns;
        // The sessions ping in rotation, so that every batch has a like share.
        for (; pings * PING_NS / sessions.size() < nowNs; pings++) {
            sessions.get((int) (pings % sessions.size()))
                    .send(new PingEncoder()
                            .wrapAndApplyHeader(output, 0, header)
                            .limit());
        }
        rig.advance(ns);
    }

    private final class Session {
        private final int key;
        private final Rig.Connection connection;
        private long generation;
        private boolean isAccepted;
        private long clockAheadNs;
        private int attempts;

        Session(int firm, int number) {
            key = SessionKey.of(firm, number);
            connection = rig.connect(number % Rig.GATEWAYS, this::onFrame);
        }

        void logOn() {
            output.setMemory(0, output.capacity(), (byte) 0);
            var logon = new LogonEncoder().wrapAndApplyHeader(output, 0, header);
            logon.session(SessionKey.number(key)).wantsGeneration(Bool.YES).cursorsCount(0);
            send(logon.key(Rig.keyOf(SessionKey.firm(key))).limit());
        }

        boolean mayTrade() {
            return isAccepted && generation != 0;
        }

        void send(int length) {
            header.version(version);
            connection.send(output.byteArray(), length);
        }

        private void onFrame(byte[] frame, int length) {
            input.wrap(frame, 0, length);
            switch (heard.wrap(input, 0).templateId()) {
                case AckDecoder.TEMPLATE_ID -> answers.onAck(ack.wrapAndApplyHeader(input, 0, heard));
                case FillReportDecoder.TEMPLATE_ID -> answers.onFill(fill.wrapAndApplyHeader(input, 0, heard));
                case LogonAcceptedDecoder.TEMPLATE_ID -> {
                    var accepted = new LogonAcceptedDecoder().wrapAndApplyHeader(input, 0, heard);
                    clockAheadNs = accepted.clockNs() - nowNs;
                    isAccepted = true;
                    takeGeneration();
                }
                case GenerationOfferDecoder.TEMPLATE_ID -> {
                    var offer = new GenerationOfferDecoder().wrapAndApplyHeader(input, 0, heard);
                    generation = offer.generation();
                    takeGeneration();
                }
                case RejectDecoder.TEMPLATE_ID ->
                    throw refusal(new RejectDecoder().wrapAndApplyHeader(input, 0, heard));
                case InvalidDecoder.TEMPLATE_ID ->
                    throw refusal(new InvalidDecoder().wrapAndApplyHeader(input, 0, heard));
                case CloseDecoder.TEMPLATE_ID -> throw refusal(new CloseDecoder().wrapAndApplyHeader(input, 0, heard));
                default -> {}
            }
        }

        private void takeGeneration() {
            if (mayTrade()) {
                var message = new GenerationEncoder().wrapAndApplyHeader(output, 0, header);
                send(message.generation(generation).ageMicros(0).limit());
            }
        }

        private static IllegalStateException refusal(Object message) {
            return new IllegalStateException("a session got " + message);
        }
    }
}
