package halyard.gateway.reports;

import halyard.gateway.base.AwakeClock;
import halyard.gateway.directory.ShardRules;
import halyard.gateway.queries.Queries;
import halyard.gateway.uplink.Replicas;
import halyard.orders.HistoryCut;
import halyard.orders.HistoryCuts;
import java.util.ArrayList;
import java.util.List;

/** A shard's cuts. Releases before 0.3.0 recorded none, so theirs are found in the history. */
public final class KnownCuts {
    private final ShardRules rules;
    private final Replicas replicas;
    private final Streams streams;
    private final EraSurvey survey;
    private final List<HistoryCut> found = new ArrayList<>();

    KnownCuts(AwakeClock clock, ShardRules rules, Queries queries, Streams streams) {
        this.rules = rules;
        this.streams = streams;
        replicas = rules.replicas;
        survey = new EraSurvey(clock, queries);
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
        while (!includeAllAfter(0) && streams.isStarted() && rules.areCurrent()) {
            HistoryCut next = survey.cutAfter(lastFoundEra());
            if (next == null) {
                survey.lookForEndOf(lastFoundEra(), streams.position());
                return;
            }
            found.add(next);
        }
    }

    /** Whether {@link #soFar} has them all. */
    public boolean areAllKnown() {
        return rules.areCurrent() && includeAllAfter(0);
    }

    private int lastFoundEra() {
        return found.isEmpty() ? 0 : found.get(found.size() - 1).era();
    }

    private int lastUnrecordedEra() {
        return recorded().latestEra() == 0
                ? replicas.era()
                : recorded().all().get(0).previousEra();
    }

    private HistoryCuts recorded() {
        return rules.definitions.cuts();
    }
}
