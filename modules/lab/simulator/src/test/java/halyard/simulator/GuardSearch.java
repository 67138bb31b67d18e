package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.FeatureLevel;
import halyard.orders.LevelRaise;
import halyard.orders.Site;
import halyard.simulator.GuardPromises.Connection;
import halyard.simulator.GuardPromises.Sent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Holders, sharers and logons without a rank come, ask, order, amend, quote, close and die, at North and West, on the last shard.
 * West's gateway is cut off and frozen, and the primary changes. {@link GuardPromises} judges the cancels.
 */
abstract class GuardSearch extends PlainScenario {
    private static final int STEPS = 16;
    private static final int TICK_MS = 10;
    private static final int[] PERIODS_MS = {600, 600, 2500};
    private static final int LONG_PERIOD_MS = 6000;
    private static final String QUOTE = "quote";

    /** After a fault, a gateway is surely up to date again within this. */
    private static final int RECOVERY_MS = 2500;

    private record Visitor(PlainClient client, Site site, Connection connection, boolean hasPlace) {}

    private final int shard = shardCount() - 1;
    private final int instrument = firstInstrumentOn(shard, shardCount());
    private final GuardPromises promises = new GuardPromises();
    private final List<String> story = new ArrayList<>();
    private final List<Visitor> alive = new ArrayList<>();
    private final Map<String, Sent> sent = new HashMap<>();

    private SplittableRandom random = new SplittableRandom(0);
    private @Nullable PlainClient watcher;
    private int linesRead;
    private long generation;

    private boolean isCut;
    private boolean isFrozen;
    // Of the latest spell in which West, and for the second pair every gateway, may be behind.
    private long westBehindFromMs;
    private long westBehindUntilMs;
    private long allBehindFromMs;
    private long allBehindUntilMs;

    static IntStream seeds() {
        int first = Integer.getInteger("firstStory", 0);
        return IntStream.range(first, first + Integer.getInteger("stories", 60));
    }

    final void playAnything(int seed, boolean beginsAtLevel8) {
        random = new SplittableRandom(seed);
        int raisesAt = beginsAtLevel8 ? random.nextInt(STEPS / 2) : -1;
        judge(beginsAtLevel8, () -> {
            for (int step = 0; step < STEPS; step++) {
                if (step == raisesAt) {
                    raise();
                }
                act();
                pass(List.of(50, 200, 200, 400, 1200).get(random.nextInt(5)));
            }
            List.copyOf(alive).forEach(this::leave);
            pass(random.nextInt(2000));
            mend();
            pass(9000);
        });
    }

    /** Random stories seldom keep a new holder's request away while the holder before it and sharers go on. */
    final void playALateHolder(int seed, Runnable onceItHasLeft) {
        random = new SplittableRandom(seed);
        judge(false, () -> {
            arrive(Site.NORTH, false, false);
            if (random.nextBoolean()) {
                actAtNorthUntilTheSharersLeave();
                pass(LONG_PERIOD_MS * random.nextInt(2) + 2000);
            }
            Visitor late = arrive(Site.WEST, false, false);
            breakWest(shardCount() == 1 && random.nextBoolean());
            ask(late, PERIODS_MS[0]);
            leave(late);
            pass(200);
            onceItHasLeft.run();
            if (random.nextInt(4) != 0) {
                pass(shard == 0 ? 1500 : random.nextInt(1500)); // A carried request comes after 2 s.
                actAtNorthUntilTheSharersLeave();
            }
            List.copyOf(alive).forEach(this::leave);
            mend();
            pass(LONG_PERIOD_MS + 6000);
        });
    }

    /** It keeps West's gateway from the last shard, until {@link #join}. */
    abstract void cut();

    abstract void join();

    private void actAtNorthUntilTheSharersLeave() {
        for (int step = 0; step < STEPS / 2; step++) {
            actAtNorth();
            pass(List.of(0, 50, 200, 400).get(random.nextInt(4)));
        }
        List.copyOf(alive).stream()
                .filter(each -> each.connection.generation == 0)
                .forEach(this::leave);
    }

    private void actAtNorth() {
        int draw = random.nextInt(alive.isEmpty() ? 3 : 10);
        if (draw < 2) {
            arrive(Site.NORTH, false, true);
        } else if (draw < 3) {
            orderOverHttp();
        } else {
            Visitor visitor = alive.get(random.nextInt(alive.size()));
            if (draw < 4) {
                leave(visitor);
            } else if (draw < 8) {
                ask(visitor, LONG_PERIOD_MS);
            } else {
                trade(visitor);
            }
        }
    }

    private void judge(boolean beginsAtLevel8, Runnable play) {
        openAt(beginsAtLevel8 ? FeatureLevel.NAMED_DISCONNECTS : FeatureLevel.CURRENT);
        promises.raisedMs = beginsAtLevel8 ? Long.MAX_VALUE : 0;
        serveFix(Site.SOUTH);
        watcher = share(Site.SOUTH);
        try {
            play.run();
            promises.requireAllTaken();
        } catch (AssertionError broken) {
            throw new AssertionError(broken.getMessage() + "\n" + String.join("\n", story), broken);
        }
    }

    @Override
    boolean opensByItself() {
        return false;
    }

    private void act() {
        int draw = random.nextInt(alive.isEmpty() ? 8 : 20);
        if (draw < 4) {
            arrive();
        } else if (draw < 7) {
            breakOrMend();
        } else if (draw < 8) {
            orderOverHttp();
        } else {
            Visitor visitor = alive.get(random.nextInt(alive.size()));
            if (draw < 12) {
                leave(visitor);
            } else if (draw < 13) {
                ask(visitor);
            } else {
                trade(visitor);
            }
        }
    }

    private void arrive() {
        Site site = isFrozen || random.nextBoolean() ? Site.NORTH : Site.WEST;
        boolean lacksRank =
                shard == 0 && site == Site.WEST && isCut && nowMs() > westBehindFromMs + 1000 && random.nextBoolean();
        Visitor visitor = arrive(site, lacksRank, !lacksRank && random.nextBoolean());
        if (visitor.client.isOpen() && (lacksRank || random.nextBoolean())) {
            ask(visitor);
        } else if (visitor.client.isOpen()) {
            trade(visitor);
        }
    }

    private Visitor arrive(Site site, boolean lacksRank, boolean shares) {
        var connection = new Connection(shares || lacksRank ? 0 : ++generation, nowMs());
        OptionalLong cursor = lacksRank ? OptionalLong.of(0) : OptionalLong.empty();
        var client = new PlainClient(venue, site, Site.COUNT + 8 + site.ordinal(), 1, cursor, shares, each -> {
            each.reachable = true;
            each.instrument = instrument;
            each.guardedShard = shard;
            if (connection.generation != 0) {
                each.inGeneration(connection.generation);
            }
        });
        var visitor = new Visitor(client, site, connection, !lacksRank);
        promises.connections.add(connection);
        alive.add(visitor);
        tell(
                visitor,
                (lacksRank ? "comes with no rank" : "comes in generation " + connection.generation) + " to " + site);
        pass(lacksRank ? 1100 : 100);
        return visitor;
    }

    private void ask(Visitor visitor) {
        if (visitor.connection.graceMs == 0) {
            ask(visitor, PERIODS_MS[random.nextInt(PERIODS_MS.length)]);
        }
    }

    private void ask(Visitor visitor, int graceMs) {
        Connection connection = visitor.connection;
        if (connection.graceMs == 0) {
            connection.graceMs = graceMs;
            connection.askedMs = nowMs();
            connection.spokeMs = nowMs();
            connection.knewUntilMs = knownUntilMs(visitor.site);
            connection.wasEverOutOfReach = connection.knewUntilMs < nowMs();
            tell(visitor, "asks for " + connection.graceMs);
            visitor.client.cancelOnDisconnect(connection.graceMs);
        }
    }

    private void trade(Visitor visitor) {
        List<String> amendable = promises.openOrders().stream()
                .filter(order -> !order.equals(QUOTE))
                .toList();
        String id = "a" + sent.size();
        int draw = random.nextInt(amendable.isEmpty() ? 3 : 4);
        String order = draw < 2 ? id : draw == 2 ? QUOTE : amendable.get(random.nextInt(amendable.size()));
        if (draw < 2) {
            visitor.client.buy(id);
        } else if (draw == 2) {
            id = QUOTE + sent.size();
            visitor.client.quote(id);
        } else {
            visitor.client.replace(id, order);
        }
        tell(visitor, "sends " + id + (draw == 3 ? " for " + order : ""));
        note(id, new Sent(order, visitor.connection, visitor.connection.graceMs != 0, draw < 3, nowMs()));
    }

    private void orderOverHttp() {
        String id = "http" + sent.size();
        tell(id + " is sent");
        buyOverHttp(id, instrument);
        note(id, new Sent(id, null, false, true, nowMs()));
    }

    private void note(String id, Sent action) {
        sent.put(id, action);
        promises.onSent(action);
    }

    private void leave(Visitor visitor) {
        alive.remove(visitor);
        boolean closes = random.nextBoolean();
        tell(visitor, closes ? "closes" : "dies");
        visitor.client.stopPinging();
        if (closes) {
            visitor.client.close();
        }
    }

    private void breakOrMend() {
        if (isCut || isFrozen) {
            mend();
            return;
        }
        int draw = random.nextInt(5);
        if (draw == 0) {
            tell("the primary is killed");
            allBehindFromMs = nowMs() < allBehindUntilMs ? allBehindFromMs : nowMs();
            allBehindUntilMs = nowMs() + 2 * RECOVERY_MS;
            venue.primaryOf(shard).ifPresent(primary -> {
                primary.kill();
                world.after(100 * MS, primary::startIfDown);
            });
        } else {
            breakWest(draw < 3);
        }
    }

    private void breakWest(boolean freezes) {
        westBehindFromMs = nowMs() < westBehindUntilMs ? westBehindFromMs : nowMs();
        westBehindUntilMs = Long.MAX_VALUE;
        isFrozen = freezes;
        isCut = !isFrozen;
        tell(isCut ? "West is cut off" : "West's gateway freezes");
        if (isCut) {
            cut();
        } else {
            venue.gateway(Site.WEST).loop().pause();
        }
    }

    private void mend() {
        if (isCut || isFrozen) {
            tell("West is back");
            westBehindUntilMs = nowMs() + RECOVERY_MS;
        }
        if (isFrozen) {
            venue.gateway(Site.WEST).loop().resume();
        }
        join();
        isCut = false;
        isFrozen = false;
    }

    /** Every replica must be there for it. */
    private void raise() {
        boolean wasCut = isCut;
        if (wasCut) {
            mend();
        }
        var answers = new ArrayList<String>();
        for (int tries = 0; !answers.contains(""); tries++) {
            assertThat(tries).as("tries to raise: %s", answers).isLessThan(50);
            venue.primaryOf(0)
                    .ifPresent(primary -> Operator.changeRules(
                            venue, primary, List.of(new LevelRaise(FeatureLevel.CURRENT)), answers::add));
            pass(200);
        }
        tell("the level is raised");
        promises.raisedMs = nowMs() - 1;
    }

    private long knownUntilMs(Site site) {
        long knownMs = nowMs() < allBehindUntilMs ? allBehindFromMs : nowMs();
        return site == Site.WEST && nowMs() < westBehindUntilMs ? Math.min(knownMs, westBehindFromMs) : knownMs;
    }

    private void pass(long ms) {
        for (long passed = 0; passed < ms; passed += TICK_MS) {
            run(TICK_MS);
            alive.removeIf(visitor -> !visitor.client.isOpen());
            alive.forEach(this::watch);
            List<String> lines = watcher == null ? List.of() : watcher.heard;
            while (linesRead < lines.size()) {
                hear(lines.get(linesRead++));
            }
        }
    }

    private void watch(Visitor visitor) {
        Connection connection = visitor.connection;
        boolean isInReach = knownUntilMs(visitor.site) == nowMs();
        connection.spokeMs = visitor.hasPlace ? nowMs() : connection.spokeMs;
        connection.heardMs =
                isInReach && connection.generation % Math.max(1, generation) == 0 ? nowMs() : connection.heardMs;
        connection.guardedMs = isInReach && visitor.client.guarded ? nowMs() : connection.guardedMs;
        connection.wasEverOutOfReach |= !isInReach;
    }

    private void hear(String line) {
        tell(line);
        String id = line.substring(0, line.indexOf(' '));
        if (line.endsWith(" RESTED") && sent.containsKey(id)) {
            promises.onRested(sent.get(id), nowMs());
        } else if (line.endsWith(" DISCONNECT")) {
            promises.onDisconnect(id.startsWith(QUOTE) ? QUOTE : id, nowMs());
        }
    }

    private void tell(Visitor visitor, String deed) {
        tell("#" + promises.connections.indexOf(visitor.connection) + " " + deed);
    }

    private void tell(String event) {
        story.add(nowMs() + " " + event);
    }

    private long nowMs() {
        return world.nowNs() / MS;
    }
}
