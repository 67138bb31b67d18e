package halyard.flow;

import java.util.Locale;
import java.util.regex.Pattern;

/** The columns of a flow file, in the order that they are written. */
enum Column {
    TIME_US("^time$|timestamp|^time(ms|ns|s|micros)$"),
    SITE("site"),
    ACCOUNT("account"),
    INSTRUMENT("instrument"),
    ACTION("action"),
    CLIENT_ID("clientid"),
    REF_ID("^(ref|orig)"),
    SIDE("side"),
    PRICE("^(?!.*(stop|trigger)).*(price|px|limit)"),
    QUANTITY("quantity|qty|size"),
    TIF("^tif|inforce|validity", "time_in_force"),
    STOP_PRICE("stop|trigger"),
    PEAK("peak|iceberg|display|visible|maxfloor|maxshow"),
    EXPIRES_US("expir|goodtill|^gtd"),
    SELF_TRADE("selftrade|selfmatch|^stp|^smp");

    /** Found in a name, without its case and separators, that may mean this column. */
    final Pattern likeness;

    /** Another name that it is read by, if it differs. */
    final String alias;

    Column(String likeness) {
        this.likeness = Pattern.compile(likeness);
        alias = name();
    }

    Column(String likeness, String alias) {
        this.likeness = Pattern.compile(likeness);
        this.alias = alias;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
