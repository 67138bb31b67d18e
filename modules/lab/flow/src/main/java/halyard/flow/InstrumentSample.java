package halyard.flow;

import halyard.venue.Instrument;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Picks the instruments that a sampled record holds: the same ones on every machine, and some from every shard. */
public final class InstrumentSample {
    private InstrumentSample() {}

    /** Neighbours are on different shards, so it takes runs of them. A hot instrument would outweigh all the rest. */
    public static Set<Integer> of(FlowScope scope, int oneIn, int shards, List<Integer> hot) {
        List<Instrument> instruments = scope.instruments();
        int stride = Math.max(1, Math.min(oneIn, instruments.size() / shards));
        return IntStream.range(0, instruments.size())
                .filter(index -> index / shards % stride == stride / 2)
                .mapToObj(index -> instruments.get(index).id())
                .filter(id -> !hot.contains(id))
                .collect(Collectors.toSet());
    }
}
