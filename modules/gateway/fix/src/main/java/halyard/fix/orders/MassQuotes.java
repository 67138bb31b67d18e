package halyard.fix.orders;

import halyard.events.EventReader;
import halyard.fix.resume.Marks;
import halyard.fix.resume.ShardCursor;
import halyard.fix.session.SessionContext;
import halyard.fix.wire.Draft;
import halyard.fix.wire.Fields;
import halyard.fix.wire.Message;
import halyard.fix.wire.MsgType;
import halyard.fix.wire.Tag;
import halyard.gateway.directory.Permissions;
import halyard.gateway.session.Session;
import halyard.orders.MassCancel;
import halyard.orders.MassQuote;
import halyard.orders.RejectCause;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Sends each entry of a MassQuote or QuoteCancel as an action, and gathers their answers into one ack. */
final class MassQuotes {
    /** The core knows entries by numbers from here up, which no MsgSeqNum reaches. */
    private static final long FIRST_NUMBER = 1L << 62;
    /** Of a session. It bounds their memory, and half are kept for cancels. */
    private static final int MAX_UNANSWERED = 1024;

    private static final char CANCEL_ALL = '4';
    // Values of QuoteStatus.
    private static final int ACCEPTED = 0;
    private static final int CANCELLED_FOR_SYMBOLS = 1;
    private static final int CANCELLED_ALL = 4;
    private static final int REJECTED = 5;

    private record Sent(Call call, QuoteEntry entry) {}

    private final SessionContext context;
    private final Session session;
    private final Requests requests;
    private final Marks marks;
    private final RiskMessages risk;
    private final Long2ObjectHashMap<Sent> sent = new Long2ObjectHashMap<>();
    private final ArrayDeque<Request> recent = new ArrayDeque<>(0);
    /** Entries that have had their bid's ack: one for each shard's stream, and a last for repeats. */
    private final @Nullable Sent[] awaitingOffer;

    private long nextNumber = FIRST_NUMBER;

    MassQuotes(RiskMessages risk, Marks marks) {
        this.risk = risk;
        this.marks = marks;
        context = risk.context();
        session = risk.session();
        requests = risk.requests();
        awaitingOffer = new Sent[context.shardCount() + 1];
    }

    static boolean owns(long number) {
        return number >= FIRST_NUMBER;
    }

    /** Throws {@link Malformed} or {@link Invalid}. */
    void onRequest(Message message, Request request) {
        if (!Fields.readId(message, Tag.QUOTE_ID, request.action.clientId)) {
            throw new Invalid(Invalid.OTHER, "QuoteID" + RequestReader.ID_RULE);
        }
        request.action.account = risk.reader().readAccount(message);
        request.resubmission = RequestReader.isResubmission(message);
        var reader = new QuoteReader(message, risk.reader(), request.action);
        if (request.type == MsgType.MASS_QUOTE) {
            request.body = new Call(request, reader.readQuotes());
        } else if (Fields.oneOf(message, Tag.QUOTE_CANCEL_TYPE, "14") != CANCEL_ALL) {
            request.body = new Call(request, reader.readCancels());
        } else if (Fields.has(message, Tag.SYMBOL)
                && !Fields.required(message, Tag.SYMBOL).contentEquals("[N/A]")) {
            throw new Invalid(Invalid.OTHER, "QuoteCancelType 4 (all) takes no Symbol; 1 does");
        } else {
            request.massCancel = MassCancel.ofQuotes(request.action.account, 0, request.action.clientId);
        }
        while (!recent.isEmpty() && !requests.isUnanswered(recent.element())) {
            recent.remove();
        }
        if (recent.size() >= (request.type == MsgType.MASS_QUOTE ? MAX_UNANSWERED / 2 : MAX_UNANSWERED)) {
            risk.refusals().turnAway(request, RejectCause.OVERLOAD);
        } else {
            recent.add(request);
            requests.add(request, context.core().awakeNs());
        }
    }

    void onAllCancelled(Request request, boolean repeat) {
        beginAck(request, CANCELLED_ALL, repeat);
        context.sender().send();
    }

    void onAnswer(long number, EventReader event, boolean repeat, boolean isOriginal) {
        Sent one = sent.remove(number);
        if (one == null) {
            return;
        }
        one.call.isRepeat &= !isOriginal;

        one.entry.onBid(event);
        awaitingOffer[slotOf(event, repeat)] = one;
    }

    void onOffer(EventReader event, boolean repeat) {
        Sent one = awaitingOffer[slotOf(event, repeat)];
        if (one != null) {
            awaitingOffer[slotOf(event, repeat)] = null;
            one.entry.onOffer(event.result);
            one.call.onEntryAnswered();
        }
    }

    /** With no cause, the entry is in doubt. So is any that an earlier connection was sent. */
    void onSetback(long number, @Nullable RejectCause cause, int retryAfterMs) {
        Sent one = sent.remove(number);
        if (one != null) {
            one.entry.onSetback(
                    cause == null || one.call.isFromBeforeLogon() ? Refusals.IN_DOUBT : cause.name(), retryAfterMs);
            one.call.onEntryAnswered();
        }
    }

    void onInvalid(long number, String reason) {
        Sent one = sent.remove(number);
        if (one != null) {
            one.entry.onInvalid(one.entry.unknownSymbol == null ? Invalid.OTHER : Invalid.UNKNOWN_SYMBOL, reason);
            one.call.onEntryAnswered();
        }
    }

    private int slotOf(EventReader event, boolean repeat) {
        return repeat ? context.shardCount() : context.shardOf(event.action.instrument);
    }

    private final class Call implements AccountRequest {
        private final Request request;
        private final List<QuoteEntry> entries;
        private int unanswered;
        private boolean isRepeat = true;

        Call(Request request, List<QuoteEntry> entries) {
            this.request = request;
            this.entries = entries;
            String problem = MassQuote.problem(
                    entries.size(),
                    i -> entries.get(i).action.instrument == 0
                            ? Integer.MAX_VALUE - i
                            : entries.get(i).action.instrument);
            if (problem != null) {
                throw new Invalid(Invalid.OTHER, problem);
            }
            request.action.instrument = entries.get(0).action.instrument;
        }

        @Override
        public boolean isEarly() {
            for (QuoteEntry entry : entries) {
                int instrument = entry.action.instrument;
                if (!entry.isAnswered()
                        && entry.unknownSymbol == null
                        && !marks.of(instrument).takesRequests()
                        && context.core().canReach(context.shardOf(instrument))) {
                    return true;
                }
            }
            return false;
        }

        @Override
        public void send() {
            unanswered = 1; // The core may answer an entry at once.
            requests.watchDeadline(request);
            for (QuoteEntry entry : entries) {
                if (entry.unknownSymbol != null) {
                    session.permissions.refuse(
                            numberOf(entry),
                            entry.unknownSymbol,
                            Permissions.NOT_LISTED,
                            request.resubmission,
                            request.deadline);
                } else if (!entry.isAnswered()) {
                    submit(entry);
                }
            }
            onEntryAnswered();
        }

        /** An expired action is never sequenced, but a resubmission still gets its first outcome. */
        private void submit(QuoteEntry entry) {
            ShardCursor shard = marks.of(entry.action.instrument);
            boolean mayBeSequenced = shard.isStarted() && !shard.isReplaying() && !isFromBeforeLogon();

            session.submit(
                    numberOf(entry),
                    entry.action,
                    request.resubmission || isFromBeforeLogon(),
                    mayBeSequenced ? request.deadline : request.deadline.copy().expire());
        }

        private long numberOf(QuoteEntry entry) {
            unanswered++;
            sent.put(nextNumber, new Sent(this, entry));
            return nextNumber++;
        }

        private boolean isFromBeforeLogon() {
            return context.logon().follows(request.number, request.type);
        }

        /** The entries that were sequenced decide, since a used QuoteID may come in the other kind of message. */
        private boolean hasCancelled() {
            return entries.stream().noneMatch(QuoteEntry::hasQuoted)
                    && (request.type == MsgType.QUOTE_CANCEL
                            || entries.stream().anyMatch(entry -> entry.isAccepted() && entry.asksToQuote()));
        }

        private void onEntryAnswered() {
            if (--unanswered > 0 || requests.take(request.number) == null) {
                return;
            }
            var sets = new LinkedHashMap<String, List<QuoteEntry>>();
            entries.forEach(entry ->
                    sets.computeIfAbsent(entry.setId, id -> new ArrayList<>()).add(entry));
            boolean accepted = entries.stream().anyMatch(QuoteEntry::isAccepted);
            int status = !accepted ? REJECTED : hasCancelled() ? CANCELLED_FOR_SYMBOLS : ACCEPTED;
            Draft out = beginAck(request, status, accepted && isRepeat).put(Tag.NO_QUOTE_SETS, sets.size());
            sets.forEach((id, members) -> {
                out.put(Tag.QUOTE_SET_ID, id).put(Tag.NO_QUOTE_ENTRIES, members.size());
                members.forEach(entry -> entry.write(out));
            });
            context.sender().send();
        }
    }

    private Draft beginAck(Request request, int status, boolean repeat) {
        return context.sender()
                .begin(MsgType.MASS_QUOTE_ACK)
                .putFlag(Tag.POSS_RESEND, repeat)
                .put(Tag.QUOTE_ID, request.action.clientId)
                .put(Tag.QUOTE_STATUS, status)
                .put(Tag.ACCOUNT, request.action.account);
    }
}
