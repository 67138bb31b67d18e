package halyard.labcommands;

import halyard.book.memory.BookMemory;
import halyard.engine.matcher.BatchMatcher;
import halyard.engine.matcher.MatchedState;
import halyard.flow.FlowRow;
import halyard.flow.FlowSource;
import halyard.flow.Profile;
import halyard.journal.Batch;
import halyard.orders.ByteWriter;
import halyard.orders.FeatureLevel;
import java.util.Arrays;
import org.agrona.ExpandableArrayBuffer;

/** Times how the spike's batches become events, without the history. docs/scenarios.md has the command. */
public final class MatcherBenchmark {
    private static final int ACTIONS = 6_000_000;
    private static final int ACTIONS_A_BATCH = 40;
    private static final int BATCH_LENGTH = 8;

    private MatcherBenchmark() {}

    public static void main(String[] arguments) {
        var journal = new ExpandableArrayBuffer(ACTIONS * 64);
        var out = new ByteWriter().wrap(journal, 0);
        var row = new FlowRow();
        try (FlowSource flow = Profile.named("spike", 1).withRows(ACTIONS).source()) {
            for (int batch = 0; batch < ACTIONS / ACTIONS_A_BATCH; batch++) {
                int start = out.offset();
                out.wrap(journal, start + Batch.HEADER_LENGTH);
                for (int i = 0; i < ACTIONS_A_BATCH && flow.next(row); i++) {
                    if (!row.resubmission) {
                        row.action.write(out);
                    }
                }
                journal.putInt(start + BATCH_LENGTH, out.offset() - start);
            }
        }
        var times = new long[7];
        for (int run = 0; run < times.length; run++) {
            MatchedState state = MatchedState.empty(1, BookMemory.UNBOUNDED);
            state.raiseFeatureLevel(FeatureLevel.DESCRIBED_ORDERS);
            var matcher = new BatchMatcher((block, length, offset) -> {});
            long startNs = System.nanoTime();
            for (int batch = 0; batch < out.offset(); batch += Batch.length(journal, batch)) {
                matcher.match(state, journal, batch);
            }
            times[run] = System.nanoTime() - startNs;
            System.out.printf("%d bytes of events, with the digest %016x%n", state.historyOffset, state.eventDigest);
        }
        Arrays.sort(times);
        System.out.printf("median: %.1f ns an action%n", (double) times[times.length / 2] / ACTIONS);
    }
}
