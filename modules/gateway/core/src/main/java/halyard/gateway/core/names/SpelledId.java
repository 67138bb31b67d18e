package halyard.gateway.core.names;

import halyard.orders.ClientId;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/**
 * A client ID in the scope that its request spelled, which the gateway may not know as an instrument's. An account or a
 * symbol that the request didn't give rightly stands for any.
 *
 * <p>A firm can choose IDs whose hashes collide, and a hash map stays quick then only if its keys have an order.
 */
public record SpelledId(int account, String symbol, ClientId id) implements Comparable<SpelledId> {
    public static final int ANY_ACCOUNT = -1;
    public static final String ANY_SYMBOL = "";

    private static final Comparator<SpelledId> ORDER = Comparator.comparingInt(SpelledId::account)
            .thenComparing(SpelledId::symbol)
            .thenComparing(key -> key.id.toString());

    public SpelledId {
        symbol = symbol.toUpperCase(Locale.ROOT);
        id = id.copy();
    }

    @Override
    public int compareTo(SpelledId other) {
        return ORDER.compare(this, other);
    }

    SpelledId withId(ClientId other) {
        return new SpelledId(account, symbol, other);
    }

    boolean isVague() {
        return account == ANY_ACCOUNT || symbol.equals(ANY_SYMBOL);
    }

    List<SpelledId> withVaguerScopes() {
        return List.of(
                this,
                new SpelledId(account, ANY_SYMBOL, id),
                new SpelledId(ANY_ACCOUNT, symbol, id),
                new SpelledId(ANY_ACCOUNT, ANY_SYMBOL, id));
    }
}
