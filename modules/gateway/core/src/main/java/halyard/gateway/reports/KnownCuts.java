package halyard.gateway.reports;

import halyard.gateway.base.Context;
import halyard.gateway.queries.Queries;
import halyard.gateway.session.Shard;
import halyard.orders.HistoryCut;
import halyard.orders.HistoryCuts;
import java.util.ArrayList;
import java.util.List;

/** A shard's cuts. Releases before 0.3.0 recorded none, so theirs are found in the history. */
public final class KnownCuts {
    private final Shard shard;
    private final EraSurvey survey;
    private final List<HistoryCut> found = new ArrayList<>();

    KnownCuts(Context context, Shard shard, Queries queries) {
        this.shard = shard;
        survey = new EraSurvey(context.clock(), queries);
    }

    public HistoryCuts soFar() {
        int last = lastUnrecordedEra();
        return recorded()
                .precededBy(found.stream().filter(cut -> cut.era() <= last).toList());
    }

    public boolean includeAllAfter(int era) {
        return Math.max(era, lastFoundEra()) >= lastUnrecordedEra();
    }

    void work() {
        while (!includeAllAfter(0) && shard.streams.isStarted() && shard.knowsRules()) {
            HistoryCut next = survey.cutAfter(lastFoundEra());
            if (next == null) {
                survey.lookForEndOf(lastFoundEra(), shard.streams.position());
                return;
            }
            found.add(next);
        }
    }

    private int lastFoundEra() {
        return found.isEmpty() ? 0 : found.get(found.size() - 1).era();
    }

    private int lastUnrecordedEra() {
        return recorded().latestEra() == 0
                ? shard.era()
                : recorded().all().get(0).previousEra();
    }

    private HistoryCuts recorded() {
        return shard.rules.definitions.cuts();
    }
}
