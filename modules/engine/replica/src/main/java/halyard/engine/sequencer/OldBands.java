package halyard.engine.sequencer;

import halyard.orders.Control;
import halyard.orders.Setting;
import java.util.List;
import java.util.TreeMap;

/** On the primary: the bands of release 0.1.0 that are in force at the journal's end. They don't bound trades until renewed. */
final class OldBands {
    private final TreeMap<Integer, Setting.Limits> byInstrument = new TreeMap<>();

    void reset(List<Setting.Limits> matched) {
        byInstrument.clear();
        matched.forEach(this::note);
    }

    void note(Control journaled) {
        if (journaled instanceof Setting.Limits limits) {
            byInstrument.compute(limits.instrument(), (instrument, before) -> limits.isOldBand() ? limits : null);
        }
    }

    boolean isEmpty() {
        return byInstrument.isEmpty();
    }

    /** The entry that renews one of them. */
    Setting.Limits nextRenewal() {
        Setting.Limits old = byInstrument.firstEntry().getValue();
        return new Setting.Limits(old.instrument(), old.maxQuantity(), old.minPrice(), old.maxPrice());
    }
}
