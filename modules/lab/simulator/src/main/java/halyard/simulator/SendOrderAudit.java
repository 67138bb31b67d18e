package halyard.simulator;

import halyard.client.Ack;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Sharding;
import halyard.orders.StepKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks that one session's actions on a shard are sequenced in the order sent, but for cancels and rejected attempts. An
 * ack doesn't say which attempt it came of, so an action is overtaken only if every attempt that could be its cause is.
 */
final class SendOrderAudit {
    private record Attempt(long number, int connection, ScopedId id) {}

    private final int shardCount;
    private final Tally tally;
    private final Map<Long, Attempt> awaited = new HashMap<>();
    private final Map<ScopedId, List<Attempt>> unrejected = new HashMap<>();
    private final Set<ScopedId> unordered = new HashSet<>();
    /** Of each sequenced action's first possible cause, the one that was sent last. */
    private final Map<Integer, Attempt> newestByShard = new HashMap<>();
    /** How many attempts had been sent when the last ack came. */
    private final Map<Integer, Long> sentAtAckByShard = new HashMap<>();

    private long sent;
    private int connection;

    SendOrderAudit(int shardCount, Tally tally) {
        this.shardCount = shardCount;
        this.tally = tally;
    }

    /** A sharer's connections have no order between them, so its earlier attempts may come at any time. */
    void onConnected(boolean isSharers) {
        connection++;
        if (isSharers) {
            unrejected.values().forEach(attempts -> attempts.forEach(attempt -> unordered.add(attempt.id)));
            unrejected.clear();
        }
    }

    void onAttempt(long tag, Action action) {
        if (action.kind != ActionKind.CANCEL && !unordered.contains(ScopedId.of(action))) {
            var attempt = new Attempt(++sent, connection, ScopedId.of(action));
            awaited.put(tag, attempt);
            unrejected.computeIfAbsent(attempt.id, id -> new ArrayList<>()).add(attempt);
        }
    }

    void onReject(long tag) {
        Attempt rejected = awaited.remove(tag);
        if (rejected != null && unrejected.containsKey(rejected.id)) {
            unrejected.get(rejected.id).remove(rejected);
        }
    }

    /** The attempt may yet be sequenced, and a later reject under its tag is not for it. */
    void onUnknown(long tag) {
        awaited.remove(tag);
    }

    /** Numbered acks come in the order of their shard's positions. A quote's second has the cause of its first. */
    void onAck(Ack ack) {
        if (ack.reportNumber == 0 || ack.step == StepKind.OFFER) {
            return;
        }
        List<Attempt> causes = unrejected.remove(ScopedId.of(ack));
        if (causes == null || causes.isEmpty()) {
            return;
        }
        int shard = Sharding.shardOf(ack.instrument, shardCount);
        Attempt first = causes.get(0);
        Attempt last = causes.get(causes.size() - 1);
        Attempt newest = newestByShard.getOrDefault(shard, first);
        if (newest.number > last.number) {
            throw new SimulationFailure(newest + " overtook " + last + ", which has position " + ack.position);
        }
        newestByShard.put(shard, newest.number > first.number ? newest : first);
        tally.add(Milestone.PIPELINED_IN_ORDER, last.number <= sentAtAckByShard.getOrDefault(shard, 0L) ? 1 : 0);
        sentAtAckByShard.put(shard, sent);
    }
}
