package halyard.flow;

import java.util.Locale;

/** The columns of a flow file, in the order that they are written. */
enum Column {
    TIME_US,
    SITE,
    ACCOUNT,
    INSTRUMENT,
    ACTION,
    CLIENT_ID,
    REF_ID,
    SIDE,
    PRICE,
    QUANTITY,
    TIF,
    STOP_PRICE,
    PEAK,
    EXPIRES_US,
    SELF_TRADE;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
