package halyard.gateway.orders;

import halyard.gateway.base.SharedLimits;
import halyard.gateway.directory.ShardRules;
import halyard.runtime.Loop;
import java.util.function.IntFunction;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds each session of a limited firm to its rate, over all shards and protocols. A new connection gets no new allowance.
 * What a resubmission takes is a loan, until its answer shows whether it was a repeat.
 */
final class RateLimits {
    private static final long BURST_NS = 1_000_000_000;

    private final Loop loop;
    private final IntFunction<Allowance> shared;
    /** Spares each order the boxing of its key. */
    private final Int2ObjectHashMap<Allowance> known = new Int2ObjectHashMap<>();

    RateLimits(Loop loop, SharedLimits limits) {
        this.loop = loop;
        shared = session -> new Allowance(limits.allowanceOf(session));
    }

    /** Counts a new order against the session's limit. If it doesn't pass, the session knows how long to wait. */
    boolean passes(Sender sender, ShardRules rules) {
        int perSecond = rules.rateOf(sender.firmId());
        if (perSecond == 0) {
            return true;
        }
        sender.rateWaitMs = take(sender.key, perSecond);
        return sender.rateWaitMs == 0;
    }

    /** Takes one order from the allowance and returns 0, or returns the milliseconds until there is one. */
    private int take(int session, int perSecond) {
        Allowance allowance = known.computeIfAbsent(session, shared);
        allowance.costNs = BURST_NS / perSecond;
        long nowNs = loop.recentNanoTime();
        while (true) {
            long wholeNs = allowance.wholeNs.get();
            long nextNs = Math.max(wholeNs, nowNs) + allowance.costNs;
            long earlyNs = nextNs - nowNs - BURST_NS;
            if (earlyNs > 0) {
                return (int) (earlyNs / 1_000_000) + 1;
            }
            if (allowance.wholeNs.compareAndSet(wholeNs, nextNs)) {
                return 0;
            }
        }
    }

    /** Makes a loan of what the session has just taken. Returns null if it has never had a limit. */
    @Nullable
    Allowance lend(int session) {
        Allowance allowance = known.get(session);
        if (allowance != null) {
            allowance.loans++;
        }
        return allowance;
    }

    /** Does nothing if the attempt has none. */
    void endLoan(Attempt attempt, boolean isRepeat) {
        Allowance allowance = attempt.lender;
        if (allowance != null) {
            attempt.lender = null;
            allowance.endedLoans++;
            if (isRepeat) {
                allowance.wholeNs.addAndGet(-allowance.costNs);
            }
        }
    }

    /** No order waits any longer for those made so far. */
    void forgetLoans() {
        known.clear();
    }

    /** For {@link Attempt#awaitedLoans}. It is 0 if all have ended. */
    long loansToAwait(int session) {
        Allowance allowance = known.computeIfAbsent(session, shared);
        return allowance.endedLoans < allowance.loans ? allowance.loans : 0;
    }

    boolean mustAwaitLoans(Attempt attempt) {
        return known.computeIfAbsent(attempt.action.session, shared).endedLoans < attempt.awaitedLoans;
    }
}
