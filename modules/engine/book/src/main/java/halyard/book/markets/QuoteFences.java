package halyard.book.markets;

import halyard.book.memory.Hashing;
import halyard.orders.Action;
import halyard.orders.FeatureLevel;
import halyard.orders.QuoteFence;
import halyard.orders.Rules;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;

/** The {@link QuoteFence}s of the accounts that have tripped most recently. */
public final class QuoteFences {
    /** Of the entry that is being matched. */
    public long position;

    private final Rules rules;
    private final Map<Integer, QuoteFence> byAccount = new LinkedHashMap<>();
    private long latestPosition;
    private long hash;

    public QuoteFences(Rules rules) {
        this.rules = rules;
    }

    public void raise(int account, int trippedInstrument) {
        if (rules.featureLevel() >= FeatureLevel.STORED_TRIPS) {
            add(new QuoteFence(account, trippedInstrument, position));
        }
    }

    public void add(QuoteFence fence) {
        remove(fence.account());
        if (byAccount.size() == Protections.MAX_SETTINGS) {
            remove(byAccount.keySet().iterator().next());
        }
        byAccount.put(fence.account(), fence);
        latestPosition = fence.position();
        hash += Hashing.hash(fence);
    }

    public boolean stop(Action quote) {
        QuoteFence fence =
                byAccount.isEmpty() || quote.terms().unheardFrom > latestPosition ? null : byAccount.get(quote.account);
        return fence != null && fence.stops(quote);
    }

    /** Oldest first. */
    public Stream<QuoteFence> all() {
        return byAccount.values().stream();
    }

    public long hash() {
        return hash;
    }

    private void remove(int account) {
        QuoteFence old = byAccount.remove(account);
        hash -= old == null ? 0 : Hashing.hash(old);
    }
}
