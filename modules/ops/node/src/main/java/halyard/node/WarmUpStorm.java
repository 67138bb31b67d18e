package halyard.node;

import halyard.client.AttemptObserver;
import halyard.client.ClientCore;
import halyard.client.ClientListener;
import halyard.client.ClientSettings;
import halyard.client.GatewayAddress;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import halyard.runtime.Duty;
import halyard.runtime.Loop;
import halyard.runtime.NettyLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The worst that a {@link ScratchVenue} goes through. New firms fill deep books faster than it can take them, and sweep one. Then they
 * resubmit and cancel their old orders all at once, while the primary changes and half of them lose their gateway.
 */
final class WarmUpStorm implements Duty {
    private static final int SESSIONS = 2 * (ScratchVenue.FIRMS - 1);
    private static final int ACCOUNTS_A_SESSION = WarmUpFlow.ACCOUNTS / 2;
    private static final int FIRST_SESSION = 1000;
    private static final int ORDERS = 32_000;
    private static final int SWEPT_INSTRUMENT = 2;
    private static final int PRICES = 4001;
    private static final long POLL_NS = 1_000_000;
    private static final long PATIENCE_NS = TimeUnit.SECONDS.toNanos(3);

    private enum Wave {
        ORDERS,
        SWEEPS,
        STORM_WITH_FAULTS,
        STORM_AFTER_IT
    }

    private final ScratchVenue scratch;
    private final CompletableFuture<Boolean> done;
    private final List<ClientCore> clients = new ArrayList<>();
    private final Action action = new Action();
    private int waves;
    /** Once no more actions than this are outstanding. */
    private int faultsAt = -1;

    private WarmUpStorm(Loop loop, ScratchVenue scratch, AttemptObserver observer, CompletableFuture<Boolean> done) {
        this.scratch = scratch;
        this.done = done;
        List<GatewayAddress> gateways = scratch.venue().gateways().stream()
                .map(gateway -> new GatewayAddress(gateway.site(), gateway.address()))
                .toList();
        for (int session = 0; session < SESSIONS; session++) {
            ClientSettings settings = ClientSettings.of(
                            gateways,
                            gateways.get(session % 2).site(),
                            ScratchVenue.keyOf(2 + session / 2),
                            FIRST_SESSION + session)
                    .withPatienceNs(PATIENCE_NS)
                    .withSilenceNs(2 * PATIENCE_NS);
            clients.add(new ClientCore(loop, settings, new ClientListener() {}, observer));
        }
    }

    /** Blocks until every action has ended, or throws a timeout. */
    static void play(ScratchVenue scratch, AttemptObserver observer, long limitNs) {
        var done = new CompletableFuture<Boolean>().orTimeout(limitNs, TimeUnit.NANOSECONDS);
        try (var loop = new NettyLoop("warm-up", 0, done::completeExceptionally)) {
            loop.mute();
            loop.wakePromptly();
            loop.start(started -> new WarmUpStorm(loop, scratch, observer, done));
            done.join();
        }
    }

    @Override
    public long work(long nowNs) {
        int outstanding = clients.stream().mapToInt(ClientCore::outstanding).sum();
        if (outstanding <= faultsAt) {
            faultsAt = -1;
            scratch.handOver();
            scratch.loseSecondGateway();
        }
        if (outstanding == 0 && clients.stream().allMatch(ClientCore::isReady)) {
            if (waves == Wave.values().length) {
                done.complete(true);
            } else {
                send(Wave.values()[waves++]);
            }
        }
        long nextNs = nowNs + POLL_NS;
        for (ClientCore client : clients) {
            nextNs = Math.min(nextNs, client.work(nowNs));
        }
        return nextNs;
    }

    private void send(Wave wave) {
        switch (wave) {
            case ORDERS -> {
                for (int number = 0; number < ORDERS; number++) {
                    order(number).submit(action, number);
                }
            }
            case SWEEPS -> {
                for (int number = ORDERS; number < ORDERS + SESSIONS; number++) {
                    sweep(number).submit(action, number);
                }
            }
            case STORM_WITH_FAULTS -> {
                resubmitAndCancel(ORDERS / 2, ORDERS);
                faultsAt = ORDERS / 2 - ORDERS / 16;
            }
            case STORM_AFTER_IT -> resubmitAndCancel(0, ORDERS / 2);
        }
    }

    private void resubmitAndCancel(int from, int to) {
        for (int number = from; number < to; number++) {
            if (number % 3 == 0) {
                order(number).resubmit(action, number);
            } else {
                cancel(number).submit(action, number);
            }
        }
    }

    /** Like the next two, it sets the action, and returns the client that has its account. */
    private ClientCore order(int number) {
        int session = number % SESSIONS;
        int turn = number / SESSIONS;
        action.kind = ActionKind.NEW;
        action.account = WarmUpFlow.ACCOUNTS + session * ACCOUNTS_A_SESSION + 1 + turn % ACCOUNTS_A_SESSION;
        action.instrument = turn % 2 == 0 ? SWEPT_INSTRUMENT : 1 + turn % (WarmUpMarket.FIRST_INSTRUMENT - 1);
        action.clientId.setText("o" + number);
        action.refId.clear();
        action.side = turn % 7 < 4 ? Side.BUY : Side.SELL;
        long behind = 1 + 31L * number % PRICES;
        action.price = WarmUpFlow.MIDDLE_PRICE + (action.side == Side.BUY ? -behind : behind);
        action.quantity = 1L + number % 5;
        action.timeInForce = TimeInForce.GTC;
        return clients.get(session);
    }

    private ClientCore sweep(int number) {
        ClientCore client = order(number);
        action.instrument = SWEPT_INSTRUMENT;
        action.side = number % 2 == 0 ? Side.BUY : Side.SELL;
        action.price = Action.MARKET_PRICE;
        action.quantity = ORDERS / SESSIONS;
        action.timeInForce = TimeInForce.IOC;
        return client;
    }

    private ClientCore cancel(int number) {
        ClientCore client = order(number);
        action.kind = ActionKind.CANCEL;
        action.refId.set(action.clientId);
        action.clientId.setText("c" + number);
        action.side = Side.BUY;
        action.price = 0;
        action.quantity = 0;
        return client;
    }
}
