package halyard.venue;

import java.util.Locale;

/** Something that a node may offer on a port of its own. In lower case, it is the venue file's key for that address. */
public enum Service {
    HTTP,
    FIX,
    MONITOR;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
