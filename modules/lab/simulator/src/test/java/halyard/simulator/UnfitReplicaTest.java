package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static halyard.simulator.SimulatedVenue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.client.Cursors;
import halyard.fakeruntime.KnownBug;
import halyard.orders.Action;
import halyard.orders.RiskChange;
import halyard.orders.Site;
import halyard.runtime.Disk;
import halyard.shardprotocol.sbe.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A replica that is rebuilding its ID index leads only if no other can. */
final class UnfitReplicaTest extends Scenario {
    private final Action oldest = order();
    private final Action midway = order();

    @BeforeEach
    void makeHistory() {
        ack(north, oldest);
        trade(north, 300);
        ack(north, midway);
        trade(north, 300);
        world.runFor(3 * SECOND);
    }

    @Test
    void theShardGoesHomeOnlyOnceTheIndexThereIsWhole() {
        restartWithoutIndex(north);
        runUntil("South's lead", SECOND, () -> south.isIn(Phase.PRIMARY));

        for (int second = 0; second < 12; second++) {
            trade(south, 1);
            world.runFor(SECOND);
        }
        assertThat(south.isIn(Phase.PRIMARY)).isTrue();

        venue.healEverything();
        runUntil("North's lead", 30 * SECOND, () -> north.isIn(Phase.PRIMARY));
    }

    @Test
    void westTakesOverWhileTheStandbyRebuilds() {
        restartWithoutIndex(south);
        world.runFor(SECOND);

        north.losePower();

        runUntil("West's lead", 600 * MS, () -> west.isIn(Phase.PRIMARY));
        trade(west, 5);
    }

    @Test
    void aStoppingPrimaryPassesItOver() {
        restartWithoutIndex(south);
        world.runFor(SECOND);

        north.replica().handOver();
        north.loop().wake();

        runUntil("West's lead", 400 * MS, () -> west.isIn(Phase.PRIMARY));
    }

    @Test
    void aPrimaryThatFindsARunDamagedHandsOver() {
        north.loop().setWorkerLatency("index", 5 * SECOND, 5 * SECOND);
        Disk history = north.disk.folder(north.pathOf("history"));
        for (String name : runsIn(history)) {
            try (var file = history.open(name)) {
                file.truncate(0);
            }
        }

        ack(north, oldest);

        assertThat(south.isIn(Phase.PRIMARY)).isTrue();
    }

    @Test
    void whenAllRebuildTheFirstThatIsDoneServes() {
        venue.replicas.forEach(this::restartWithoutIndex);
        runUntilLogged(north, "leads epoch");

        south.loop().setWorkerLatency("index", MS, MS);

        runUntil("South's lead", 8 * SECOND, () -> south.isIn(Phase.PRIMARY));
        trade(south, 5);
    }

    @Test
    void untilThenClientsAreToldAtOnceThatThereIsNoPrimary() {
        var client = new PlainClient(venue, Site.NORTH, 10, 9, OptionalLong.empty());
        venue.replicas.forEach(this::restartWithoutIndex);
        runUntilLogged(north, "leads epoch");
        world.runFor(200 * MS);

        client.buy("early");
        world.runFor(200 * MS);

        assertThat(client.reachable).isFalse();
        assertThat(client.heard).containsExactly("early NO_PRIMARY");
    }

    @Test
    void ordersWhoseIdsRiseAreTakenMeanwhile() {
        rebuildAllUnderAPrimary();

        Action rising = order();
        rising.clientId.setText("order-1");
        ack(south, rising);

        long resubmission = clientAt(south).submit(midway, true);
        world.runFor(SECOND);
        assertThat(clientAt(south).answerTo(resubmission))
                .as("an answer that needs the rebuild")
                .isNull();
    }

    @Test
    void soIsAFirmsBlock() {
        var session = new ReportLog(venue, Site.NORTH, 9, Cursors.NONE);
        var wereNew = new ArrayList<Boolean>();
        IntStream.range(0, 20).forEach(i -> session.changeRisk("r-" + i, RiskChange.unblock(3), wereNew));
        session.wake();
        trade(north, 300);
        world.runFor(3 * SECOND);
        wereNew.clear();
        rebuildAllUnderAPrimary();

        session.changeRisk("stop", RiskChange.block(3), wereNew);
        session.wake();
        world.runFor(SECOND);

        assertThat(wereNew).containsExactly(true);
    }

    @Test
    @KnownBug("shard-waits-for-its-past")
    void andOrdersAreTakenMeanwhile() {
        venue.replicas.forEach(this::restartWithoutIndex);
        runUntilLogged(north, "leads epoch");
        Action order = send(south, 1).get(0);
        world.runFor(2 * SECOND);

        assertThat(venue.ackOf(order)).isNotNull();
    }

    private void rebuildAllUnderAPrimary() {
        venue.replicas.forEach(this::restartWithoutIndex);
        venue.replicas.forEach(replica -> replica.loop().setWorkerLatency("index", SECOND, SECOND));
        runUntil("a primary", 120 * SECOND, () -> venue.primaryOf(0).isPresent());
    }

    private void restartWithoutIndex(SimulatedReplica replica) {
        replica.kill();
        Disk history = replica.disk.folder(replica.pathOf("history"));
        runsIn(history).forEach(history::delete);
        replica.startIfDown();
        replica.loop().setWorkerLatency("index", 5 * SECOND, 5 * SECOND);
    }

    private static List<String> runsIn(Disk history) {
        List<String> runs =
                history.list().stream().filter(name -> name.startsWith("ids-")).toList();
        assertThat(runs).isNotEmpty();
        return runs;
    }
}
