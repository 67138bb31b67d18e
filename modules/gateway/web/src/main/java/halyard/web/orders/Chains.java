package halyard.web.orders;

import halyard.gateway.core.ChainResolver;
import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.Login;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.web.json.BadRequest;
import halyard.web.json.Fields;
import halyard.web.json.Requests;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** What the {@link ChainFollower}s of a port share. It gives turns to those that have something waiting. */
public final class Chains {
    private static final long LOOK_NS = 10_000_000;

    final ChainResolver resolver;
    /** Runs its tasks on the port's thread, outside any core. */
    final Executor later;

    private final Set<ChainFollower> busy = new LinkedHashSet<>();
    private long nextLookNs = Long.MIN_VALUE;

    public Chains(Executor later, long seed) {
        resolver = new ChainResolver(seed);
        this.later = later;
    }

    /**
     * Reads an action's request and passes it on. If either finds it invalid, its IDs are still noted where they can be read, since the client may
     * already have sent a cancel that names it. An order's are too, or its ID could still name an earlier replace's order.
     */
    public void take(ActionKind kind, Fields fields, GatewayCore core, Login login, Consumer<Requests.Attempt> then) {
        try {
            then.accept(Requests.attempt(kind, fields, core));
        } catch (BadRequest e) {
            note(kind, fields, core, login);
            throw e;
        }
    }

    /** For an action that reaches no session, or not yet. Throws {@link BadRequest} if its IDs can't be read. */
    public void note(ActionKind kind, Fields fields, GatewayCore core, Login login) {
        Action named = Requests.withoutTerms(kind, Requests.orderName(fields, core), fields);
        if (login.firm().owns(named.account)) {
            resolver.note(core, login.firm().id(), named);
        }
    }

    void watch(ChainFollower follower) {
        busy.add(follower);
    }

    public void work(long nowNs) {
        if (!busy.isEmpty() && nowNs >= nextLookNs) {
            nextLookNs = nowNs + LOOK_NS;
            List.copyOf(busy).forEach(ChainFollower::look);
            busy.removeIf(ChainFollower::isIdle);
        }
    }

    public long dueNs() {
        return busy.isEmpty() ? Long.MAX_VALUE : nextLookNs;
    }
}
