package halyard.web.orders;

import halyard.gateway.core.names.SpelledId;
import halyard.gateway.core.names.ToldChain;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The chains of a port's latest amendments that it rejected because it couldn't check their key. They have no firm, and so
 * no notebook and no thread, but a later request with the same key may name them. Safe for many threads.
 */
public final class UncheckedAmendments {
    private static final int MAX_AMENDMENTS = 4096;
    private static final int MAX_CHAIN_IDS = 32;

    /** Ordered for the same reason as a {@link SpelledId}. */
    private record Name(String keyDigest, SpelledId id) implements Comparable<Name> {
        @Override
        public int compareTo(Name other) {
            int byKey = keyDigest.compareTo(other.keyDigest);
            return byKey != 0 ? byKey : id.compareTo(other.id);
        }
    }

    private final Map<Name, ToldChain> chains = new LinkedHashMap<>();
    /** Spares most ports the lock. */
    private volatile boolean hasHadAny;

    synchronized void add(String keyDigest, SpelledId own, SpelledId named, long nowNs) {
        ToldChain earlier = chains.get(new Name(keyDigest, named));
        var chain = new ArrayList<>(List.of(own.id()));
        chain.addAll(earlier == null ? List.of(named.id()) : earlier.ids());
        if (chain.size() > MAX_CHAIN_IDS) {
            chain.remove(chain.size() - 2);
        }
        OptionalLong beganNs = earlier == null ? OptionalLong.of(nowNs) : earlier.beganNs();
        chains.put(new Name(keyDigest, own), new ToldChain(chain, false, beganNs));
        if (chains.size() > MAX_AMENDMENTS) {
            chains.remove(chains.keySet().iterator().next());
        }
        hasHadAny = true;
    }

    /** The ID has been used again. Chains that lead through it stay as they are. */
    void forget(String keyDigest, SpelledId id) {
        if (hasHadAny) {
            synchronized (this) {
                chains.remove(new Name(keyDigest, id));
            }
        }
    }

    @Nullable
    ToldChain chainFrom(String keyDigest, SpelledId named) {
        if (!hasHadAny) {
            return null;
        }
        synchronized (this) {
            return chains.get(new Name(keyDigest, named));
        }
    }
}
