package halyard.simulator;

import halyard.events.EventKind;
import halyard.referencebook.RestingOrder;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The reference book's open orders after each position of the history, with all that the feed hides. */
final class PastOrders {
    private final Map<Integer, NavigableMap<Long, List<RestingOrder>>> byInstrument = new HashMap<>();

    void replay(SimulatedVenue venue, int shard) {
        var changed = new HashSet<Integer>();
        ControlAudit.replay(venue, shard, (event, books) -> {
            if (event.kind == EventKind.ACTION || event.kind == EventKind.BUST) {
                changed.add(event.action.instrument);
            }
            if (event.endsGroup) {
                changed.forEach(instrument -> of(instrument)
                        .put(event.position, books.market(instrument).openOrders()));
                changed.clear();
            }
        });
    }

    List<RestingOrder> at(int instrument, long position) {
        return of(instrument).floorEntry(position).getValue();
    }

    boolean wasEmptySince(int instrument, long position) {
        return at(instrument, position).isEmpty()
                || of(instrument).tailMap(position).values().stream().anyMatch(List::isEmpty);
    }

    private NavigableMap<Long, List<RestingOrder>> of(int instrument) {
        return byInstrument.computeIfAbsent(instrument, first -> new TreeMap<>(Map.of(0L, List.of())));
    }
}
