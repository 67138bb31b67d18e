package halyard.referencebook;

import halyard.orders.SessionKey;
import halyard.referencebook.Input.Authority;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/** What the instruments of a shard have in common. */
final class ShardState {
    record Trip(int instrument, long position) {}

    final ReferenceRules settings = new ReferenceRules();
    final RiskLimits riskLimits = new RiskLimits();
    /** Those that have had a risk limit. Their earlier trades don't count towards use (R2). */

    /** Those whose protection the present input has tripped. */
    final Queue<Integer> accountsToPull = new ArrayDeque<>();

    /** Where each account last lost its quotes to a trip. The instrument is 0 for a trip on another shard. */
    final Map<Integer, Trip> latestTrips = new HashMap<>();

    /** Of the present input. */
    long position;

    long trips;
    /** Those of the present input. */
    List<Step> steps = new ArrayList<>();
    /** The highest stamp so far (G1). */
    long nowMicros;

    private final Map<Integer, Set<Authority>> accountBlocks = new HashMap<>();

    void set(Input.BlockAccount block) {
        Set<Authority> blockers =
                accountBlocks.computeIfAbsent(block.account(), account -> EnumSet.noneOf(Authority.class));
        if (block.blocked()) {
            blockers.add(block.by());
        } else {
            blockers.remove(block.by());
        }
    }

    /** Whether the account is blocked, or the session's firm. */
    boolean isBlocked(int account, int session) {
        return settings.isBlocked(SessionKey.firm(session))
                || !accountBlocks.getOrDefault(account, Set.of()).isEmpty();
    }
}
