package halyard.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.gateway.base.GatewaySettings;
import halyard.gateway.reports.Cursor;
import halyard.gateway.session.GatewayCore;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.SessionKey;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.ForwardingLoop;
import halyard.runtime.Link;
import halyard.runtime.LinkHandler;
import halyard.runtime.Loop;
import halyard.venue.DirectoryPlan;
import halyard.venue.EngineNode;
import halyard.venue.Firm;
import halyard.venue.GatewayNode;
import halyard.venue.Instrument;
import halyard.venue.Tuning;
import halyard.venue.Venue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Scripted replicas of two shards, both led by North, and one real gateway. Odd instruments are on shard 0. */
final class TestVenue {
    static final long MS = 1_000_000;
    static final String KEY = "key of the first firm";
    static final String OTHER_KEY = "key of the second firm";
    static final int OTHER_ACCOUNT = 101;
    static final int CLIENT_ZONE = 5;

    final FakeWorld world;
    final ScriptedShard shard = new ScriptedShard(this::nowMicros);
    final ScriptedShard secondShard = new ScriptedShard(this::nowMicros);
    /** The internal errors that the gateway has outlived, if {@link #survives} is set. Otherwise they fail the test. */
    final List<RuntimeException> survived = new ArrayList<>();

    boolean survives;
    FakeLoop gateway;

    @Nullable
    FakeLoop lastCoreLoop;

    private final Venue venue;
    private final GatewaySettings settings;
    private final GatewayNode node;

    TestVenue(Site site) {
        this(site, GatewaySettings.TINY.withCredit(GatewaySettings.TINY.pendingAttempts()), 1);
    }

    TestVenue(Site site, GatewaySettings settings, long seed) {
        world = new FakeWorld(seed);
        node = new GatewayNode("gateway", site, new Address("gateway", 1));
        this.settings = settings;
        venue = new Venue(
                7,
                2,
                Arrays.stream(Site.values())
                        .map(at -> new EngineNode("engine-" + at, at, new Address(at.toString(), 1), List.of(0, 1)))
                        .toList(),
                List.of(node),
                List.of(new Instrument(1, "A"), new Instrument(2, "B"), new Instrument(3, "C"), new Instrument(4, "D")),
                List.of(
                        new Firm(1, "first", 1, 100, List.of(Firm.digestOf(KEY))),
                        new Firm(2, "second", OTHER_ACCOUNT, 200, List.of(Firm.digestOf(OTHER_KEY)))),
                Map.of(),
                Tuning.DEFAULT);
        List<ScriptedShard> shards = List.of(shard, secondShard);
        for (int index = 0; index < shards.size(); index++) {
            ScriptedShard each = shards.get(index);
            for (Site at : Site.values()) {
                FakeLoop loop = world.newLoop(at + "-" + index, at.ordinal());
                each.replicas.add(new ScriptedReplica(each, at, loop, venue.replicaAddress(index, at)));
            }
            each.lead(Site.NORTH);
        }
        world.network().setDelay(CLIENT_ZONE, site.ordinal(), 25_000, 25_000);
        gateway = startGateway();
    }

    /** A core beside the gateway, as an adapter has, which has found the replicas. */
    GatewayCore startCore() {
        var made = new AtomicReference<GatewayCore>();
        lastCoreLoop = world.newLoop("adapter", node.site().ordinal());
        lastCoreLoop.start(
                loop -> made.updateAndGet(none -> new GatewayCore(venue, node.site(), surviving(loop), settings)));
        run(500);
        return Objects.requireNonNull(made.get());
    }

    /** As an operator does, but it leaves the second shard to the gateways. */
    void apply(Venue file) {
        new DirectoryPlan(file, shard.books.rules().definitions().directory())
                .follow()
                .changes()
                .forEach(shard.books.rules()::apply);
        shard.replicas.forEach(ScriptedReplica::publishRules);
        run(200);
    }

    Venue withFirms(Firm... firms) {
        return with(venue.instruments(), List.of(firms));
    }

    private Venue with(List<Instrument> instruments, List<Firm> firms) {
        return new Venue(
                venue.id(),
                venue.shardCount(),
                venue.engines(),
                venue.gateways(),
                instruments,
                firms,
                Map.of(),
                venue.tuning());
    }

    private Loop surviving(Loop loop) {
        return new ForwardingLoop() {
            @Override
            public Loop loop() {
                return loop;
            }

            @Override
            public Link connect(Address address, int maxFrameLength, LinkHandler handler) {
                return loop.connect(address, maxFrameLength, handler);
            }

            @Override
            public void survive(String remedy, RuntimeException failure) {
                if (!survives) {
                    throw failure;
                }
                survived.add(failure);
            }
        };
    }

    void restartGateway() {
        gateway.kill();
        run(5);
        gateway = startGateway();
    }

    private long nowMicros() {
        return world.nowNs() / 1000;
    }

    private FakeLoop startGateway() {
        FakeLoop loop = world.newLoop("gateway", node.site().ordinal());
        loop.start(started -> new Gateway(venue, node, surviving(started), settings));
        run(400);
        return loop;
    }

    void run(long ms) {
        world.runFor(ms * MS);
    }

    RawClient connect() {
        var client = new RawClient(world.newLoop("client", CLIENT_ZONE), node.address());
        assertThat(world.runUntil(client::hasOpened, 10 * MS)).isTrue();
        return client;
    }

    RawClient logOn(int session, Cursor... cursors) {
        return logOn(KEY, session, cursors);
    }

    RawClient logOn(String key, int session, Cursor... cursors) {
        RawClient client = connect();
        client.logOn(key, session, cursors);
        run(1);
        world.runUntil(() -> client.accepted, 4 * MS); // Its rank comes from North.
        return client;
    }

    /** Sequences one-lot sells of the first firm's session that came through some other gateway. */
    void restElsewhere(int session, String stem, int count) {
        for (int i = 1; i <= count; i++) {
            Action action = sell(stem + i, 1, 100);
            action.session = SessionKey.of(1, session);
            shard.sequence(action);
        }
    }

    static Action sell(String id, long quantity, long price) {
        var action = new Action();
        action.account = 1;
        action.instrument = 1;
        action.clientId.setText(id);
        action.side = Side.SELL;
        action.quantity = quantity;
        action.price = price;
        return action;
    }

    static Action buy(String id, long quantity, long price) {
        Action action = sell(id, quantity, price);
        action.account = 2;
        action.side = Side.BUY;
        return action;
    }

    static Action amend(ActionKind kind, String id, Action order, long quantity, long price) {
        Action action = sell(id, quantity, price);
        action.kind = kind;
        action.account = order.account;
        action.refId.set(order.clientId);
        return action;
    }

    static Action cancel(String id, Action order) {
        return amend(ActionKind.CANCEL, id, order, 0, 0);
    }
}
