package halyard.web.orders;

import halyard.gateway.core.GatewayCore;
import halyard.gateway.core.directory.Login;
import halyard.gateway.core.orders.ChainResolver;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.venue.Instrument;
import halyard.web.json.BadRequest;
import halyard.web.json.Field;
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
    /** No symbol is longer, so a longer text need not be kept. */
    private static final int MAX_SYMBOL_LENGTH = 64;
    /** Stands in for an instrument until its ID is known. */
    private static final Instrument UNHEARD = new Instrument(1, "unheard");

    final ChainResolver resolver;
    /** Runs its tasks on the port's thread, outside any core. */
    final Executor later;

    private final Set<ChainFollower> busy = new LinkedHashSet<>();
    private final UnplacedActions unplaced = new UnplacedActions();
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
        placeEarlierActions(fields, core, login.firm().id());
        try {
            then.accept(Requests.attempt(kind, fields, core));
        } catch (BadRequest e) {
            note(kind, fields, core, login);
            throw e;
        }
    }

    /** For an action that reaches no session, or not yet. Throws {@link BadRequest} if its IDs can't be read. */
    public void note(ActionKind kind, Fields fields, GatewayCore core, Login login) {
        int firm = login.firm().id();
        placeEarlierActions(fields, core, firm);
        String symbol = fields.text(Field.INSTRUMENT);
        boolean mayBeListed = symbol.length() <= MAX_SYMBOL_LENGTH
                && core.instruments().bySymbol(symbol) == null
                && !core.knowsAllListings();
        Requests.OrderName name = mayBeListed ? Requests.orderName(fields, UNHEARD) : Requests.orderName(fields, core);
        Action named = Requests.withoutTerms(kind, name, fields);
        boolean owned = core.belongsTo(login.firm(), named.account);
        if (owned && mayBeListed) {
            unplaced.add(firm, symbol, named);
        } else if (owned) {
            resolver.note(core, firm, named);
        }
    }

    private void placeEarlierActions(Fields fields, GatewayCore core, int firm) {
        String symbol = unplaced.hasAny(firm) ? fields.optional(Field.INSTRUMENT) : null;
        Instrument instrument = symbol == null ? null : core.instruments().bySymbol(symbol);
        if (instrument != null) {
            for (Action earlier : unplaced.take(firm, instrument.symbol())) {
                earlier.instrument = instrument.id();
                resolver.note(core, firm, earlier);
            }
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
