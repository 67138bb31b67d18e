package halyard.client;

/** What a client's submissions on one shard have in common. */
final class Lane {
    final CallOrder order = new CallOrder();
    final OwnAcks ownAcks = new OwnAcks();
    final Barrier barrier;
    /** The submissions whose acks wait for the barrier. */
    int held;

    Lane(Barrier barrier) {
        this.barrier = barrier;
    }

    boolean needsBarrier() {
        return awaitingBarrier() > 0;
    }

    int awaitingBarrier() {
        return held + order.leftBehind();
    }
}
