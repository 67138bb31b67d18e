package halyard.orders;

import java.security.SecureRandom;

/** A new venue's ID shows that it has none of the files in which early releases named no venue. Theirs were wholly random. */
public final class VenueIds {
    private static final long MARK = 0xa1d05;
    private static final int RANDOM_BITS = 44;

    private VenueIds() {}

    public static long next() {
        return MARK << RANDOM_BITS | new SecureRandom().nextLong(1L << RANDOM_BITS);
    }

    public static boolean mayHaveUnnamedFiles(long id) {
        return id >>> RANDOM_BITS != MARK;
    }
}
