package halyard.engine.matcher;

import halyard.orders.Action;
import halyard.orders.CancelCause;
import halyard.orders.ClientId;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The sweeps that have started and not ended, as of the last batch that was matched. */
public final class Sweeps {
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

    public void add(Sweep sweep) {
        changes++;

        byId.put(sweep.id, sweep);
        if (sweep.cause == CancelCause.MASS_CANCEL) {
            massCancels.add(Name.of(sweep));
        }
    }

    void remove(Sweep sweep) {
        changes++;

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
