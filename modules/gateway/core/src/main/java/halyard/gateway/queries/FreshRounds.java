package halyard.gateway.queries;

import halyard.gateway.uplink.ReplicaRequests;
import halyard.orders.RejectCause;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * Tells readers a position that covers all that the shard had made final, in any site, when they asked. They wait for as
 * long as no second site confirms one. One question serves all that were waiting, so a crowd costs the replica no more.
 */
public final class FreshRounds {
    private record Waiter(BooleanSupplier hasEnded, LongConsumer listener) {}

    private final Queries queries;
    private final List<Waiter> waiters = new ArrayList<>();
    private boolean underWay;

    public FreshRounds(Queries queries) {
        this.queries = queries;
    }

    /** The listener hears nothing during this call, and is forgotten soon after its wait has ended. */
    public void await(BooleanSupplier hasEnded, LongConsumer listener) {
        waiters.add(new Waiter(hasEnded, listener));
        if (!underWay) {
            underWay = true;
            queries.start(new Round());
        }
    }

    private final class Round extends Query {
        /** Those that came after the question left must wait for the next. */
        private final List<Waiter> served = new ArrayList<>();

        @Override
        public boolean isAbandoned() {
            waiters.removeIf(waiter -> waiter.hasEnded.getAsBoolean());
            served.removeIf(waiter -> waiter.hasEnded.getAsBoolean());
            return false;
        }

        @Override
        public void ask(ReplicaRequests replica, long id) {
            served.addAll(waiters);
            waiters.clear();
            replica.queryFresh(id);
        }

        @Override
        public void onFresh(long position) {
            finish();
            served.forEach(waiter -> waiter.listener.accept(position));
            askAgainIfWanted();
        }

        @Override
        public void onFailed(RejectCause cause) {
            if (served.isEmpty()) {
                finish();
                askAgainIfWanted();
            } else {
                retryLater();
            }
        }

        private void askAgainIfWanted() {
            underWay = !waiters.isEmpty();
            if (underWay) {
                queries.start(new Round());
            }
        }
    }
}
