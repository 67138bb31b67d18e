package halyard.engine.matcher;

import halyard.book.SweptOrders;
import halyard.orders.Action;
import halyard.orders.CancelCause;
import halyard.orders.ClientId;
import halyard.orders.MassCancel.Scope;
import halyard.orders.Rules;
import halyard.orders.SessionKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The sweeps that have started and not ended, as of the last batch that was matched. */
public final class Sweeps {
    private static final long EVERY_FIRM = key(Scope.FIRM, 0);

    private record Name(int account, int instrument, ClientId id) {
        static Name of(Action standIn) {
            return new Name(standIn.account, standIn.instrument, standIn.clientId);
        }

        static Name of(Sweep sweep) {
            var standIn = new Action();
            sweep.request.toStandIn(sweep.session, standIn);
            return of(standIn);
        }
    }

    private final TreeMap<Long, Sweep> byId = new TreeMap<>();
    private final Long2ObjectHashMap<List<Sweep>> byOwner = new Long2ObjectHashMap<>();
    private final Set<Name> massCancels = new HashSet<>();

    private long changes;

    /** Oldest first. */
    public Collection<Sweep> all() {
        return byId.values();
    }

    @Nullable
    Sweep find(long id) {
        return byId.get(id);
    }

    /** Whether a mass cancel is under way. Its ID is then in no index. */
    boolean has(Action standIn) {
        return massCancels.contains(Name.of(standIn));
    }

    /** A copy, with only the firms that have any. */
    Map<Integer, Integer> countsByFirm() {
        return byId.values().stream().collect(Collectors.toMap(Sweep::firm, sweep -> 1, Integer::sum));
    }

    /** Goes up whenever a sweep starts or ends. */
    long changes() {
        return changes;
    }

    SweptOrders ordersUnder(Rules rules) {
        return (session, account, instrument, orderId) -> !byId.isEmpty()
                && (covers(key(Scope.ACCOUNT, account), account, instrument, orderId, rules)
                        || covers(key(Scope.SESSION, session), account, instrument, orderId, rules)
                        || covers(key(Scope.FIRM, SessionKey.firm(session)), account, instrument, orderId, rules)
                        || covers(EVERY_FIRM, account, instrument, orderId, rules));
    }

    SweptOrders disconnectedUnder(Rules rules) {
        return (session, account, instrument, orderId) -> !byId.isEmpty()
                && byOwner.getOrDefault(key(Scope.SESSION, session), List.of()).stream()
                        .anyMatch(sweep -> sweep.cause == CancelCause.DISCONNECT
                                && sweep.coversDayOrder(account, instrument, orderId, rules));
    }

    private boolean covers(long owner, int account, int instrument, long orderId, Rules rules) {
        List<Sweep> sweeps = byOwner.get(owner);
        for (int i = 0; sweeps != null && i < sweeps.size(); i++) {
            if (sweeps.get(i).coversDayOrder(account, instrument, orderId, rules)) {
                return true;
            }
        }
        return false;
    }

    private static long key(Scope scope, int owner) {
        return (long) scope.ordinal() << Integer.SIZE | Integer.toUnsignedLong(owner);
    }

    public void add(Sweep sweep) {
        changes++;
        for (SweepPart part : sweep.split()) {
            byOwner.computeIfAbsent(key(sweep.request.scope(), part.owner()), (long owner) -> new ArrayList<>())
                    .add(sweep);
        }

        byId.put(sweep.id, sweep);
        if (sweep.cause == CancelCause.MASS_CANCEL) {
            massCancels.add(Name.of(sweep));
        }
    }

    void remove(Sweep sweep) {
        changes++;

        for (SweepPart part : sweep.split()) {
            long owner = key(sweep.request.scope(), part.owner());
            List<Sweep> others = byOwner.get(owner);
            if (others != null && others.remove(sweep) && others.isEmpty()) {
                byOwner.remove(owner);
            }
        }
        byId.remove(sweep.id);
        if (sweep.cause == CancelCause.MASS_CANCEL) {
            massCancels.remove(Name.of(sweep));
        }
    }

    /** 0 when there are none. */
    long hash() {
        return byId.isEmpty()
                ? 0
                : byId.values().stream().mapToLong(Sweep::hash).sum();
    }
}
