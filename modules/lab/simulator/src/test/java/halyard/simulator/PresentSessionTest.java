package halyard.simulator;

import static halyard.simulator.SimulatedVenue.MS;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A freeze or a cut takes nothing from the grace period of a session that was there after it began. */
final class PresentSessionTest extends PlainScenario {
    @Test
    void oneThatLeftDuringACutHasItsPeriodFromThen() {
        PlainClient client = guarded(Site.WEST, 1500);
        PlainClient watcher = watcher();

        network.block(NORTH, WEST);
        run(400);
        client.close();
        run(100);
        network.heal();

        assertCancelledAfter(watcher, 1500 - 100);
    }

    /** The gateway has by then forgotten the connection, and the primary the link. */
    @Test
    void soHasOneThatLeftLongBeforeTheCutEnded() {
        PlainClient client = guarded(Site.WEST, 10_000);
        PlainClient watcher = watcher();

        network.cut(WEST, NORTH);
        run(4000);
        client.close();
        run(3000);
        network.heal();

        assertCancelledAfter(watcher, 10_000 - 3000);
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 60, 90})
    void aCloseSoonAfterAPauseIsNotDatedBeforeIt(int laterMs) {
        PlainClient client = guarded(Site.SOUTH, 2000);
        PlainClient watcher = watcher();
        client.stopPinging();

        pauseSouth(1000);
        run(laterMs);
        client.close();

        assertCancelledAfter(watcher, 2000);
    }

    @Test
    void norIsASilenceThatFollowsAMessageFromThatPause() {
        PlainClient client = guarded(Site.SOUTH, 2000);
        PlainClient watcher = watcher();
        client.stopPinging();

        venue.gateway(Site.SOUTH).loop().pause();
        run(990);
        client.cancelOnDisconnect(2000);
        run(10);
        venue.gateway(Site.SOUTH).loop().resume();

        assertCancelledAfter(watcher, 1500 + 2000 - 50);
    }

    @Test
    void timeInWhichThePrimaryWasFrozenDoesNotCount() {
        PlainClient client = guarded(Site.SOUTH, 700);
        PlainClient watcher = watcher();

        venue.replicas.forEach(replica -> replica.loop().pause());
        // The news is to come behind the primary's first look at the guards.
        network.block(Site.SOUTH.ordinal(), NORTH);
        run(10);
        client.close();
        run(400);
        venue.replicas.forEach(replica -> replica.loop().resume());
        run(5);
        network.heal();

        assertCancelledAfter(watcher, 700);
    }

    @Test
    void timeInWhichItWasOnlySlowDoes() {
        PlainClient client = guarded(Site.SOUTH, 3000);
        PlainClient watcher = watcher();
        client.close();

        runSlowly(30);

        assertCancelledAfter(watcher, 0);
    }

    @Test
    void aSlowPrimaryReadsOfAReturnBeforeItCancels() {
        PlainClient client = guarded(Site.SOUTH, 1000);
        PlainClient watcher = watcher();
        PlainClient returned = logOn(Site.SOUTH);
        run(100);
        client.close();
        run(970);

        venue.replicas.forEach(replica -> replica.loop().pause());
        // The news is to come behind the primary's first look at the guards.
        network.block(Site.SOUTH.ordinal(), NORTH);
        returned.cancelOnDisconnect(1000);
        run(210);
        venue.replicas.forEach(replica -> replica.loop().resume());
        run(5);
        network.heal();
        run(2000);

        assertThat(watcher.heard).noneMatch(line -> line.endsWith("DISCONNECT"));
    }

    /** Each turn of the replicas takes 100 ms, which is too short for a takeover. */
    private void runSlowly(int turns) {
        for (int turn = 0; turn < turns; turn++) {
            venue.replicas.forEach(replica -> replica.loop().pause());
            run(98);
            venue.replicas.forEach(replica -> replica.loop().resume());
            run(2);
        }
    }

    private PlainClient guarded(Site site, int graceMs) {
        PlainClient client = logOnWithOrder(site);
        client.cancelOnDisconnect(graceMs);
        run(3000);
        return client;
    }

    /** It has no option, so it keeps nothing alive. */
    private PlainClient watcher() {
        PlainClient watcher = logOn(Site.NORTH);
        run(100);
        return watcher;
    }

    private void pauseSouth(long ms) {
        venue.gateway(Site.SOUTH).loop().pause();
        run(ms);
        venue.gateway(Site.SOUTH).loop().resume();
    }

    private void assertCancelledAfter(PlainClient watcher, long ms) {
        world.runFor(ms * MS);
        assertThat(watcher.heard).noneMatch(line -> line.endsWith("DISCONNECT"));
        run(350);
        assertThat(watcher.heard).anyMatch(line -> line.endsWith("DISCONNECT"));
    }
}
