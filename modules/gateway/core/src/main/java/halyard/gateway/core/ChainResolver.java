package halyard.gateway.core;

import halyard.events.EventReader;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.ClientId;
import halyard.orders.SessionKey;
import halyard.orders.Sharding;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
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
    /** By then an attempt has been answered. */
    private static final long IN_FLIGHT_NS = 2_000_000_000;

    private record Fact(ClientId firstId, int era) {}

    /** IDs that belong to a chain for one client only. They count before other clients' unacked amendments. */
    public interface Aliases {
        /** If the action names one, an earlier ID of its chain. */
        @Nullable
        ClientId earlierId(Action action);
    }

    /** An action that has had no ack. */
    static final class Attempted {
        private final long atNs;
        /** An earlier ID of its chain, or null if it is a new. A search moves it towards the first. */
        @Nullable
        ClientId named;

        /** Counts the notes. */
        final long number;

        private final @Nullable ClientId given;
        /** The number of the first in a row that gave its ID this meaning. */
        private long since;
        /** What the ID meant before, for the requests from that time. It has no such note itself. */
        private @Nullable Attempted former;

        private Attempted(@Nullable ClientId named, long atNs, long number) {
            this.named = named;
            this.atNs = atNs;
            this.number = number;
            given = named;
            since = number;
        }

        private void succeed(Attempted earlier) {
            boolean isResent = Objects.equals(given, earlier.given);
            since = isResent ? earlier.since : since;
            former = isResent ? earlier.former : earlier;
            earlier.former = null;
        }
    }

    private final long seed;
    private final Int2ObjectHashMap<Map<Name, Attempted>> attemptsByFirm = new Int2ObjectHashMap<>();
    private final Map<Name, Fact> facts = new LinkedHashMap<>() {
        @Override
        protected boolean removeEldestEntry(Map.Entry<Name, Fact> eldest) {
            return size() > MAX_FACTS;
        }
    };

    private int attemptCount;
    private long lastNumber;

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
        if (!action.clientId.isEmpty() && !(action.hasRef() && action.refId.isEmpty())) {
            remember(core, firm, action);
        }
    }

    /**
     * Notes a well-formed amendment, and starts to make it name its order by the first ID. {@code onOver} is called, from
     * inside the core, if the search ends after this call.
     */
    public OrderSearch follow(GatewayCore core, Session session, Action amendment, Runnable onOver) {
        return follow(core, session, amendment, action -> null, onOver);
    }

    public OrderSearch follow(GatewayCore core, Session session, Action amendment, Aliases aliases, Runnable onOver) {
        Attempted own = remember(core, session.firmId(), amendment);
        return new OrderSearch(this, core, session, amendment, own, aliases, onOver).start();
    }

    /** The same for a question about an order. It is never sent to the primary, so it must look a new's ID up too. */
    public OrderSearch seek(GatewayCore core, Session session, Action question, Aliases aliases, Runnable onOver) {
        return new OrderSearch(this, core, session, question, null, aliases, onOver).start();
    }

    /** Takes back the note of an action that will not be sent. */
    public void forget(Session session, Action action) {
        forget(session.firmId(), action);
    }

    public void onAck(GatewayCore core, EventReader event) {
        Action action = event.action;
        forget(SessionKey.firm(action.session), action);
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

    /** The number of the latest note. */
    long lastNumber() {
        return lastNumber;
    }

    /** What the ID that the action names meant at the note with that number. A failed request's ID may be used again. */
    @Nullable
    Attempted attemptNamedBy(Session session, Action action, long asOf) {
        Attempted latest = attemptsOf(session.firmId()).get(nameOf(action, action.refId));
        return latest != null && latest.since > asOf && latest.former != null ? latest.former : latest;
    }

    /** Whether another request with its ID and another meaning may yet be sequenced, or it in that one's place. */
    static boolean isContested(GatewayCore core, Attempted attempt) {
        return attempt.former != null && nowNs(core) - attempt.former.atNs < IN_FLIGHT_NS;
    }

    boolean namesNewInFlight(GatewayCore core, Session session, Action action, long asOf) {
        Attempted attempt = attemptNamedBy(session, action, asOf);
        return attempt != null && attempt.named == null && nowNs(core) - attempt.atNs < IN_FLIGHT_NS;
    }

    private Attempted remember(GatewayCore core, int firm, Action action) {
        Map<Name, Attempted> attempts = attemptsOf(firm);
        Name name = nameOf(action, action.clientId.copy());
        var attempt = new Attempted(action.hasRef() ? action.refId.copy() : null, nowNs(core), ++lastNumber);
        Attempted earlier = attempts.remove(name);
        if (earlier == null) {
            attemptCount++;
        } else {
            attempt.succeed(earlier);
        }
        attempts.put(name, attempt);
        if (attemptCount > MAX_ATTEMPTS && attempts.size() > FIRM_ATTEMPTS) {
            attempts.remove(attempts.keySet().iterator().next());
            attemptCount--;
        }
        return attempt;
    }

    private void forget(int firm, Action action) {
        if (attemptsOf(firm).remove(nameOf(action, action.clientId)) != null) {
            attemptCount--;
        }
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

    private static long nowNs(GatewayCore core) {
        return core.context.loop().recentNanoTime();
    }
}
