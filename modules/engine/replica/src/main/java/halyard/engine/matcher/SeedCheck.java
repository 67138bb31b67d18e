package halyard.engine.matcher;

import halyard.orders.Definitions;
import halyard.orders.Setting;
import halyard.venue.InvalidVenueException;
import halyard.venue.Seed;
import halyard.venue.Venue;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Holds this engine's venue file against the journal, and against the seed that a gateway offers. */
public final class SeedCheck {
    private static final int MAX_OBJECTIONS = 1000;

    private final MatcherParts parts;
    /** Those that have been logged, since gateways offer the same again and again. */
    private final Set<String> objections = new HashSet<>();

    private Seed own;
    private boolean caughtUp;

    /** Throws {@link InvalidVenueException} if the file contradicts the checkpoint. */
    SeedCheck(MatcherParts parts) {
        this.parts = parts;
        own = new Seed(parts.venue());
        own.requireAgreesWith(journal());
    }

    /** Throws the same if it contradicts the rest of the journal. Only a start may fail so, never a later listing. */
    void work() {
        if (!caughtUp && parts.isServing()) {
            caughtUp = true;
            own.requireAgreesWith(journal());
        }
    }

    /** The engine obeys the rest of a changed file even if it contradicts the journal, since it may revoke credentials. */
    public void follow(Venue changed) {
        own = new Seed(changed);
        try {
            own.requireAgreesWith(journal());
        } catch (InvalidVenueException e) {
            parts.loop().log("would not start again on its changed venue file: " + e.getMessage());
        }
    }

    /** What may be journaled of a gateway's definitions. */
    public List<Setting> newsIn(List<Setting> offered) {
        return admits(offered)
                ? withoutKnown(offered).stream().filter(this::startsAfresh).toList()
                : List.of();
    }

    /** The first seed gives all older entries their meaning, so one machine's file is not enough for it. */
    private boolean admits(List<Setting> offered) {
        try {
            if (!journal().isSeeded()) {
                var definitions = new Definitions();
                offered.forEach(setting -> definitions.add((Setting.Definition) setting));
                own.requireAgreesWith(definitions);
            }
            return true;
        } catch (InvalidVenueException e) {
            object("takes no seed from a gateway whose venue file differs; with it, this would hold: "
                    + e.getMessage());
            return false;
        }
    }

    /** 0.1.0 journaled no listings, so after the first seed, an ID with a past and no listing is a delisted instrument's. */
    private boolean startsAfresh(Setting setting) {
        if (setting instanceof Setting.Listing listing
                && journal().isSeeded()
                && parts.matcher().state().books.sequence(listing.instrument()) > 0) {
            object("won't list %s, because a delisted instrument has used its ID; give it another than %d"
                    .formatted(listing.symbol(), listing.instrument()));
            return false;
        }
        return true;
    }

    private void object(String objection) {
        if (objections.size() < MAX_OBJECTIONS && objections.add(objection)) {
            parts.loop().log(objection);
        }
    }

    /** A gateway that lags offers what is there already. */
    private List<Setting> withoutKnown(List<Setting> offered) {
        return offered.stream()
                .filter(setting -> journal().admits((Setting.Definition) setting))
                .toList();
    }

    private Definitions journal() {
        return parts.matcher().state().books.rules().definitions();
    }
}
