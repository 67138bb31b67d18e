package halyard.web.orders;

import halyard.events.EventReader;
import halyard.gateway.base.Deadline;
import halyard.gateway.session.GatewayCore;
import halyard.gateway.session.Session;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.MassQuote;
import halyard.orders.Outcome;
import halyard.orders.RejectCause;
import halyard.orders.Result;
import halyard.orders.StepKind;
import halyard.venue.Instrument;
import halyard.web.json.BadRequest;
import halyard.web.json.Field;
import halyard.web.json.Fields;
import halyard.web.json.JsonOut;
import halyard.web.json.Reply;
import halyard.web.json.Requests;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Sends each entry of one session's mass quotes as an action, and gathers their answers into one. */
public final class MassQuotes {
    /** The core knows entries by numbers from here down, which no other request has. */
    private static final long FIRST_NUMBER = Long.MIN_VALUE / 2;

    private static final class Call {
        final Reply reply;
        final long answerByNs;
        final List<Entry> entries = new ArrayList<>();
        int unanswered;

        Call(Reply reply, long answerByNs) {
            this.reply = reply;
            this.answerByNs = answerByNs;
        }
    }

    private record QuotedSide(Outcome outcome, long orderId, long openQuantity, long filledQuantity) {
        static QuotedSide of(Result result) {
            return new QuotedSide(result.outcome, result.orderId, result.openQuantity, result.filledQuantity);
        }

        void write(JsonOut out, Instrument instrument) {
            out.name("outcome", outcome)
                    .wide("order_id", orderId)
                    .decimal("open_quantity", instrument.lot(), openQuantity)
                    .decimal("filled_quantity", instrument.lot(), filledQuantity)
                    .end();
        }
    }

    private static final class Entry {
        final Call call;
        final String symbol;

        @Nullable
        Instrument instrument;

        @Nullable
        QuotedSide bid;

        boolean repeat;

        @Nullable
        Consumer<JsonOut> answer;

        Entry(Call call, String symbol) {
            this.call = call;
            this.symbol = symbol;
        }

        void end(String type, Consumer<JsonOut> fields) {
            answer = out -> fields.accept(out.text("type", type).text("instrument", symbol));
            if (--call.unanswered == 0) {
                JsonOut out = JsonOut.of("mass_quoted").array("quotes");
                for (Entry entry : call.entries) {
                    Objects.requireNonNull(entry.answer).accept(out.object());
                    out.end();
                }
                call.reply.answer(out.end());
            }
        }
    }

    private final GatewayCore core;
    private final Long2ObjectHashMap<Entry> sent = new Long2ObjectHashMap<>();
    /** Entries that have had their bid's ack: one for each shard's stream, and a last for repeats. */
    private final @Nullable Entry[] awaitingOffer;

    private long nextNumber = FIRST_NUMBER;

    public MassQuotes(GatewayCore core) {
        this.core = core;
        awaitingOffer = new Entry[core.shards.length + 1];
    }

    public static boolean owns(long number) {
        return number <= FIRST_NUMBER;
    }

    /** Throws {@link BadRequest} before it has sent anything. A wrong entry is answered by itself. */
    public void start(Session session, Fields fields, Deadline deadline, Reply reply) {
        int account = Requests.readAccount(fields);
        ClientId id = Requests.readId(fields, Field.CLIENT_ID, new ClientId());
        boolean resubmission = Requests.isResubmission(fields);
        List<Fields> quotes = fields.quotes();
        fields.requireAllRead();
        var call = new Call(reply, deadline.answerByNs());
        quotes.forEach(quote -> call.entries.add(new Entry(call, quote.text(Field.INSTRUMENT))));
        String problem = MassQuote.problem(quotes.size(), i -> {
            Instrument named = core.instruments().bySymbol(call.entries.get(i).symbol);
            return named == null ? Integer.MAX_VALUE - i : named.id();
        });
        if (problem != null) {
            throw new BadRequest(problem);
        }
        Requests.requireOwn(session.login.firm(), account, resubmission, core);
        call.unanswered = quotes.size();
        for (int i = 0; i < quotes.size(); i++) {
            Entry entry = call.entries.get(i);
            long number = nextNumber--;
            sent.put(number, entry);
            try {
                entry.instrument = Requests.instrument(entry.symbol, resubmission, core);
                Action quote = Requests.quote(quotes.get(i), entry.instrument);
                quote.account = account;
                quote.clientId.set(id);
                session.submit(number, quote, resubmission, deadline);
            } catch (BadRequest e) {
                e.tell(session, number, deadline);
            }
        }
    }

    /** For the ack that answers an entry. One in a repeat comes outside the session's stream. */
    public void onAnswer(long number, EventReader event, boolean inRepeat, boolean wasUsed) {
        Entry entry = sent.remove(number);
        if (entry != null) {
            entry.bid = QuotedSide.of(event.result);
            entry.repeat = wasUsed;
            awaitingOffer[slotOf(event, inRepeat)] = entry;
        }
    }

    /** For any ack that answers no request. */
    public void onAck(EventReader event, boolean inRepeat) {
        Entry entry = event.stepKind == StepKind.OFFER ? awaitingOffer[slotOf(event, inRepeat)] : null;
        if (entry == null) {
            return;
        }
        awaitingOffer[slotOf(event, inRepeat)] = null;
        Instrument instrument = Objects.requireNonNull(entry.instrument);
        QuotedSide offer = QuotedSide.of(event.result);
        int epoch = event.epoch;
        int shard = core.shardOf(event.action.instrument).index;
        long position = event.position;
        long bidSequence = event.result.sequence - 1;
        entry.end("quoted", out -> {
            out.integer("shard", shard).wide("position", position);
            out.integer("epoch", epoch).wide("sequence", bidSequence).flag("repeat", entry.repeat);
            Objects.requireNonNull(entry.bid).write(out.object("bid"), instrument);
            offer.write(out.object("offer"), instrument);
        });
    }

    public void onReject(long number, RejectCause cause, int retryAfterMs) {
        end(number, "reject", out -> out.name("cause", cause).integer("retry_after_ms", retryAfterMs));
    }

    public void onInvalid(long number, String reason) {
        end(number, "invalid", out -> out.text("reason", reason));
    }

    public void onUnknown(long number) {
        end(number, "unknown", out -> {});
    }

    /** The core's part ends with the bid's ack, and the offer's may be slow to follow. Returns whether any entry is unanswered. */
    public boolean answerOverdue(long nowNs) {
        boolean awaitsMore = !sent.isEmpty();
        for (int slot = 0; slot < awaitingOffer.length; slot++) {
            Entry entry = awaitingOffer[slot];
            awaitsMore |= entry != null;
            if (entry != null && nowNs > entry.call.answerByNs) {
                awaitingOffer[slot] = null;
                entry.end("unknown", out -> {});
            }
        }
        return awaitsMore;
    }

    public void onSessionEnded() {
        List.copyOf(sent.keySet()).forEach(this::onUnknown);
        answerOverdue(Long.MAX_VALUE);
    }

    private void end(long number, String type, Consumer<JsonOut> fields) {
        Entry entry = sent.remove(number);
        if (entry != null) {
            entry.end(type, fields);
        }
    }

    private int slotOf(EventReader event, boolean inRepeat) {
        return inRepeat ? core.shards.length : core.shardOf(event.action.instrument).index;
    }
}
