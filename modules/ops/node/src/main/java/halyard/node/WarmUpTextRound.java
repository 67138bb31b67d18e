package halyard.node;

import halyard.orders.Action;
import halyard.runtime.Duty;
import halyard.runtime.NettyLoop;
import halyard.venue.Instrument;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A round for a gateway's text ports alone. Their part of a {@link WarmUpRound} is too small for the optimizing compiler. */
final class WarmUpTextRound implements Duty {
    private static final int ACTIONS = 24_000;

    /** Of each client, so that the code of a turn is run often too. */
    private static final int WINDOW = 8;

    private static final long POLL_NS = 1_000_000;

    private final ScratchVenue scratch;
    private final WarmUpFlow flow;
    private final CompletableFuture<List<Integer>> done;
    private final List<WarmUpClient> clients;
    private final Action action = new Action();
    private int sent;

    private WarmUpTextRound(
            NettyLoop loop, ScratchVenue scratch, WarmUpFlow flow, CompletableFuture<List<Integer>> done) {
        this.scratch = scratch;
        this.flow = flow;
        this.done = done;
        clients = scratch.dialTextPorts(loop, flow.nextTextSession());
    }

    /** Blocks until all is sent, or throws a timeout. Returns how many answers each client has had. */
    static List<Integer> play(ScratchVenue scratch, WarmUpFlow flow, long limitNs) {
        var done = new CompletableFuture<List<Integer>>().orTimeout(limitNs, TimeUnit.NANOSECONDS);
        try (var loop = new NettyLoop("warm-up", 0, done::completeExceptionally)) {
            loop.mute();
            loop.wakePromptly();
            loop.start(started -> new WarmUpTextRound(loop, scratch, flow, done));
            return done.join();
        }
    }

    @Override
    public long work(long nowNs) {
        if (clients.stream().allMatch(WarmUpClient::isReady)) {
            trade();
        }
        return nowNs + POLL_NS;
    }

    private void trade() {
        int room = WINDOW * clients.size();
        for (WarmUpClient client : clients) {
            room -= client.unanswered();
        }
        for (; room > 0 && sent < ACTIONS; room--, sent++) {
            boolean resubmission = flow.next(action);
            Instrument instrument = scratch.venue().instruments().get(action.instrument - 1);
            action.clearTerms();
            clients.get(action.account % clients.size()).submit(action, instrument, resubmission);
        }
        clients.forEach(WarmUpClient::flush);
        if (sent == ACTIONS || clients.isEmpty()) {
            done.complete(clients.stream().map(WarmUpClient::answers).toList());
        }
    }
}
