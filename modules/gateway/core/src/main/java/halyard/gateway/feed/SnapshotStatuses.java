package halyard.gateway.feed;

import halyard.orders.InstrumentStatus;
import java.util.List;

/** Cuts a snapshot's statuses into messages. */
final class SnapshotStatuses {
    private static final int IN_A_MESSAGE = 512;

    private SnapshotStatuses() {}

    static void send(FeedListener client, int shard, long position, List<InstrumentStatus> restricted) {
        for (int from = 0; from < restricted.size(); from += IN_A_MESSAGE) {
            client.onSnapshotStatuses(
                    shard, position, restricted.subList(from, Math.min(restricted.size(), from + IN_A_MESSAGE)));
        }
    }
}
