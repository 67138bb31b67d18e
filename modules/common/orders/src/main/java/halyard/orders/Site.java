package halyard.orders;

import java.util.Locale;

/** The three data centers. The order of the constants is stored and sent. */
public enum Site {
    NORTH,
    SOUTH,
    WEST;

    public static final int COUNT = 3;

    private static final Site[] ALL = values();

    public static Site at(int index) {
        return ByteReader.constant(ALL, index);
    }

    /** Reads a name in any letter case, or throws {@link IllegalArgumentException}. */
    public static Site named(String name) {
        for (Site site : ALL) {
            if (site.name().equalsIgnoreCase(name)) {
                return site;
            }
        }
        throw new IllegalArgumentException("the site must be north, south or west");
    }

    /** Each epoch belongs to one site, so that two can't claim the same. */
    public static Site owning(int epoch) {
        return ALL[epoch % COUNT];
    }

    /** The other site with the shortest round trip, unless the venue file names another far site than West. */
    public Site nearest() {
        return this == SOUTH ? NORTH : SOUTH;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
