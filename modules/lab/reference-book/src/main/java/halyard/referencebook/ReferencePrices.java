package halyard.referencebook;

import halyard.orders.Corridor;
import java.util.EnumMap;
import java.util.Map;

/** An instrument's last price and static reference, and the corridors around them (V1). */
final class ReferencePrices {
    static final long NONE = 0;

    long last = NONE;
    long staticReference = NONE;

    private final Map<Corridor, Long> widths = new EnumMap<>(Corridor.class);

    void setWidth(Corridor corridor, long basisPoints) {
        widths.put(corridor, basisPoints);
    }

    /** The prices that are inside both the dynamic and the static corridor. */
    Band corridors() {
        return around(last, Corridor.DYNAMIC).and(around(staticReference, Corridor.STATIC));
    }

    Band wideCorridor() {
        return around(last, Corridor.WIDE);
    }

    void endDay() {
        if (last != NONE) {
            staticReference = last;
        }
    }

    private Band around(long reference, Corridor corridor) {
        long width = widths.getOrDefault(corridor, 0L);
        return reference == NONE || width == 0 ? Band.ANY : Band.around(reference, width);
    }
}
