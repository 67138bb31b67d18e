package halyard.node;

import halyard.client.AttemptObserver;
import halyard.client.ClientCore;
import halyard.client.ClientListener;
import halyard.client.ClientSettings;
import halyard.client.Failure;
import halyard.client.GatewayAddress;
import halyard.client.Reply;
import halyard.client.Subscription;
import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.MassCancel;
import halyard.runtime.Duty;
import halyard.runtime.Loop;
import halyard.runtime.NettyLoop;
import halyard.venue.GatewayNode;
import halyard.venue.Instrument;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** One round of trading on a {@link ScratchVenue}: a steady flow, with an auction, a handover, queries and a burst in it. */
final class WarmUpRound implements Duty {
    /** More than a gateway may have in flight, so that its queue is used. */
    private static final int BURST = 10_000;

    private static final long MS = 1_000_000;
    private static final long NS_PER_ACTION = 25_000;
    private static final long HANDOVER_NS = 200 * MS;
    private static final long BURST_NS = 500 * MS;
    private static final long LENGTH_NS = 700 * MS;
    private static final long PATIENCE_NS = 3000 * MS;
    private static final int MAX_SECONDS = 20;

    private final ScratchVenue scratch;
    private final WarmUpFlow flow;
    private final CompletableFuture<List<Integer>> done;
    private final Action action = new Action();
    private final List<ClientCore> traders;
    /** Its orders expire on their way, which draws rejects however fast the venue is. */
    private final ClientCore hurried;

    private final List<ClientCore> clients;
    private final List<WarmUpClient> textClients;
    private boolean started;
    private long startNs;
    private long lastElapsedNs;
    private long sent;

    private WarmUpRound(
            NettyLoop loop,
            ScratchVenue scratch,
            WarmUpFlow flow,
            AttemptObserver observer,
            CompletableFuture<List<Integer>> done) {
        this.scratch = scratch;
        this.flow = flow;
        this.done = done;
        traders = List.of(connect(loop, 1, PATIENCE_NS, observer), connect(loop, 2, PATIENCE_NS, observer));
        traders.get(1).shareSession(); // Attempts with and without a generation take different branches.
        hurried = connect(loop, 3, MS, observer);
        textClients = scratch.dialTextPorts(loop, flow.nextTextSession());
        clients = List.of(traders.get(0), traders.get(1), hurried);
        traders.get(1).subscribe(Subscription.WHOLE_VENUE, update -> {});
    }

    /** Blocks until every binary action has had its answer. Returns how many answers each text client has had. */
    static List<Integer> play(ScratchVenue scratch, WarmUpFlow flow, AttemptObserver observer) {
        var done = new CompletableFuture<List<Integer>>().orTimeout(MAX_SECONDS, TimeUnit.SECONDS);
        try (var loop = new NettyLoop("warm-up", 0, done::completeExceptionally)) {
            loop.mute();
            loop.start(started -> new WarmUpRound(loop, scratch, flow, observer, done));
            return done.join();
        }
    }

    @Override
    public long work(long nowNs) {
        if (started) {
            trade(nowNs - startNs);
        } else {
            started = clients.stream().allMatch(ClientCore::isReady)
                    && textClients.stream().allMatch(WarmUpClient::isReady);
            startNs = nowNs;
        }
        long nextNs = nowNs + MS / 10;
        for (ClientCore client : clients) {
            nextNs = Math.min(nextNs, client.work(nowNs));
        }
        return nextNs;
    }

    private void trade(long elapsedNs) {
        if (reaches(MS, elapsedNs)) {
            scratch.command(WarmUpMarket.controls());
        }
        if (reaches(HANDOVER_NS, elapsedNs)) {
            scratch.handOver();
        }
        if (reaches(LENGTH_NS, elapsedNs)) {
            ask(traders.get(0));
        }
        lastElapsedNs = elapsedNs;
        long due = Math.min(elapsedNs, LENGTH_NS) / NS_PER_ACTION + (elapsedNs < BURST_NS ? 0 : BURST);
        for (; sent < due; sent++) {
            ClientCore client = sent % 100 == 0 ? hurried : traders.get((int) (sent & 1));
            boolean resubmission = flow.next(action);
            if (goesAsText(resubmission)) {
                continue;
            }
            // A client turns down an ID that it still has outstanding, which costs the round nothing.
            if (resubmission) {
                client.resubmit(action, sent);
            } else {
                client.submit(action, sent);
            }
        }
        textClients.forEach(WarmUpClient::flush);
        if (elapsedNs >= LENGTH_NS && clients.stream().allMatch(client -> client.outstanding() == 0)) {
            done.complete(textClients.stream().map(WarmUpClient::answers).toList());
        }
    }

    /** An account keeps to one port, as a real one does. */
    private boolean goesAsText(boolean resubmission) {
        int port = action.account % (textClients.size() + traders.size());
        Instrument instrument = scratch.venue().instruments().get(action.instrument - 1);
        return port < textClients.size()
                && !action.hasTerms()
                && textClients.get(port).submit(action, instrument, resubmission);
    }

    private boolean reaches(long momentNs, long elapsedNs) {
        return lastElapsedNs < momentNs && elapsedNs >= momentNs;
    }

    private void ask(ClientCore client) {
        client.orderStatus(action.account, action.instrument, action.clientId, ignored());
        client.openOrders(action.account, 0, ignored());
        ClientId id = ClientId.of(UUID.randomUUID().toString());
        client.massCancel(MassCancel.ofAccount(action.account, 0, id), ignored());
    }

    private ClientCore connect(Loop loop, int session, long patienceNs, AttemptObserver observer) {
        GatewayNode gateway = scratch.venue().gateways().get(0);
        ClientSettings settings = ClientSettings.of(
                        List.of(new GatewayAddress(gateway.site(), gateway.address())),
                        gateway.site(),
                        ScratchVenue.KEY,
                        session)
                .withPatienceNs(patienceNs)
                .withSilenceNs(2 * PATIENCE_NS);
        return new ClientCore(loop, settings, new ClientListener() {}, observer);
    }

    private static <T> Reply<T> ignored() {
        return new Reply<>() {
            @Override
            public void onAnswer(T answer) {}

            @Override
            public void onFailure(Failure failure) {}
        };
    }
}
