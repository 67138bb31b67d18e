package halyard.orders;

import java.util.Arrays;
import java.util.Locale;

/** What a firm's key may do. Every key may read market data. The order of the constants is stored. */
public enum KeyRole {
    TRADING,
    READ_ONLY,
    MARKET_DATA,
    /** It may read the orders and trades of every firm. */
    CLEARING;

    /** In any letter case. */
    public static KeyRole named(String name) {
        return Arrays.stream(values())
                .filter(role -> role.toString().equalsIgnoreCase(name.replace('_', '-')))
                .findAny()
                .orElseThrow(() -> new IllegalArgumentException("a role is one of " + Arrays.toString(values())));
    }

    /** Whether it may send actions and mass cancels, and hold a numbered session. */
    public boolean trades() {
        return this == TRADING;
    }

    /** Whether it may read its firm's orders and fills. */
    public boolean readsOrders() {
        return this != MARKET_DATA;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
