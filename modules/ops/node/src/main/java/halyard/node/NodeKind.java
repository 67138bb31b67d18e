package halyard.node;

import java.util.Locale;

/** The kinds of process in a cluster. */
public enum NodeKind {
    ENGINE,
    GATEWAY,
    FEED,
    LINK;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
