package halyard.web.orders;

import halyard.orders.Action;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Actions that were rejected because the gateway had yet to hear of their symbol. A later cancel may name their IDs. */
final class UnplacedActions {
    /** Past this, a firm forgets those of the symbol that has waited longest. */
    private static final int MAX_OF_A_FIRM = 4096;

    private static final class OfFirm {
        final Map<String, List<Action>> bySymbol = new LinkedHashMap<>();
        int count;

        List<Action> take(String symbol) {
            List<Action> taken = bySymbol.containsKey(symbol) ? bySymbol.remove(symbol) : List.of();
            count -= taken.size();
            return taken;
        }
    }

    private final Map<Integer, OfFirm> byFirm = new HashMap<>();

    boolean hasAny(int firm) {
        return !byFirm.isEmpty() && byFirm.containsKey(firm);
    }

    void add(int firm, String symbol, Action action) {
        OfFirm own = byFirm.computeIfAbsent(firm, absent -> new OfFirm());
        if (own.count == MAX_OF_A_FIRM) {
            own.take(own.bySymbol.keySet().iterator().next());
        }
        own.bySymbol
                .computeIfAbsent(folded(symbol), absent -> new ArrayList<>())
                .add(action);
        own.count++;
    }

    /** Oldest first. */
    List<Action> take(int firm, String symbol) {
        OfFirm own = byFirm.get(firm);
        List<Action> taken = own == null ? List.of() : own.take(folded(symbol));
        if (own != null && own.count == 0) {
            byFirm.remove(firm);
        }
        return taken;
    }

    private static String folded(String symbol) {
        return symbol.toUpperCase(Locale.ROOT);
    }
}
