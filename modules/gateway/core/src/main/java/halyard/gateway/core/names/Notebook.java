package halyard.gateway.core.names;

import halyard.events.EventReader;
import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.names.PortNotes.Fact;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.shardprotocol.NameList;
import halyard.venue.Instrument;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One client's way to its port's notes. Every order and amendment is noted as it is read, whatever is wrong with it. Its
 * note then goes with it to its session, or else hears {@link RequestNote#onUnsent}.
 */
public final class Notebook {
    /** Of requests in a row that gave no right account or symbol. */
    private static final int MAX_VAGUE_LINKS = 8;

    private final PortNotes port;
    private final PortNotes.Table ofFirm;
    private final PortNotes.Table ofClient;

    Notebook(PortNotes port, PortNotes.Table ofFirm) {
        this.port = port;
        this.ofFirm = ofFirm;
        ofClient = ofFirm.newOfAClient();
    }

    /**
     * Notes a request for all of its firm's clients at this port.
     *
     * @param named null for a new order
     * @param firstId of the order that it names, if the caller's reports have shown that
     */
    public RequestNote note(GatewayCore core, SpelledId own, @Nullable ClientId named, @Nullable ClientId firstId) {
        return write(core, ofFirm, bound(core, own, named, firstId));
    }

    /** The same for one that tells its chain. The port's own notes know more, so they count if they agree. */
    public RequestNote note(GatewayCore core, SpelledId own, ToldChain chain) {
        List<ClientId> ids = chain.ids();
        RequestNote note = bound(core, own, ids.get(0), null);
        if (chain.isReferenceReused()) {
            note = new RequestNote(own, note.instrument, note.serial, 0, NameList.UNDATED, nowNs(core));
        } else if (note.namesFirstId() || note.beganWith(ids.get(ids.size() - 1))) {
            return write(core, ofFirm, note);
        }
        note.name(ids.get(0), notesOf(core, chain, note));
        return write(core, ofFirm, note);
    }

    /** Notes a failed request that was stored at a position, unless this port has a later one. A new order has no {@code firstId}. */
    public void noteFromElsewhere(GatewayCore core, SpelledId own, @Nullable ClientId firstId, long position) {
        RequestNote here = ofFirm.get(own);
        boolean isNews = here == null
                ? firstId != null
                : here.camePosition < position
                        && here.hasFailed(nowNs(core))
                        && !here.beganWith(firstId == null ? own.id() : firstId);
        if (isNews) {
            note(core, own, firstId, firstId).onUnsent(core);
        }
    }

    /** Binds requests, oldest first, that came before their session's stored IDs were read. The map has those IDs' orders. */
    public void bindToStored(GatewayCore core, List<RequestNote> early, Map<SpelledId, ClientId> firstIds) {
        for (RequestNote note : early) {
            SpelledId named = note.own.withId(note.named());
            ClientId firstId = firstIds.get(named);
            note.bindAgain(firstId == null ? null : question(core, named, firstId, firstId));
        }
    }

    /** Notes an invalid request, whose ID may mean another order to any other client. It counts as unsent. */
    public RequestNote noteForItself(
            GatewayCore core, SpelledId own, @Nullable ClientId named, @Nullable ClientId firstId) {
        RequestNote note = write(core, ofClient, bound(core, own, named, firstId));
        note.onUnsent(core);
        return note;
    }

    /** For a request that only needs its order's state. No later one can be bound to it. */
    public RequestNote question(GatewayCore core, SpelledId own, @Nullable ClientId named, @Nullable ClientId firstId) {
        RequestNote note = bound(core, own, named, firstId);
        note.fail();
        return note;
    }

    /** For a request that was noted for the firm, and has turned out to be invalid. */
    public void keepToItself(GatewayCore core, RequestNote note) {
        RequestNote later = null;
        RequestNote found = ofFirm.get(note.own);
        boolean isClientsLatest = true;
        while (found != null && !found.equals(note)) {
            isClientsLatest &= !equals(found.writer);
            later = found;
            found = found.displaced;
        }
        if (found != null) {
            if (later != null) {
                later.displaced = note.displaced;
            } else if (note.displaced != null) {
                ofFirm.put(note.displaced);
            } else {
                ofFirm.retire(note.own);
            }
            if (isClientsLatest && ownNoteOf(note.own) == null) {
                ofClient.put(note);
            }
        }
        note.onUnsent(core);
    }

    /** For an unsent request that names no order. Its ID must no longer lead to that of an earlier one. */
    public void onIdTaken(GatewayCore core, SpelledId own) {
        if (own.isVague() || noteOf(core, own) == null) {
            noteForItself(core, own, null, null);
        } else {
            note(core, own, null, null).onUnsent(core);
        }
    }

    /** Call it with each ack that the client's session gets. It is original if a request of that session made it. */
    public void onAck(GatewayCore core, EventReader event, boolean isOriginal) {
        Action action = event.action;
        Instrument instrument = ofFirm.isEmpty() ? null : core.instruments().byId(action.instrument);
        if (instrument == null) {
            return;
        }
        var id = new SpelledId(action.account, instrument.symbol(), action.clientId);
        RequestNote note = ofFirm.get(id);
        if (note == null) {
            return;
        }
        if (isOriginal && note.isUnanswered(nowNs(core))) {
            ofFirm.take(id);
        } else {
            ofFirm.retire(id);
        }
        ClientId firstId = action.hasRef() ? action.refId.copy() : id.id();
        note.onAck(firstId, isOriginal, action.hasRef());
        if (action.kind != ActionKind.CANCEL && event.result.orderId != 0) {
            port.facts.put(id, new Fact(firstId, eraOf(core, action.instrument), note.serial));
        }
    }

    /** Forgets what the client noted for itself. */
    public void close() {
        ofClient.clear();
    }

    /** Nobody knows when these requests came, so no use of their IDs is in time, but for an unheard last one. */
    private @Nullable RequestNote notesOf(GatewayCore core, ToldChain chain, RequestNote naming) {
        int last = chain.ids().size() - 1;
        RequestNote via = null;
        for (int i = chain.endsInNew() ? last : last - 1; i >= 0; i--) {
            SpelledId own = naming.own.withId(chain.ids().get(i));
            long position = via == null && chain.beganNs().isEmpty() ? naming.camePosition : 0;
            long datedNs = via == null ? chain.beganNs().orElse(nowNs(core)) : NameList.UNDATED;
            var note = new RequestNote(own, naming.instrument, naming.serial, position, datedNs, nowNs(core));
            if (i < last) {
                note.name(chain.ids().get(i + 1), via);
            }
            note.begin(i == 0 && !chain.isReferenceReused() ? ofFirm.get(own) : null);
            note.fail();
            note.release();
            port.keepAWhile(note);
            via = note;
        }
        return via;
    }

    private RequestNote write(GatewayCore core, PortNotes.Table table, RequestNote note) {
        RequestNote replaced = noteOf(core, note.own);
        note.begin(replaced == null && note.isAmendment() ? port.unheard.get(note.own) : replaced);
        if (note.namesUnheardId() && !note.named().equals(note.own.id())) {
            note.hold(standInFor(core, note.own.withId(note.named())));
        }
        if (!ofClient.isEmpty()) {
            note.own.withVaguerScopes().forEach(ofClient::retire);
        }
        note.writer = this;
        note.displaced = table.get(note.own);
        table.put(note);
        return note;
    }

    private RequestNote standInFor(GatewayCore core, SpelledId id) {
        RequestNote standIn = port.unheard.remove(id);
        if (standIn == null) {
            standIn = new RequestNote(id, 0, 0, 0, NameList.UNDATED, nowNs(core));
            standIn.fail();
        }
        port.unheard.put(id, standIn);
        return standIn;
    }

    private RequestNote bound(GatewayCore core, SpelledId own, @Nullable ClientId named, @Nullable ClientId firstId) {
        Instrument instrument = core.instruments().bySymbol(own.symbol());
        long position =
                instrument == null ? 0 : core.shardOf(instrument.id()).streams.position();
        var note = new RequestNote(
                own, instrument == null ? 0 : instrument.id(), port.nextSerial(), position, nowNs(core), nowNs(core));
        if (firstId != null) {
            note.nameFirstId(firstId);
        } else if (named != null && own.isVague()) {
            note.name(named, null);
        } else if (named != null) {
            bind(core, note, named, MAX_VAGUE_LINKS);
        }
        return note;
    }

    /** Only what came before the note counts. */
    private void bind(GatewayCore core, RequestNote note, ClientId named, int vagueLinks) {
        SpelledId id = note.own.withId(named);
        Fact fact = note.instrument == 0 ? null : port.facts.get(id);
        if (fact != null && fact.serial() < note.serial && fact.era() == eraOf(core, note.instrument)) {
            note.nameFirstId(fact.firstId());
            return;
        }
        RequestNote meaning = noteOf(core, id);
        if (meaning == null || meaning.serial >= note.serial) {
            note.name(named, null);
        } else {
            note.name(named, meaning.own.isVague() ? inScopeOf(core, note, meaning, vagueLinks) : meaning);
        }
    }

    /** A vague request is read as if it had the account and symbol of the one that names it. */
    private @Nullable RequestNote inScopeOf(GatewayCore core, RequestNote naming, RequestNote vague, int vagueLinks) {
        if (vagueLinks == 0) {
            return null;
        }
        SpelledId own = naming.own.withId(vague.own.id());
        var note =
                new RequestNote(own, naming.instrument, vague.serial, vague.camePosition, vague.datedNs, nowNs(core));
        if (vague.isAmendment()) {
            bind(core, note, vague.named(), vagueLinks - 1);
        }
        RequestNote twin = ofFirm.get(own);
        note.begin(twin != null && twin.serial < vague.serial ? twin : null);
        note.onUnsent(core);
        return note;
    }

    /** A client's own note counts before another client's amendment. */
    private @Nullable RequestNote noteOf(GatewayCore core, SpelledId id) {
        RequestNote shared = ofFirm.get(id);
        RequestNote own = ownNoteOf(id);
        boolean isOrderOnItsWay = shared != null && !shared.isAmendment() && shared.isUnanswered(nowNs(core));
        return own == null || isOrderOnItsWay ? shared : own;
    }

    private @Nullable RequestNote ownNoteOf(SpelledId id) {
        if (ofClient.isEmpty()) {
            return null;
        }
        return id.withVaguerScopes().stream()
                .flatMap(scoped -> Stream.ofNullable(ofClient.get(scoped)))
                .max(Comparator.comparingLong(note -> note.serial))
                .orElse(null);
    }

    private static int eraOf(GatewayCore core, int instrument) {
        return core.shardOf(instrument).era();
    }

    private static long nowNs(GatewayCore core) {
        return core.context.loop().recentNanoTime();
    }
}
