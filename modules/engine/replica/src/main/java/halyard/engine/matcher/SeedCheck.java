package halyard.engine.matcher;

import halyard.orders.Definitions;
import halyard.orders.Delisted;
import halyard.orders.Directory;
import halyard.orders.DirectoryChange;
import halyard.orders.DirectoryFence;
import halyard.orders.LevelRaise;
import halyard.orders.Reopening;
import halyard.orders.Setting;
import halyard.venue.InvalidVenueException;
import halyard.venue.Seed;
import halyard.venue.Venue;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Decides what is journaled of the definitions that gateways offer. */
public final class SeedCheck {
    private static final int MAX_OBJECTIONS = 1000;

    private final MatcherParts parts;
    /** Those that have been logged, since gateways offer the same again and again. */
    private final Set<String> objections = new HashSet<>();

    private Seed own;

    SeedCheck(MatcherParts parts) {
        this.parts = parts;
        own = new Seed(parts.venue());
    }

    public void follow(Venue changed) {
        own = new Seed(changed);
    }

    /** What may be journaled of a gateway's definitions. */
    public List<Setting> newsIn(List<Setting> offered) {
        return admits(offered) ? withoutKnown(offered) : List.of();
    }

    /** The directory's start gives all older entries their meaning, so one machine's file is not enough for it. */
    private boolean admits(List<Setting> offered) {
        try {
            if (parts.shard() == 0
                    && !journal().isSeeded()
                    && !journal().directory().isInForce()) {
                Directory draft = journal().directory().draft();
                for (Setting setting : offered) {
                    if (setting instanceof DirectoryChange change) {
                        draft.append(change.edit());
                    }
                }
                own.requireAgreesWith(draft);
            }
            return true;
        } catch (InvalidVenueException e) {
            object("takes no seed from a gateway whose venue file differs; with it, this would hold: "
                    + e.getMessage());
            return false;
        }
    }

    private void object(String objection) {
        if (objections.size() < MAX_OBJECTIONS && objections.add(objection)) {
            parts.loop().log(objection);
        }
    }

    /** A gateway that lags offers what is there already, or changes that another writer's have beaten. */
    private List<Setting> withoutKnown(List<Setting> offered) {
        var news = new ArrayList<Setting>();
        boolean continuesCopy = false;
        for (Setting setting : offered) {
            if (setting instanceof Reopening || setting instanceof LevelRaise || setting instanceof Delisted) {
                continue; // That is for operators.
            }
            if (setting instanceof DirectoryFence fence
                    && fence.era() < journal().directory().fencedEra()) {
                break;
            }
            boolean isChange = setting instanceof DirectoryChange;
            if ((isChange && continuesCopy) || journal().admits((Setting.Definition) setting)) {
                continuesCopy |= isChange;
                news.add(setting);
            }
        }
        return news;
    }

    private Definitions journal() {
        return parts.matcher().state().books.rules().definitions();
    }
}
