package halyard.node;

import halyard.client.AttemptObserver;
import halyard.client.ClientCore;
import halyard.client.ClientListener;
import halyard.client.ClientSettings;
import halyard.client.Cursors;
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
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * One round of trading on a {@link ScratchVenue}, with an auction, a handover, a late logon, queries and a burst in it. It keeps only a few
 * actions under way. Code that runs once a turn then gets its thousands of calls however slow the machine is, and the cores are
 * left to the compiler.
 */
final class WarmUpRound implements Duty {
    private static final int WINDOW = 12;
    private static final int HANDOVER_AT = 3000;
    private static final int LATE_LOGON_AT = 5000;
    private static final int BURST_AT = 6000;
    /** More than a gateway may have in flight, so that its queue is used. */
    private static final int BURST = 3000;

    private static final int ACTIONS = BURST_AT + BURST;
    private static final int TRADERS = 4;
    private static final long MS = 1_000_000;
    private static final long PATIENCE_NS = 3000 * MS;

    private final Loop loop;
    private final ScratchVenue scratch;
    private final WarmUpFlow flow;
    private final CompletableFuture<List<Integer>> done;
    private final Action action = new Action();
    private final List<ClientCore> traders = new ArrayList<>();
    /** Its orders expire on their way, which draws rejects however fast the venue is. */
    private final ClientCore hurried;

    private final List<ClientCore> clients = new ArrayList<>();
    private final List<WarmUpClient> textClients;
    private Cursors firstCursors = Cursors.NONE;
    private boolean started;
    private int sent;

    private WarmUpRound(
            NettyLoop loop,
            ScratchVenue scratch,
            WarmUpFlow flow,
            AttemptObserver observer,
            CompletableFuture<List<Integer>> done) {
        this.loop = loop;
        this.scratch = scratch;
        this.flow = flow;
        this.done = done;
        flow.beginRound();
        List<GatewayNode> gateways = scratch.venue().gateways();
        for (int session = 1; session <= TRADERS; session++) {
            traders.add(connect(loop, gateways.get(session % 2), session, PATIENCE_NS, observer));
        }
        traders.get(1).shareSession(); // Attempts with and without a generation take different branches.
        traders.get(0).subscribe(Subscription.WHOLE_VENUE, update -> {});
        hurried = connect(loop, gateways.get(0), TRADERS + 1, MS, observer);
        clients.addAll(traders);
        clients.add(hurried);
        textClients = scratch.dialTextPorts(loop, flow.nextTextSession());
    }

    /** Blocks until every binary action has had its answer, or throws a timeout. Returns how many answers each text client has had. */
    static List<Integer> play(ScratchVenue scratch, WarmUpFlow flow, AttemptObserver observer, long limitNs) {
        var done = new CompletableFuture<List<Integer>>().orTimeout(limitNs, TimeUnit.NANOSECONDS);
        try (var loop = new NettyLoop("warm-up", 0, done::completeExceptionally)) {
            loop.mute();
            loop.wakePromptly();
            loop.start(started -> new WarmUpRound(loop, scratch, flow, observer, done));
            return done.join();
        }
    }

    @Override
    public long work(long nowNs) {
        started = started
                || (clients.stream().allMatch(ClientCore::isReady)
                        && textClients.stream().allMatch(WarmUpClient::isReady));
        if (started) {
            trade();
        }
        long nextNs = nowNs + MS;
        for (ClientCore client : clients) {
            nextNs = Math.min(nextNs, client.work(nowNs));
        }
        return nextNs;
    }

    private void trade() {
        int room = WINDOW;
        for (ClientCore trader : traders) {
            room -= trader.outstanding();
        }
        if (sent == ACTIONS && room == WINDOW && hurried.outstanding() == 0) {
            done.complete(textClients.stream().map(WarmUpClient::answers).toList());
        }
        for (; sent < ACTIONS && (room > 0 || sent > BURST_AT); room--) {
            switch (sent) {
                case 0 -> {
                    firstCursors = traders.get(1).reportCursors();
                    scratch.command(WarmUpMarket.controls());
                }
                case HANDOVER_AT -> scratch.handOver();
                case LATE_LOGON_AT -> logOnLate();
                case BURST_AT -> ask(traders.get(0));
                default -> {}
            }
            send(sent++);
        }
        textClients.forEach(WarmUpClient::flush);
    }

    private void send(int number) {
        boolean resubmission = flow.next(action);
        if (number < BURST_AT && goesAsText(resubmission)) {
            return;
        }
        ClientCore client = number % 100 == 0 ? hurried : traders.get(number < BURST_AT ? action.account % TRADERS : 1);
        // A client turns down an ID that it still has outstanding, which costs the round nothing.
        if (resubmission) {
            client.resubmit(action, number);
        } else {
            client.submit(action, number);
        }
    }

    /** An account keeps to one port, as a real one does. */
    private boolean goesAsText(boolean resubmission) {
        int port = action.account % (textClients.size() + TRADERS);
        Instrument instrument = scratch.venue().instruments().get(action.instrument - 1);
        return port < textClients.size()
                && !action.hasTerms()
                && textClients.get(port).submit(action, instrument, resubmission);
    }

    /** The other gateway has none of the shared session's reports, so a replica must cut them from its history. */
    private void logOnLate() {
        ClientSettings settings = settingsOf(scratch.venue().gateways().get(1), 2, PATIENCE_NS);
        var late =
                new ClientCore(loop, settings.withCursors(firstCursors), new ClientListener() {}, AttemptObserver.NONE);
        late.shareSession();
        clients.add(late);
    }

    private void ask(ClientCore client) {
        client.orderStatus(action.account, action.instrument, action.clientId, ignored());
        client.openOrders(action.account, 0, ignored());
        ClientId id = ClientId.of(UUID.randomUUID().toString());
        client.massCancel(MassCancel.ofAccount(action.account, 0, id), ignored());
    }

    private static ClientCore connect(
            Loop loop, GatewayNode gateway, int session, long patienceNs, AttemptObserver observer) {
        return new ClientCore(loop, settingsOf(gateway, session, patienceNs), new ClientListener() {}, observer);
    }

    private static ClientSettings settingsOf(GatewayNode gateway, int session, long patienceNs) {
        return ClientSettings.of(
                        List.of(new GatewayAddress(gateway.site(), gateway.address())),
                        gateway.site(),
                        ScratchVenue.KEY,
                        session)
                .withPatienceNs(patienceNs)
                .withSilenceNs(2 * PATIENCE_NS);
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
