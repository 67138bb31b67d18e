package halyard.web.orders;

import halyard.events.EventReader;
import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.directory.Login;
import halyard.gateway.core.names.Notebook;
import halyard.gateway.core.names.PortNotes;
import halyard.gateway.core.names.RequestNote;
import halyard.gateway.core.names.SpelledId;
import halyard.gateway.core.names.ToldChain;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.SessionKey;
import halyard.runtime.Loop;
import halyard.venue.Instrument;
import halyard.web.json.BadRequest;
import halyard.web.json.Field;
import halyard.web.json.Fields;
import halyard.web.json.Reply;
import halyard.web.json.Requests;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Notes a port's actions as they are read: whatever becomes of one, a later one may name its order by its ID. */
public final class Chains {
    private static final long LOOK_NS = 1_000_000;
    private static final long CHECK_LIMIT_NS = 350_000_000;
    /** No symbol is longer, so a longer text need not be kept. */
    private static final int MAX_SYMBOL_LENGTH = 64;
    /** Stands in for an instrument that may not be known. */
    private static final Instrument UNHEARD = new Instrument(1, "unheard");

    /** It waits until the ID that its request named has been checked, since the client may then use that ID again. */
    private record Refusal(RequestNote note, long limitNs, BadRequest problem, Reply reply) {}

    private final Loop loop;
    private final UncheckedAmendments unchecked;
    private final PortNotes notes = new PortNotes();
    /** HTTP has no lasting connection, so all of a firm's notes are shared. */
    private final Int2ObjectHashMap<Notebook> byFirm = new Int2ObjectHashMap<>();

    private final List<Refusal> refusals = new ArrayList<>();

    public Chains(Loop loop, UncheckedAmendments unchecked) {
        this.loop = loop;
        this.unchecked = unchecked;
    }

    /**
     * Reads an action's request and passes it on. If either finds it invalid, it is refused here.
     *
     * @param noted its note, if it has had to wait
     */
    public void take(
            ActionKind kind,
            Fields fields,
            GatewayCore core,
            Login login,
            @Nullable RequestNote noted,
            Reply reply,
            BiConsumer<Requests.Attempt, RequestNote> then) {
        RequestNote note = noted;
        try {
            Requests.Attempt attempt = Requests.attempt(kind, fields, core);
            note = note != null
                    ? note
                    : note(core, login, attempt.action(), attempt.instrument().symbol(), fields);
            then.accept(attempt, note);
        } catch (BadRequest problem) {
            note = note != null ? note : note(kind, fields, core, login);
            if (note != null) {
                note.onUnsent(core);
            }
            if (note != null && note.isBeingChecked(loop.nanoTime())) {
                refusals.add(new Refusal(note, loop.nanoTime() + CHECK_LIMIT_NS, problem, reply));
            } else {
                problem.tell(reply);
            }
        }
    }

    /** For an action that reaches no session, or not yet. Null if its IDs can't be read. */
    public @Nullable RequestNote note(ActionKind kind, Fields fields, GatewayCore core, Login login) {
        try {
            String symbol = fields.text(Field.INSTRUMENT);
            Action action = Requests.withoutTerms(kind, Requests.orderName(fields, UNHEARD), fields);
            return symbol.length() <= MAX_SYMBOL_LENGTH ? note(core, login, action, symbol, fields) : null;
        } catch (BadRequest e) {
            return null;
        }
    }

    /** For an action that is rejected because its key can't be checked. */
    public void noteUnchecked(ActionKind kind, byte[] body, String keyDigest) {
        try {
            Fields fields = Fields.ofJson(body);
            String symbol = fields.text(Field.INSTRUMENT);
            Action action = Requests.withoutTerms(kind, Requests.orderName(fields, UNHEARD), fields);
            var own = new SpelledId(action.account, symbol, action.clientId);
            if (!action.hasRef()) {
                unchecked.forget(keyDigest, own);
            } else if (symbol.length() <= MAX_SYMBOL_LENGTH && !action.refId.equals(action.clientId)) {
                unchecked.add(
                        keyDigest, own, new SpelledId(action.account, symbol, action.refId), loop.recentNanoTime());
            }
        } catch (BadRequest e) {
            // It has no IDs to name.
        }
    }

    /** See {@link Notebook#onAck}. */
    public void onAck(GatewayCore core, EventReader event, boolean isOriginal) {
        notebookOf(SessionKey.firm(event.action.session)).onAck(core, event, isOriginal);
    }

    /** Returns when it wants its next turn. */
    public long work(long nowNs) {
        if (!refusals.isEmpty()) {
            List<Refusal> waiting = List.copyOf(refusals);
            refusals.clear();
            for (Refusal refusal : waiting) {
                if (refusal.note.isBeingChecked(nowNs) && nowNs < refusal.limitNs) {
                    refusals.add(refusal);
                } else {
                    refusal.problem.tell(refusal.reply);
                }
            }
        }
        return refusals.isEmpty() ? Long.MAX_VALUE : nowNs + LOOK_NS;
    }

    private RequestNote note(GatewayCore core, Login login, Action action, String symbol, Fields fields) {
        var own = new SpelledId(action.account, symbol, action.clientId);
        Notebook notebook = notebookOf(login.firm().id());
        ToldChain chain = action.hasRef() ? Requests.chain(action, fields) : null;
        if (chain == null && action.hasRef()) {
            chain = unchecked.chainFrom(login.keyDigest(), new SpelledId(action.account, symbol, action.refId));
        }
        unchecked.forget(login.keyDigest(), own);
        return chain != null
                ? notebook.note(core, own, chain)
                : notebook.note(core, own, action.hasRef() ? action.refId : null, null);
    }

    private Notebook notebookOf(int firm) {
        return byFirm.computeIfAbsent(firm, (int absent) -> notes.notebookOf(absent));
    }
}
