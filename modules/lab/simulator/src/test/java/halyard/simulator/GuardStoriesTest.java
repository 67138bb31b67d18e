package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A program visits North and West with random grace periods, through cuts and takeovers, and orders without the option in
 * South. A model says which orders cancel-on-disconnect takes, and when.
 */
final class GuardStoriesTest extends PlainScenario {
    private static final int STEPS = 9;
    /** Only this period runs out before the story ends. */
    private static final int SHORT_MS = 1000;

    private static final int[] PERIODS_MS = {0, SHORT_MS, SHORT_MS, 60_000, 60_000, 80_000};

    private final List<String> story = new ArrayList<>();
    private final List<String> open = new ArrayList<>();
    private final List<String> cancelled = new ArrayList<>();

    private long generation;
    private boolean isCut;
    private int graceMs;
    /** What the session has asked for behind the cut, if that is its last word. */
    private int owedMs;

    private long owedLeftMs;
    // The period in force began between these.
    private long leftMs;
    private long restartedMs;

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("stories", 40));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void itTakesThePromisedOrdersNoSoonerAndNoLater(int seed) {
        var random = new SplittableRandom(seed);
        PlainClient watcher = share(Site.SOUTH);
        orderInSouth();
        for (int step = 0; step < STEPS || isCut; step++) {
            int draw = step < STEPS ? random.nextInt(10) : 0;
            if (isCut && draw < 2) {
                heal(random.nextBoolean());
            } else if (!isCut && draw < 5) {
                cut();
            } else if (draw == 9) {
                orderInSouth();
            } else {
                Site site = random.nextBoolean() ? Site.NORTH : Site.WEST;
                visit(site, PERIODS_MS[random.nextInt(PERIODS_MS.length)], random.nextInt(3) == 0);
            }
            run(SHORT_MS + 500);
            if (graceMs == SHORT_MS) {
                runOut();
            }
            check(watcher);
        }
        if (graceMs != 0) {
            run(leftMs + graceMs - nowMs());
            check(watcher);
            run(Math.max(leftMs, restartedMs) + graceMs + 400 - nowMs());
            runOut();
        } else {
            run(PERIODS_MS[PERIODS_MS.length - 1]);
        }
        check(watcher);
    }

    private void visit(Site site, int periodMs, boolean orders) {
        story.add(site + " with " + periodMs);
        boolean isHeard = !isCut || site != Site.WEST;
        var client = new PlainClient(venue, site, Site.COUNT + 1, 1, OptionalLong.empty(), each -> {
            each.reachable = !isHeard;
            each.inGeneration(++generation);
        });
        if (periodMs != 0) {
            client.cancelOnDisconnect(periodMs);
        }
        run(400);
        if (orders && isHeard) {
            order(client, periodMs);
        }
        client.close();
        if (periodMs != 0 && isHeard) {
            decide(periodMs);
        } else if (periodMs != 0) {
            owedMs = periodMs;
            owedLeftMs = nowMs();
        }
    }

    private void orderInSouth() {
        PlainClient client = logOn(Site.SOUTH).inGeneration(++generation);
        order(client, 0);
        client.close();
    }

    private void order(PlainClient client, int periodMs) {
        String id = "order-" + story.size();
        client.buy(id);
        String answer = client.awaitAnswer(id);
        story.add(answer);
        if (answer.endsWith("RESTED")) {
            open.add(id);
            decide(periodMs);
        }
    }

    private void cut() {
        story.add("cut");
        isCut = true;
        network.cut(WEST, NORTH);
        network.cut(WEST, Site.SOUTH.ordinal());
    }

    private void heal(boolean withTakeover) {
        story.add(withTakeover ? "takeover and heal" : "heal");
        if (withTakeover) {
            venue.replica(Site.NORTH, 0).kill();
            run(100);
            venue.replica(Site.NORTH, 0).startIfDown();
        }
        isCut = false;
        network.heal();
        run(5000);
        restartedMs = withTakeover || (owedMs != 0 && owedMs != graceMs) ? nowMs() : restartedMs;
        if (owedMs != 0) {
            decide(owedMs);
            leftMs = owedLeftMs;
        }
    }

    private void decide(int periodMs) {
        graceMs = periodMs;
        owedMs = 0;
        leftMs = nowMs();
    }

    private void runOut() {
        graceMs = 0;
        open.forEach(id -> cancelled.add(id + " DISCONNECT"));
        open.clear();
    }

    private void check(PlainClient watcher) {
        assertThat(watcher.heard.stream().filter(line -> line.endsWith(" DISCONNECT")))
                .as("after %s", story)
                .containsExactlyInAnyOrderElementsOf(cancelled);
    }

    private long nowMs() {
        return world.nowNs() / MS;
    }
}
