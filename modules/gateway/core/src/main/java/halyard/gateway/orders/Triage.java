package halyard.gateway.orders;

import halyard.gateway.uplink.ReplicaLink;
import halyard.orders.Action;
import halyard.orders.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Asks the nearest replica which of the {@linkplain Pacing paced} cancels name open orders, so that those need not wait. The answer only
 * moves a cancel ahead, so a stale one changes no outcome.
 */
final class Triage {
    private static final int CANCELS_A_QUERY = 256;
    /** About a millisecond of its matcher's time. */
    private static final int MAX_ASKED = 8192;

    private final Attempts attempts;
    // The numbers of attempts, which change as they leave the backlog.
    private final LongArrayQueue unasked = new LongArrayQueue();
    private final LongArrayQueue asked = new LongArrayQueue();

    private final List<Action> query = new ArrayList<>();
    private final Action namedOrder = new Action();
    private @Nullable ReplicaLink link;
    private int reconnects;
    /** The number of all queries on that link, which answers them in order. */
    private long request;

    Triage(Attempts attempts) {
        this.attempts = attempts;
    }

    void add(Attempt cancel) {
        cancel.finding = Finding.AWAITED;
        unasked.addLong(cancel.number);
    }

    /** Asks about those that still wait. */
    void work(@Nullable ReplicaLink replica) {
        if (replica != null && (!replica.equals(link) || replica.reconnects != reconnects)) {
            link = replica;
            reconnects = replica.reconnects;
            request++;
            while (!asked.isEmpty()) {
                unasked.addLong(asked.pollLong());
            }
        }
        while (!unasked.isEmpty() && attempts.find(unasked.peekLong()) == null) {
            unasked.pollLong();
        }
        while (replica != null && !unasked.isEmpty() && asked.size() < MAX_ASKED) {
            askOnce(replica);
        }
    }

    /** Offers each cancel that still waits, with its finding. Throws {@link MalformedDataException}. */
    void onAnswer(long answered, DirectBuffer flags, Consumer<Attempt> onFound) {
        if (answered != request) {
            return;
        }
        if (flags.capacity() > asked.size()) {
            throw new MalformedDataException("it tells of cancels that it was not asked about");
        }
        for (int i = 0; i < flags.capacity(); i++) {
            Attempt cancel = attempts.find(asked.pollLong());
            if (cancel != null) {
                boolean isOpen = flags.getByte(i) != 0 || cancel.finding == Finding.OPEN;
                cancel.finding = isOpen ? Finding.OPEN : Finding.NOT_OPEN;
                onFound.accept(cancel);
            }
        }
    }

    private void askOnce(ReplicaLink replica) {
        query.clear();
        while (!unasked.isEmpty() && query.size() < CANCELS_A_QUERY) {
            Attempt cancel = attempts.find(unasked.pollLong());
            if (cancel != null && replica.checksOpenOrders) {
                cancel.finding = attempts.mayHaveOrdersOf(cancel.owner()) && isOrderOnItsWay(cancel.action)
                        ? Finding.OPEN
                        : Finding.AWAITED;
                asked.addLong(cancel.number);
                query.add(cancel.action);
            } else if (cancel != null) {
                cancel.finding = Finding.NOT_OPEN;
            }
        }
        if (!query.isEmpty()) {
            replica.requests.queryOpen(request, query);
        }
    }

    private boolean isOrderOnItsWay(Action cancel) {
        namedOrder.session = cancel.session;
        namedOrder.account = cancel.account;
        namedOrder.instrument = cancel.instrument;
        namedOrder.clientId.set(cancel.refId);
        return attempts.hasNewOrderAt(namedOrder);
    }
}
