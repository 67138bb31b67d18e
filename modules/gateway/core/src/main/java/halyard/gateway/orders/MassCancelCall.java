package halyard.gateway.orders;

import halyard.orders.MassCancel;
import halyard.orders.MassCancelResult;
import halyard.orders.RejectCause;
import halyard.orders.Site;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One request for a mass cancel. It gathers the answers of the shards that it concerns, and gives exactly one. */
final class MassCancelCall {
    final Sender sender;
    final MassCancel cancel;
    /** Its connection's, when it came. */
    final long generation;

    /** On the busy clock. */
    final long answerByNs;
    /** Sendings that no replica has rejected, and so may have been sequenced. */
    int unrefuted;

    private final long request;
    private final int shardCount;
    private final List<MassCancelResult.Shard> results = new ArrayList<>();
    private boolean repeat = true;
    private boolean over;
    private boolean rejected;

    MassCancelCall(Sender sender, long request, MassCancel cancel, int shardCount, long answerByNs) {
        this.sender = sender;
        this.request = request;
        this.cancel = cancel;
        generation = sender.generation;
        this.shardCount = shardCount;
        this.answerByNs = answerByNs;
        sender.pendingMassCancels++;
    }

    void onSwept(MassCancelResult.Shard result, boolean repeated) {
        results.add(result);
        repeat &= repeated;
        if (results.size() == shardCount && end()) {
            results.sort(Comparator.comparingInt(MassCancelResult.Shard::shard));
            sender.listener.onMassCancelled(request, new MassCancelResult(results, repeat));
        }
    }

    /** No shard may be sent it from then on. */
    boolean isRejected() {
        return rejected;
    }

    /** It is called rejected only if no shard can have sequenced it. */
    void giveUp(RejectCause cause, @Nullable Site trySite) {
        if (!end()) {
            return;
        }
        if (unrefuted == 0 && results.isEmpty()) {
            rejected = true;
            sender.reject(request, cause, trySite);
        } else {
            sender.unknown(request);
        }
    }

    /** Returns whether the client is to be told. */
    private boolean end() {
        if (over) {
            return false;
        }
        over = true;
        sender.pendingMassCancels--;
        return sender.isOpen();
    }
}
