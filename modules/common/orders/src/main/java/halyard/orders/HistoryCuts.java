package halyard.orders;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Every {@link HistoryCut} of one shard. Overrides before release 0.3.0 left none. */
public final class HistoryCuts {
    private final List<HistoryCut> cuts = new ArrayList<>();
    private @Nullable HistoryCut barring;

    /** Oldest first. */
    public List<HistoryCut> all() {
        return Collections.unmodifiableList(cuts);
    }

    public HistoryCuts precededBy(List<HistoryCut> earlier) {
        var joined = new HistoryCuts();
        joined.cuts.addAll(earlier);
        joined.cuts.addAll(cuts);
        joined.barring = barring;
        return joined;
    }

    /** Or 0 if there is none. */
    public int latestEra() {
        return cuts.isEmpty() ? 0 : cuts.get(cuts.size() - 1).era();
    }

    /** The one that bars orders now. */
    public @Nullable HistoryCut barring() {
        return barring;
    }

    /** Of those that came after an era, the one that goes furthest back. */
    public Optional<HistoryCut> deepestAfter(int era) {
        return cuts.stream().filter(cut -> cut.era() > era).min(Comparator.comparingLong(HistoryCut::position));
    }

    /** Whether the history has nothing of that era, which may then have begun anywhere. */
    public boolean skips(int era) {
        return cuts.stream().anyMatch(cut -> cut.previousEra() < era && era < cut.era());
    }

    /** The last position of this history that one who had seen up to a position, in an era, has surely seen. */
    public long keptOf(int era, long position) {
        return skips(era)
                ? 0
                : Math.min(position, deepestAfter(era).map(HistoryCut::position).orElse(position));
    }

    public boolean skipsAnyAfter(int era) {
        return cuts.stream().anyMatch(cut -> cut.era() > era && cut.skipsAnEra());
    }

    /** Whether every override since that era has its cut here. */
    public boolean reachBackTo(int era) {
        return !cuts.isEmpty() && cuts.get(0).previousEra() <= era;
    }

    boolean admits(Reopening reopening) {
        return barring != null && barring.era() == reopening.era();
    }

    void add(HistoryCut cut) {
        cuts.add(cut);
        barring = cut.barsOrders() ? cut : barring;
    }

    void reopen() {
        barring = null;
    }
}
