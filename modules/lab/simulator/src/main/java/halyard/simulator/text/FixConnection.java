package halyard.simulator.text;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import halyard.fix.wire.MsgType;
import halyard.fix.wire.Tag;
import halyard.gateway.base.Caller;
import halyard.runtime.Link;
import halyard.simulator.Milestone;
import halyard.simulator.SimulationFailure;
import halyard.simulator.text.Request.Answer;
import halyard.venue.Service;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** A stock initiator's side of one connection: the logon, message numbers, gaps and resends. */
final class FixConnection extends Connection {
    private static final DateTimeFormatter TIME =
            DateTimeFormatter.ofPattern("uuuuMMdd-HH:mm:ss.SSS", Locale.ROOT).withZone(ZoneOffset.UTC);

    private final FixClient client;
    private final FixStore store;
    private final FixMessage logon;
    private final StringBuilder input = new StringBuilder();
    private final NavigableMap<Long, FixMessage> waitingByNumber = new TreeMap<>();
    private final Map<Long, Request> requestsByNumber = new HashMap<>();
    private boolean loggedOn;
    private boolean leaving;
    private boolean hasAskedForGap;

    FixConnection(FixClient client, FixStore store, FixMessage logon) {
        super(client.venue, client.name, 0, client.nextPort(Service.FIX));
        this.client = client;
        this.store = store;
        this.logon = logon;
        hasAskedForGap = logon.has(Tag.NEXT_EXPECTED_MSG_SEQ_NUM);
    }

    @Override
    public void onOpen(Link link) {
        sendNext(logon);
    }

    @Override
    boolean isLoggedOn() {
        return loggedOn && !leaving;
    }

    @Override
    boolean followsChains() {
        return true;
    }

    @Override
    void write(Request request) {
        if (!request.isQuestion) {
            store.sentByNumber.put(store.nextOut, new FixStore.Sent(request, timeOfDay()));
        }
        requestsByNumber.put(store.nextOut, request);
        sendNext(FixRequests.of(request));
    }

    @Override
    void leave() {
        leaving = true;
        sendNext(FixMessage.of(MsgType.LOGOUT));
    }

    @Override
    void onBytes(byte[] bytes) {
        input.append(new String(bytes, ISO_8859_1));
        for (FixMessage message; !isClosed() && (message = FixMessage.take(input)) != null; age()) {
            log("< " + message);
            onMessage(message, message.number(Tag.MSG_SEQ_NUM));
        }
    }

    private void onMessage(FixMessage message, long number) {
        if (message.type() == MsgType.LOGOUT) {
            store.nextIn += number == store.nextIn ? 1 : 0;
            close();
        } else if (number >= store.nextIn) {
            serveOutOfTurn(message);
            waitingByNumber.put(number, message);
            if (number > store.nextIn && !hasAskedForGap) {
                hasAskedForGap = true;
                sendNext(FixMessage.of(MsgType.RESEND_REQUEST)
                        .put(Tag.BEGIN_SEQ_NO, store.nextIn)
                        .put(Tag.END_SEQ_NO, 0));
            }
            for (FixMessage next; (next = waitingByNumber.remove(store.nextIn)) != null; ) {
                store.nextIn++;
                serveInTurn(next);
            }
        } else if (message.type() == MsgType.LOGON) {
            sendNext(FixMessage.of(MsgType.LOGOUT).put(Tag.TEXT, "MsgSeqNum too low"));
            close();
        } else if (!message.flag(Tag.POSS_DUP_FLAG)) {
            throw new SimulationFailure(this + " expected number " + store.nextIn + ", and got " + message);
        }
    }

    private void serveOutOfTurn(FixMessage message) {
        if (message.type() == MsgType.RESEND_REQUEST) {
            resendFrom(message.number(Tag.BEGIN_SEQ_NO));
        } else if (message.type() == MsgType.LOGON) {
            loggedOn = true;
            session = client.onLogon(message);
            if (message.has(Tag.NEXT_EXPECTED_MSG_SEQ_NUM)) {
                resendFrom(message.number(Tag.NEXT_EXPECTED_MSG_SEQ_NUM));
            }
        }
    }

    private void serveInTurn(FixMessage message) {
        switch (message.type()) {
            case MsgType.SEQUENCE_RESET -> store.nextIn = message.number(Tag.NEW_SEQ_NO);
            case MsgType.TEST_REQUEST ->
                sendNext(FixMessage.of(MsgType.HEARTBEAT).put(Tag.TEST_REQ_ID, message.text(Tag.TEST_REQ_ID)));
            case MsgType.REJECT -> onRefusal(message, Tag.REF_SEQ_NUM, Answer.INVALID);
            case MsgType.BUSINESS_REJECT ->
                onRefusal(
                        message,
                        Tag.REF_SEQ_NUM,
                        switch (message.text(Tag.RETRY_CAUSE)) {
                            case "" -> Answer.INVALID;
                            case "IN_DOUBT" -> Answer.IN_DOUBT;
                            default -> Answer.REJECTED;
                        });
            case MsgType.EXECUTION_REPORT, MsgType.CANCEL_REJECT -> onReport(message);
            default -> {}
        }
    }

    private void onReport(FixMessage report) {
        if (report.has(Tag.REQUEST_SEQ_NUM)) {
            onRefusal(report, Tag.REQUEST_SEQ_NUM, Answer.INVALID);
            return;
        }
        if (report.has(Tag.ORD_STATUS_REQ_ID)) {
            onStatus(report);
            return;
        }
        client.onReport(report);
        if (report.has(Tag.ACTION_KIND) && !report.has(Tag.CANCEL_CAUSE)) {
            venue.sent.onAcked(report.text(Tag.CL_ORD_ID), venue.world.nowNs());
            onReportOf(report.text(Tag.CL_ORD_ID));
        }
    }

    private void onStatus(FixMessage report) {
        Request question = oldestUnanswered(report.text(Tag.ORD_STATUS_REQ_ID));
        if (question == null) {
            throw new SimulationFailure(this + " had an answer to no request: " + report);
        }
        question.statusReport = report;
        onAnswer(question, Answer.ORIGINAL);
    }

    private void onRefusal(FixMessage refusal, int numberTag, Answer answer) {
        Request request = requestsByNumber.get(refusal.number(numberTag));
        if (request == null) {
            throw new SimulationFailure(this + " had an answer to no request: " + refusal);
        }
        if (request.answer == Answer.ACKED) {
            // The report that was taken for its answer was that of another with its ID, or of none.
            request.answer = Answer.NONE;
            onReportOf(request.id);
        }
        request.isCalledAmbiguous = refusal.text(Tag.TEXT).contains(Caller.AMBIGUOUS);
        onAnswer(request, answer);
    }

    /** A report names no request, so it is taken for the answer to the oldest with its ID. */
    private void onReportOf(String id) {
        Request request = oldestUnanswered(id);
        if (request != null) {
            onAnswer(request, Answer.ACKED);
        }
    }

    private void resendFrom(long first) {
        for (long number = first; number < store.nextOut; ) {
            FixStore.Sent sent = store.sentByNumber.get(number);
            if (sent == null) {
                long next = Objects.requireNonNullElse(store.sentByNumber.higherKey(number), store.nextOut);
                FixMessage gapFill = FixMessage.of(MsgType.SEQUENCE_RESET).putFlag(Tag.GAP_FILL_FLAG, true);
                sendAgain(number, timeOfDay(), gapFill.put(Tag.NEW_SEQ_NO, next));
                number = next;
            } else {
                requestsByNumber.computeIfAbsent(number, absent -> copyOf(sent.request()));
                sendAgain(number++, sent.sendingTime(), FixRequests.of(sent.request()));
            }
        }
    }

    private Request copyOf(Request request) {
        var copy = new Request(request.action, request.flaw, request.isResubmission, this, venue.world.nowNs());
        copy.isCopy = true;
        venue.sent.add(copy);
        venue.tally.add(Milestone.FIX_REQUEST_ASKED_AGAIN, 1);
        return copy;
    }

    private void sendNext(FixMessage body) {
        transmit(header(body, store.nextOut++).putAll(body));
    }

    private void sendAgain(long number, String firstSent, FixMessage body) {
        transmit(header(body, number)
                .putFlag(Tag.POSS_DUP_FLAG, true)
                .put(Tag.ORIG_SENDING_TIME, firstSent)
                .putAll(body));
    }

    private FixMessage header(FixMessage body, long number) {
        return FixMessage.of(body.type())
                .put(Tag.SENDER_COMP_ID, client.senderId)
                .put(Tag.TARGET_COMP_ID, client.isDropCopy ? "HALYARD-COPY" : "HALYARD")
                .put(Tag.MSG_SEQ_NUM, number)
                .put(Tag.SENDING_TIME, timeOfDay());
    }

    private void transmit(FixMessage message) {
        log("> " + message);
        send(message.encode());
    }

    private String timeOfDay() {
        return TIME.format(Instant.ofEpochMilli(loop.wallMicros() / 1000));
    }
}
