package halyard.gateway;

import static halyard.gateway.TestVenue.cancel;
import static halyard.gateway.TestVenue.sell;
import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.base.GatewaySettings;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Side;
import halyard.orders.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The plain path is a short cut to what the general path does, and leaves an attempt to that path at any moment. */
class PlainPathTest {
    /** Enough for the live stream to look ahead. */
    private static final int SESSIONS = 70;

    private static final int ACTIONS = 4000;

    private final TestVenue venue = new TestVenue(SOUTH, GatewaySettings.DEFAULT, 1);
    private final ScriptedReplica north = venue.shard.in(NORTH);

    private record Outcome(List<ScriptedReplica.Entry> entries, List<List<String>> reports) {}

    @Test
    void replicasAndClientsGetTheSameBytesByEitherPath() {
        Outcome plain = trade(venue, false);
        Outcome general = trade(new TestVenue(SOUTH, GatewaySettings.DEFAULT, 1), true);

        // A session's first action is the first use of its generation.
        assertThat(plain.entries.stream().filter(ScriptedReplica.Entry::isFromRing))
                .hasSize(ACTIONS - SESSIONS);
        assertThat(general.entries).hasSize(ACTIONS).noneMatch(ScriptedReplica.Entry::isFromRing);
        assertThat(contentsOf(plain.entries)).isEqualTo(contentsOf(general.entries));
        assertThat(plain.reports.stream().mapToInt(List::size).sum()).isGreaterThan(ACTIONS);
        assertThat(plain.reports).isEqualTo(general.reports);
    }

    @Test
    void aSuccessorGetsAllThatTheRingHeldAsItWasSent() {
        RawClient client = logOnAndTrade();
        var flow = new Flow();
        north.swallowing = true;
        IntStream.range(0, 300).forEach(i -> client.submit(flow.order()));
        venue.run(5);
        north.handOver();
        venue.run(5);
        venue.shard.lead(SOUTH);
        venue.run(10);

        assertThat(north.entries).hasSize(300).allMatch(ScriptedReplica.Entry::isFromRing);
        assertThat(contentsOf(venue.shard.in(SOUTH).entries)).isEqualTo(contentsOf(north.entries));
        assertThat(client.ackedRequests).hasSize(301).isSorted();
    }

    @Test
    void actionsKeepTheirOrderThroughAHandoverWhicheverPathEachTook() {
        RawClient client = logOnAndTrade();
        north.swallowing = true;
        client.submit(sell("plain", 1, 100));
        client.resubmit(sell("general", 1, 100));
        venue.run(5);
        north.handOver();
        venue.run(5);
        venue.shard.lead(SOUTH);
        venue.run(5);

        assertThat(client.answers).containsExactly("plain RESTED #2", "general RESTED #3");
    }

    @Test
    void anOrderThatAPlainOneHasPassedIsNotSentToTheSuccessor() {
        RawClient client = logOnAndTrade();
        north.swallowing = true;
        client.resubmit(sell("passed", 1, 100));
        venue.run(5);
        north.swallowing = false;
        client.submit(sell("later", 1, 100));
        venue.run(5);
        north.handOver();
        venue.run(5);
        venue.shard.lead(SOUTH);
        venue.run(10);

        assertThat(client.answers).containsExactly("later RESTED #2", "reject 2 EPOCH_ENDED");
    }

    @Test
    void aPlainAttemptsEventAlsoAnswersItsResubmission() {
        RawClient client = logOnAndTrade();
        north.swallowing = true;
        client.submit(sell("a", 1, 100));
        client.resubmit(sell("a", 1, 100));
        venue.run(5);

        venue.shard.sequence(north.swallowed.get(0));
        venue.run(5);

        assertThat(client.answers).containsExactly("a RESTED #2", "repeat a RESTED #2");
    }

    @Test
    void theSessionsActionAtAnotherGatewayLeavesItsAttemptsHereTheirAnswers() {
        RawClient client = logOnAndTrade();
        north.swallowing = true;
        client.submit(sell("a", 1, 100));
        client.submit(cancel("b", sell("a", 1, 100)));
        venue.run(5);

        venue.restElsewhere(1, "elsewhere", 1);
        north.swallowed.forEach(venue.shard::sequence);
        venue.run(5);

        assertThat(client.answers).containsExactly("elsewhere1 RESTED #2", "a RESTED #3", "b CANCELLED #4");
        assertThat(client.ackedRequests).endsWith(2L, 3L);
    }

    /** Its next action can be plain. */
    private RawClient logOnAndTrade() {
        RawClient client = venue.logOn(1);
        client.submit(sell("first", 1, 100));
        venue.run(10);
        client.answers.clear();
        north.entries.clear();
        return client;
    }

    /** The mark of a resubmission sends an action down the general path, and changes nothing else if its ID is new. */
    private static Outcome trade(TestVenue at, boolean marksAll) {
        List<RawClient> clients =
                IntStream.rangeClosed(1, SESSIONS).mapToObj(at::logOn).toList();
        var flow = new Flow();
        for (int i = 0; i < ACTIONS; i++) {
            RawClient client = clients.get(flow.random.nextInt(SESSIONS));
            client.send(client.submission(flow.next(), marksAll));
            if (flow.random.nextInt(50) == 0) {
                at.run(3);
            }
        }
        at.run(20);
        return new Outcome(
                at.shard.in(NORTH).entries,
                clients.stream().map(client -> client.reportFrames).toList());
    }

    private static List<String> contentsOf(List<ScriptedReplica.Entry> entries) {
        return entries.stream().map(ScriptedReplica.Entry::content).toList();
    }

    /** Actions of every kind, with IDs of every form, on one shard. */
    private static final class Flow {
        final SplittableRandom random = new SplittableRandom(1);
        private final List<Action> orders = new ArrayList<>();
        private int count;

        Action next() {
            if (orders.isEmpty() || random.nextBoolean()) {
                return order();
            }
            Action order = orders.get(random.nextInt(orders.size()));
            ActionKind kind = ActionKind.values()[1 + random.nextInt(3)];
            Action amendment = TestVenue.amend(kind, newId(), order, 1 + random.nextInt(9), price());
            amendment.instrument = order.instrument;
            return amendment;
        }

        Action order() {
            Action order = sell(newId(), 1 + random.nextLong(1L << random.nextInt(39)), price());
            order.account = 1 + random.nextInt(100);
            order.instrument = random.nextBoolean() ? 1 : 3;
            order.side = Side.values()[random.nextInt(2)];
            order.timeInForce = TimeInForce.values()[random.nextInt(TimeInForce.values().length)];
            order.attemptTag = random.nextBoolean() ? Action.NO_ATTEMPT : 1 + random.nextInt(Action.MAX_ATTEMPT_TAG);
            order.refId.setText(random.nextInt(10) == 0 ? "which-no-ack-repeats" : "");
            orders.add(order);
            return order;
        }

        private long price() {
            return 120L + random.nextInt(16);
        }

        private String newId() {
            String uuid = new UUID(random.nextLong(), random.nextLong()).toString();
            count++;
            return switch (random.nextInt(5)) {
                case 0 -> uuid;
                case 1 -> uuid.toUpperCase(Locale.ROOT);
                case 2 -> "x".repeat(random.nextInt(32)) + count;
                case 3 -> "a-00" + count;
                default -> (count + " ~" + uuid).substring(0, 7 + random.nextInt(30));
            };
        }
    }
}
