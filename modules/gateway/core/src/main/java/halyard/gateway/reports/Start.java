package halyard.gateway.reports;

/** The start of a reader that has no cursor, while that is still to be found. */
final class Start {
    final int shard;
    /** Requests with a later turn were sent behind the one for this start. */
    final long turn;

    final Runnable place;
    /** Its client has yet to name the earlier logon, or that has yet to be found in the history. */
    boolean isDeferred;
    /** The reports after this position are owed. */
    long latest = Long.MAX_VALUE;

    Start(int shard, long turn, boolean isDeferred, Runnable place) {
        this.shard = shard;
        this.turn = turn;
        this.isDeferred = isDeferred;
        this.place = place;
    }

    void onOwnRequest(int itsShard, long itsTurn, long position) {
        if (itsShard == shard && itsTurn > turn) {
            latest = Math.min(latest, position - 1);
            if (!isDeferred) {
                place.run();
            }
        }
    }
}
