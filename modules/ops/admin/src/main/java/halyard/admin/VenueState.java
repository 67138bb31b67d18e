package halyard.admin;

import halyard.orders.Definitions;
import halyard.orders.DirectoryChange;
import halyard.orders.Rules;
import halyard.orders.Setting;
import halyard.orders.Setting.AskedState;
import halyard.orders.TradingState;
import halyard.venue.Instrument;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/**
 * Plans one shard's part in closing or opening the whole venue. Each instrument gets the stricter of the venue's state and its
 * own, which is the last that it was given by name.
 *
 * <p>Releases before 0.3.0 didn't record how a state was asked for. What they left on every instrument counts as the
 * venue's, and anything stricter as the instrument's own.
 */
final class VenueState {
    private VenueState() {}

    /**
     * The records come before the states in force, so a plan that is cut short anywhere is finished by the next.
     *
     * @param leftOnVenue the mildest {@link #leftOnAll} of all shards; asked only if this one's is not open
     */
    static List<Setting> plan(
            TradingState asked, List<Instrument> instruments, Rules rules, Supplier<TradingState> leftOnVenue) {
        boolean mayBeLeftClosed = instruments.stream().anyMatch(each -> rules.askedStateOf(each.id()) == null)
                && leftOnAll(instruments, rules) != TradingState.OPEN;
        TradingState left = mayBeLeftClosed ? leftOnVenue.get() : TradingState.OPEN;
        List<Setting> settings = recordOwn(left, instruments, rules);
        var recorded = new Rules();
        settings.forEach(recorded::apply);
        settings.add(new AskedState(AskedState.VENUE, asked));
        for (Instrument each : instruments) {
            TradingState earlier = rules.askedStateOf(each.id());
            TradingState own = earlier != null ? earlier : recorded.askedStateOf(each.id());
            settings.add(new Setting.Trading(each.id(), own != null && own.isStricterThan(asked) ? own : asked));
        }
        return settings;
    }

    /** Records what one shard alone shows of an earlier release's states, before a command by name overwrites the evidence. */
    static List<Setting> beforeNaming(List<Instrument> instruments, Rules rules) {
        TradingState left = leftOnAll(instruments, rules);
        List<Setting> settings = recordOwn(left, instruments, rules);
        if (left == TradingState.OPEN && !hasRecord(rules)) {
            settings.add(new AskedState(AskedState.VENUE, left));
        }
        return settings;
    }

    /** The strictest state that an earlier release can have left on the whole venue, as far as one shard shows. */
    static TradingState leftOnAll(List<Instrument> listed, Rules rules) {
        List<Instrument> instruments = listedBeforeUpgrade(listed, rules);
        return hasRecord(rules)
                ? TradingState.OPEN
                : instruments.stream()
                        .filter(each -> rules.askedStateOf(each.id()) == null)
                        .map(each -> rules.stateOf(each.id()))
                        .min(Comparator.naturalOrder())
                        .orElse(instruments.isEmpty() ? TradingState.HALTED : TradingState.OPEN);
    }

    /** The directory came with release 0.3.0. Release 0.1.0 journaled no seed, so it may have had any instrument. */
    private static List<Instrument> listedBeforeUpgrade(List<Instrument> instruments, Rules rules) {
        var earlier = new Definitions();
        rules.definitions().all().stream()
                .takeWhile(definition -> !(definition instanceof DirectoryChange))
                .forEach(earlier::add);
        return instruments.stream()
                .filter(each -> !earlier.isSeeded() || earlier.listingOf(each.id()) != null)
                .toList();
    }

    private static List<Setting> recordOwn(TradingState leftOnVenue, List<Instrument> instruments, Rules rules) {
        var records = new ArrayList<Setting>();
        for (Instrument each : instruments) {
            TradingState state = rules.stateOf(each.id());
            if (!hasRecord(rules) && rules.askedStateOf(each.id()) == null && state.isStricterThan(leftOnVenue)) {
                records.add(new AskedState(each.id(), state));
            }
        }
        return records;
    }

    private static boolean hasRecord(Rules rules) {
        return rules.askedStateOf(AskedState.VENUE) != null;
    }
}
