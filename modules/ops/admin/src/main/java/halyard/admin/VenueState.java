package halyard.admin;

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
        var settings = new ArrayList<Setting>();
        var inForce = new ArrayList<Setting>();
        for (Instrument each : instruments) {
            TradingState own = rules.askedStateOf(each.id());
            if (own == null && !hasRecord(rules) && rules.stateOf(each.id()).isStricterThan(left)) {
                own = rules.stateOf(each.id());
                settings.add(new AskedState(each.id(), own));
            }
            inForce.add(new Setting.Trading(each.id(), own != null && own.isStricterThan(asked) ? own : asked));
        }
        settings.add(new AskedState(AskedState.VENUE, asked));
        settings.addAll(inForce);
        return settings;
    }

    /** The strictest state that an earlier release can have left on the whole venue, as far as one shard shows. */
    static TradingState leftOnAll(List<Instrument> instruments, Rules rules) {
        return hasRecord(rules)
                ? TradingState.OPEN
                : instruments.stream()
                        .filter(each -> rules.askedStateOf(each.id()) == null)
                        .map(each -> rules.stateOf(each.id()))
                        .min(Comparator.naturalOrder())
                        .orElse(TradingState.HALTED);
    }

    private static boolean hasRecord(Rules rules) {
        return rules.askedStateOf(AskedState.VENUE) != null;
    }
}
