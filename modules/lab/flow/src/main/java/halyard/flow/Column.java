package halyard.flow;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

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

    final List<String> names;

    Column(String likeness, String... otherNames) {
        this.likeness = Pattern.compile(likeness);
        names = Stream.concat(Stream.of(name()), Stream.of(otherNames)).toList();
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
