package halyard.fix.resume;

import halyard.fix.reports.Order;
import halyard.fix.reports.Orders;
import halyard.fix.session.SessionContext;
import halyard.gateway.core.names.Notebook;
import halyard.gateway.core.names.RequestNote;
import halyard.gateway.core.names.SpelledId;
import halyard.orders.ClientId;
import halyard.venue.Instrument;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes a session's failed amendments on to its next gateway, since a cancel may name an order by one. Each shard's mark
 * stores the latest few. The next gateway reads the others from the client's resent messages.
 */
public final class FailedIds {
    /** How many answered messages a client may be asked for again. Its new requests wait behind them. */
    public static final int MAX_REREAD = 1000;

    /** What a mark's own fields leave of its text. */
    private static final int MAX_STORED_LENGTH = 159;

    private static final int MAX_FAILURES = 128;

    /** {@code orderName} gives an ID of its order, once that is known. */
    private record Failure(SpelledId own, int instrument, long number, Supplier<@Nullable ClientId> orderName) {}

    private final SessionContext context;
    private final Orders orders;
    private final Map<SpelledId, Failure> failures = new LinkedHashMap<>();

    // The MsgSeqNums of the failures that no mark has room for lie between these.
    private long firstUnstored = Long.MAX_VALUE;
    private long lastUnstored = Long.MIN_VALUE;

    FailedIds(SessionContext context, Orders orders) {
        this.context = context;
        this.orders = orders;
    }

    public void onFailed(SpelledId own, int instrument, long number, RequestNote note) {
        add(new Failure(
                own,
                instrument,
                number,
                () -> note.sequencedName(context.server().loop.nanoTime())));
    }

    /** A later request has the ID, and decides what it means. */
    public void onIdUsed(SpelledId own) {
        if (!failures.isEmpty()) {
            failures.remove(own);
        }
    }

    void inherit(Mark mark) {
        Notebook notebook = context.server()
                .sharedCaches
                .notes
                .notebookOf(context.login().firm().id());
        for (FailedId stored : mark.failedIds()) {
            Instrument instrument = context.core().instruments().byId(stored.instrument());
            if (instrument != null) {
                var own = new SpelledId(stored.account(), instrument.symbol(), stored.id());
                notebook.noteFromElsewhere(context.core(), own, stored.firstId());
                add(new Failure(own, stored.instrument(), context.logon().number(), stored::firstId));
            }
        }
    }

    /** The last connection had no room for failures among these messages. */
    void onUnstored(long first, long last) {
        firstUnstored = Math.min(firstUnstored, first);
        lastUnstored = Math.max(lastUnstored, last);
    }

    /** The latest that fit a mark, of those whose orders are open. Oldest first. */
    List<FailedId> toStore(int shard) {
        if (failures.isEmpty()) {
            return List.of();
        }
        var latestFirst = new ArrayList<>(failures.values());
        latestFirst.removeIf(failure -> context.shardOf(failure.instrument) != shard);
        Collections.reverse(latestFirst);
        var stored = new ArrayList<FailedId>();
        int room = MAX_STORED_LENGTH;
        for (Failure failure : latestFirst) {
            ClientId firstId = firstIdOfOpenOrder(failure);
            if (firstId == null) {
                continue;
            }
            var id = new FailedId(failure.own.account(), failure.instrument, failure.own.id(), firstId);
            room -= id.text().length();
            if (room >= 0) {
                stored.add(0, id);
            } else {
                leaveToClient(failure);
            }
        }
        return stored;
    }

    /** The first message that the next gateway is to ask for. */
    long firstWanted(long firstUnanswered) {
        long earliest = firstUnanswered - MAX_REREAD;
        if (lastUnstored < earliest) {
            firstUnstored = Long.MAX_VALUE;
        }
        return Math.min(firstUnanswered, Math.max(earliest, firstUnstored));
    }

    private void add(Failure failure) {
        failures.put(failure.own, failure);
        if (failures.size() > MAX_FAILURES) {
            leaveToClient(failures.values().iterator().next());
        }
    }

    private void leaveToClient(Failure failure) {
        failures.remove(failure.own);
        onUnstored(failure.number, failure.number);
    }

    private @Nullable ClientId firstIdOfOpenOrder(Failure failure) {
        ClientId name = failure.orderName.get();
        Order order = name == null
                ? null
                : orders.anyNamed(context.server().sharedCaches.name(failure.own.account(), failure.instrument, name));
        return order != null && orders.open(order.name) != null ? order.name.id : null;
    }
}
