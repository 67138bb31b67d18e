package halyard.costs;

import halyard.flow.FlowRow;
import halyard.flow.FlowSource;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/** Sends a flow to one {@link Rig} in slices, and checks each slice's answers before it returns. */
final class Trader {
    /** About what a site's clients would have in doubt after a takeover at the peak. */
    private static final int RECENT_CALLS = 1 << 16;

    private static final long WAIT_STEP_NS = 100_000;
    private static final long MAX_WAIT_NS = 2_000_000_000;

    private final Rig rig;
    private final Shape shape;
    private final Answers answers = new Answers();
    private final Clients clients;
    private final FlowSource flow;
    private final FlowRow row = new FlowRow();
    private final Call[] recent = new Call[RECENT_CALLS];
    private final List<Call> oldest = new ArrayList<>();
    private final SplittableRandom random;
    private long calls;

    /** @param rows the most that will be sent */
    Trader(Rig rig, Shape shape, Traffic traffic, long seed, long rows) {
        this.rig = rig;
        this.shape = shape;
        clients = new Clients(rig, shape.sessions, answers);
        random = new SplittableRandom(seed);
        // A profile rounds its length to milliseconds.
        flow = traffic.source(shape, seed, rows + shape.rate / 1000);
        FlowSource fill = traffic.fill(shape, seed, rows);
        while (fill.next(row)) {
            clients.send(newCall());
            if (answers.unanswered() == shape.batch) {
                finish();
            }
        }
        finish();
    }

    /** Returns what each part spent, by its ordinal. */
    long[] sendNew(int batches, int batch) {
        return send(batches, batch, () -> {
            if (!flow.next(row)) {
                throw new IllegalStateException("the flow has ended");
            }
            return newCall();
        });
    }

    /** Like {@link #sendNew}, for recent actions that are drawn at random. */
    long[] sendRepeats(int batches, int batch) {
        return send(batches, batch, () -> recent[random.nextInt((int) Math.min(calls, RECENT_CALLS))]);
    }

    /** The first actions' IDs have left memory by now, so only what the indexer wrote can find them. */
    void repeatOldest() {
        oldest.forEach(clients::send);
        finish();
    }

    private long[] send(int batches, int batch, Supplier<Call> next) {
        long[] spent = new long[Part.values().length];
        for (Part part : Part.values()) {
            spent[part.ordinal()] = -rig.spent(part);
        }
        for (int i = 0; i < batches; i++) {
            for (int sent = 0; sent < batch; sent++) {
                clients.send(next.get());
            }
            clients.advance(batch * 1_000_000_000L / shape.rate);
        }
        finish();
        for (Part part : Part.values()) {
            spent[part.ordinal()] += rig.spent(part);
        }
        return spent;
    }

    private Call newCall() {
        var call = new Call();
        call.action.set(row.action);
        recent[(int) (calls++ % RECENT_CALLS)] = call;
        if (oldest.size() < shape.batch) {
            oldest.add(call);
        }
        return call;
    }

    private void finish() {
        for (long waitedNs = 0; answers.unanswered() > 0 && waitedNs < MAX_WAIT_NS; waitedNs += WAIT_STEP_NS) {
            clients.advance(WAIT_STEP_NS);
        }
        answers.check();
    }
}
