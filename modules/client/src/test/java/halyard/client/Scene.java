package halyard.client;

import halyard.fakeruntime.FakeWorld;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** A client at home in North, and a scripted gateway in each site, in simulated time. */
@SuppressWarnings("NullAway.Init") // Set once the scene runs.
final class Scene implements ClientListener {
    private static final int CLIENT_ZONE = 3;
    private static final int SECOND_NORTH_ZONE = 4;

    final FakeWorld world = new FakeWorld(5);
    final ScriptedGateway north = new ScriptedGateway();
    final ScriptedGateway south = new ScriptedGateway();
    final ScriptedGateway west = new ScriptedGateway();
    /** How each submission ended. */
    final List<String> answers = new ArrayList<>();

    final List<String> reports = new ArrayList<>();
    final List<String> kept = new ArrayList<>();
    final List<Site> visits = new ArrayList<>();
    final List<Disconnect.Cause> disconnects = new ArrayList<>();
    Loop loop;
    ClientCore client;
    String refusal;
    boolean runsAlone;

    Runnable onAnswer = () -> {};
    Consumer<ClientCore> beforeStart = client -> {};

    private final List<GatewayAddress> gateways = new ArrayList<>();
    private final ClientGroup group = new ClientGroup();
    private long lastTag;

    Scene() {
        for (Site site : List.of(Site.WEST, Site.SOUTH, Site.NORTH)) {
            var address = new Address(site.toString(), 1);
            ScriptedGateway gateway = List.of(north, south, west).get(site.ordinal());
            world.newLoop(site.toString(), site.ordinal()).start(own -> gateway.listen(own, address));
            world.network().setDelay(CLIENT_ZONE, site.ordinal(), 100_000, 0);
            gateways.add(new GatewayAddress(site, address));
        }
    }

    /** Call it before the start. The client prefers the one that was there. */
    ScriptedGateway addGatewayInNorth() {
        var added = new ScriptedGateway();
        var address = new Address("north-2", 1);
        world.newLoop("north-2", SECOND_NORTH_ZONE).start(own -> added.listen(own, address));
        world.network().setDelay(CLIENT_ZONE, SECOND_NORTH_ZONE, 100_000, 0);
        gateways.add(0, new GatewayAddress(Site.NORTH, address));
        return added;
    }

    Scene start() {
        return start(settings -> settings);
    }

    Scene start(UnaryOperator<ClientSettings> change) {
        return start(change, AttemptObserver.NONE);
    }

    Scene start(UnaryOperator<ClientSettings> change, AttemptObserver observer) {
        ClientSettings settings = change.apply(ClientSettings.of(gateways, Site.NORTH, ScriptedGateway.KEY, 1));
        world.newLoop("client", CLIENT_ZONE).start(started -> {
            loop = started;
            client = new ClientCore(loop, settings, this, observer);
            beforeStart.accept(client);
            if (runsAlone) {
                return client;
            }
            group.add(client);
            return group;
        });
        run(10);
        return this;
    }

    ClientCore addClient(int session) {
        var added = new ClientCore(loop, ClientSettings.of(gateways, Site.NORTH, ScriptedGateway.KEY, session), this);
        group.add(added);
        loop.wake();
        return added;
    }

    void run(long ms) {
        world.runFor(ms * 1_000_000);
    }

    void delay(Site site, long ms) {
        world.network().setDelay(CLIENT_ZONE, site.ordinal(), ms * 1_000_000, 0);
    }

    void silence(Site site) {
        world.network().cut(CLIENT_ZONE, site.ordinal());
        if (site == Site.NORTH) {
            world.network().cut(CLIENT_ZONE, SECOND_NORTH_ZONE);
        }
    }

    void cutOffNorthsFirstGateway() {
        world.network().cut(CLIENT_ZONE, Site.NORTH.ordinal());
    }

    /** Submits a new order of account 1 on instrument 1. Tags count from 1. */
    boolean order(String clientId) {
        return submit(action(ActionKind.NEW, 1, 1, clientId));
    }

    boolean submit(Action action) {
        return client.submit(action, ++lastTag);
    }

    static Action action(ActionKind kind, int account, int instrument, String clientId) {
        var action = new Action();
        action.kind = kind;
        action.account = account;
        action.instrument = instrument;
        action.clientId.setText(clientId);
        action.refId.setText("ref");
        action.price = 100;
        action.quantity = 5;
        return action;
    }

    @Override
    public void onAcked(long tag, Ack ack) {
        var text = new StringBuilder(tag + " " + ack.clientId + (ack.repeat ? " repeat" : " acked"));
        for (int i = 0; i < ack.fillCount; i++) {
            text.append(" @").append(ack.fill(i).price);
        }
        answers.add(text.toString());
        onAnswer.run();
    }

    @Override
    public void onFailed(long tag, Action action, Failure failure) {
        answers.add(tag + " " + action.clientId + " " + failure.kind());
        onAnswer.run();
    }

    @Override
    public void onReport(Ack ack) {
        reports.add(ack.clientId.toString());
    }

    @Override
    public void onKept(Ack ack) {
        kept.add(ack.clientId + " with " + ack.fillCount);
    }

    @Override
    public void onFill(FillReport fill) {
        reports.add(fill.clientId + "@" + fill.price);
    }

    @Override
    public void onConnected(GatewayAddress gateway, Listing listing) {
        visits.add(gateway.site());
    }

    @Override
    public void onDisconnected(GatewayAddress gateway, Disconnect disconnect) {
        disconnects.add(disconnect.cause());
    }

    @Override
    public void onRefused(String reason) {
        refusal = reason;
    }
}
