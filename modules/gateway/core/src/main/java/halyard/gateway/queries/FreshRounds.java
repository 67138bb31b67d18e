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
    private record Waiter(BooleanSupplier hasEnded, LongConsumer listener) {
        boolean isOver() {
            return hasEnded.getAsBoolean();
        }
    }

    private final Queries queries;
    private final List<Waiter> waiters = new ArrayList<>();
    private boolean underWay;
    /** Those that have ended are dropped whenever the list has doubled, so a shard that stays away costs no memory. */
    private int sweepAtSize;

    public FreshRounds(Queries queries) {
        this.queries = queries;
    }

    /** The listener hears nothing during this call, nor once its wait has ended. */
    public void await(BooleanSupplier hasEnded, LongConsumer listener) {
        if (waiters.size() >= sweepAtSize) {
            waiters.removeIf(Waiter::isOver);
            sweepAtSize = 2 * waiters.size() + 1;
        }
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
        public void ask(ReplicaRequests replica, long id) {
            served.addAll(waiters);
            waiters.clear();
            replica.queryFresh(id);
        }

        @Override
        public void onFresh(long position) {
            finish();
            served.stream().filter(waiter -> !waiter.isOver()).forEach(waiter -> waiter.listener.accept(position));
            askAgainIfWanted();
        }

        @Override
        public void onFailed(RejectCause cause) {
            served.removeIf(Waiter::isOver);
            if (served.isEmpty()) {
                finish();
                askAgainIfWanted();
            } else {
                retryLater();
            }
        }

        private void askAgainIfWanted() {
            waiters.removeIf(Waiter::isOver);
            underWay = !waiters.isEmpty();
            if (underWay) {
                queries.start(new Round());
            }
        }
    }
}
