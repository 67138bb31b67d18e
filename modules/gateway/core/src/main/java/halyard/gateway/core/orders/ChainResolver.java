package halyard.gateway.core.orders;

import halyard.events.EventReader;
import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.Shard;
import halyard.gateway.core.session.Session;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.SessionKey;
import halyard.orders.Sharding;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The venue names an order by the ID of its new, and a text client by any ID of its chain. This is what one port knows
 * of chains, for its {@link OrderSearch}es: facts from acks and lookups, and attempts that have had no ack. An attempt
 * proves nothing, since its ID may be in use already, but the primary never hears of one that a gateway rejected.
 *
 * <p>The caller checks that an action's account is its session's firm's.
 */
public final class ChainResolver {
    /** They only spare lookups. */
    private static final int MAX_FACTS = 32_768;

    /** Past this, a firm that has more than its {@link #FIRM_ATTEMPTS} forgets its own oldest. */
    private static final int MAX_ATTEMPTS = 131_072;

    private static final int FIRM_ATTEMPTS = 1024;
    /** An older one still leads to the ID that it named, but no longer knows what that meant then. */
    private static final int MAX_OUTDATED = 32_768;

    private record Fact(ClientId firstId, int era) {}

    /** IDs that belong to a chain for one client only. They count before other clients' unacked amendments. */
    public interface Aliases {
        Aliases NONE = action -> null;

        /** Of the ID that the action names, if it is one. */
        @Nullable
        Attempted meaningOf(Action action);
    }

    private final long seed;
    private final Int2ObjectHashMap<Map<Name, Attempted>> attemptsByFirm = new Int2ObjectHashMap<>();
    private final Map<Name, Fact> facts = new LinkedHashMap<>() {
        @Override
        protected boolean removeEldestEntry(Map.Entry<Name, Fact> eldest) {
            return size() > MAX_FACTS;
        }
    };

    private final ArrayDeque<Attempted> outdated = new ArrayDeque<>();
    private int attemptCount;

    /** The seed must be secret. */
    public ChainResolver(long seed) {
        this.seed = seed;
    }

    /** For an action that needs no search, even one that is refused or shed: later ones may name its ID. */
    public void note(GatewayCore core, Session session, Action action) {
        note(core, session.firmId(), action);
    }

    /** The same for a request that reached no session. */
    public void note(GatewayCore core, int firm, Action action) {
        note(core, firm, action, action.refId, meaningOf(core, firm, action, Aliases.NONE));
    }

    /** The same where the client gave the reference {@code given}, which the caller may have resolved since, or bound to {@code via}. */
    public void note(GatewayCore core, int firm, Action action, ClientId given, @Nullable Attempted via) {
        if (!action.clientId.isEmpty() && !(action.hasRef() && action.refId.isEmpty())) {
            remember(core, firm, action, given, via);
        }
    }

    /** A note for the caller to keep as an alias, and to drop or {@link #outdate} in the end. */
    public static Attempted alias(GatewayCore core, ClientId named, @Nullable Attempted via) {
        var alias = new Attempted(core.wallMicros());
        alias.onSent(null, nowNs(core));
        alias.pointTo(named.copy(), via);
        return alias;
    }

    /** Its ID is used again, with the shard at this {@link #positionOf position}. References so far keep their meaning. */
    public void outdate(Attempted note, long position) {
        note.outdate(position);
        outdated.add(note);
        if (outdated.size() > MAX_OUTDATED) {
            outdated.remove().drop();
        }
    }

    /** How far the action's shard is known to have come. */
    public static long positionOf(GatewayCore core, Action action) {
        Shard shard = core.shardOf(action.instrument);
        return shard.streams.isStarted() && shard.replicas.isCurrent()
                ? shard.streams.position()
                : Attempted.NO_POSITION;
    }

    /**
     * Notes a well-formed amendment, and starts to make it name its order by the first ID. {@code onOver} is called, from
     * inside the core, if the search ends after this call.
     */
    public OrderSearch follow(GatewayCore core, Session session, Action amendment, Runnable onOver) {
        return follow(core, session, amendment, Aliases.NONE, onOver);
    }

    public OrderSearch follow(GatewayCore core, Session session, Action amendment, Aliases aliases, Runnable onOver) {
        Attempted via = meaningOf(core, session.firmId(), amendment, aliases);
        Attempted own = remember(core, session.firmId(), amendment, amendment.refId, via);
        return new OrderSearch(this, core, session, amendment, own, aliases, onOver).start(via);
    }

    /** The same for a question about an order. It is never sent to the primary, so it must look a new's ID up too. */
    public OrderSearch seek(GatewayCore core, Session session, Action question, Aliases aliases, Runnable onOver) {
        return new OrderSearch(this, core, session, question, null, aliases, onOver).start(null);
    }

    /** Takes back the note of an action that will not be sent. */
    public void forget(Session session, Action action) {
        forget(session.firmId(), nameOf(action, action.clientId));
    }

    /** For a request that has taken an ID, but of which no note can be made. */
    public void onIdTaken(GatewayCore core, Session session, Action action) {
        Attempted earlier = take(session.firmId(), nameOf(action, action.clientId));
        if (earlier != null) {
            outdate(earlier, positionOf(core, action));
        }
    }

    public void onAck(GatewayCore core, EventReader event) {
        Action action = event.action;
        forget(SessionKey.firm(action.session), nameOf(action, action.clientId));
        if (action.kind != ActionKind.CANCEL && event.result.orderId != 0) {
            learn(core, action, action.clientId, action.hasRef() ? action.refId : action.clientId);
        }
    }

    void learn(GatewayCore core, Action scope, ClientId id, ClientId firstId) {
        facts.put(nameOf(scope, id.copy()), new Fact(firstId.copy(), eraOf(core, scope)));
    }

    /** Of the order that the action names, if that is a fact. */
    @Nullable
    ClientId firstIdOf(GatewayCore core, Action action) {
        Fact fact = facts.get(nameOf(action, action.refId));
        return fact == null || fact.era != eraOf(core, action) ? null : fact.firstId;
    }

    /** The note to bind a reference to that the action makes now. Null if there is none, or the ID is a fact. */
    public @Nullable Attempted meaningOf(GatewayCore core, int firm, Action action, Aliases aliases) {
        if (!action.hasRef() || firstIdOf(core, action) != null) {
            return null;
        }
        return noteNamedBy(core, firm, action, aliases);
    }

    /** The note that the action's reference is bound to, if that still holds, and else the one that its ID has now. */
    @Nullable
    Attempted noteFor(GatewayCore core, int firm, Action action, @Nullable Attempted bound, Aliases aliases) {
        return bound == null || bound.isVoid() ? noteNamedBy(core, firm, action, aliases) : bound;
    }

    private @Nullable Attempted noteNamedBy(GatewayCore core, int firm, Action action, Aliases aliases) {
        Attempted noted = attemptsOf(firm).get(nameOf(action, action.refId));
        Attempted alias = aliases.meaningOf(action);
        return alias == null || (noted != null && noted.isNewInFlight(nowNs(core))) ? noted : alias;
    }

    private Attempted remember(GatewayCore core, int firm, Action action, ClientId given, @Nullable Attempted via) {
        ClientId named = action.hasRef() ? action.refId.copy() : null;
        ClientId spelling = named == null || named.equals(given) ? named : given.copy();
        Map<Name, Attempted> attempts = attemptsOf(firm);
        Name name = nameOf(action, action.clientId.copy());
        Attempted earlier = take(firm, name);
        boolean agrees = earlier != null && earlier.agreesWith(spelling, named);
        Attempted attempt =
                earlier != null && agrees && !earlier.namesReusedId() ? earlier : new Attempted(core.wallMicros());
        if (earlier != null && !agrees) {
            attempt.succeed(earlier);
        }
        if (earlier != null && !attempt.equals(earlier)) {
            outdate(earlier, positionOf(core, action));
        }
        attempt.onSent(spelling, nowNs(core));
        attempt.pointTo(named, via);
        attempts.put(name, attempt);
        if (++attemptCount > MAX_ATTEMPTS && attempts.size() > FIRM_ATTEMPTS) {
            forget(firm, attempts.keySet().iterator().next());
        }
        return attempt;
    }

    private void forget(int firm, Name name) {
        Attempted note = take(firm, name);
        if (note != null) {
            note.drop();
        }
    }

    private @Nullable Attempted take(int firm, Name name) {
        Attempted note = attemptsOf(firm).remove(name);
        attemptCount -= note == null ? 0 : 1;
        return note;
    }

    /** Oldest first. */
    private Map<Name, Attempted> attemptsOf(int firm) {
        return attemptsByFirm.computeIfAbsent(firm, (int absent) -> new LinkedHashMap<>());
    }

    private Name nameOf(Action scope, ClientId id) {
        return new Name(seed, scope.account, scope.instrument, id);
    }

    private static int eraOf(GatewayCore core, Action scope) {
        return core.era(Sharding.shardOf(scope.instrument, core.shards.length));
    }

    static long nowNs(GatewayCore core) {
        return core.context.loop().recentNanoTime();
    }
}
