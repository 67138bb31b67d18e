package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.KnownBug;
import halyard.orders.Site;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A connection asks for cancel-on-disconnect, and ends before the primary has heard of that. */
final class OwedGuardTest extends PlainScenario {
    @ParameterizedTest
    @CsvSource({"0, false", "1000, false", "1000, true"})
    void itsOrdersAreCancelledOnceTheCutHeals(int asksAfterMs, boolean withTakeover) {
        askInACut(asksAfterMs);
        PlainClient watcher = logOn(Site.SOUTH);

        heal(withTakeover);

        assertThat(watcher.heard).containsExactly("order DISCONNECT");
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void unlessTheNextConnectionHasSentAnOrderWithoutTheOption(boolean withTakeover) {
        askInACut(1000);
        PlainClient next = logOn(Site.SOUTH);
        next.buy("new");
        next.awaitAnswer("new");

        heal(withTakeover);

        assertThat(next.heard).containsExactly("new RESTED");
    }

    @Test
    void orHasAskedForALongerGrace() {
        askInACut(1000);
        leaveWithGrace(logOn(Site.SOUTH), 60_000);

        assertHealingJournalsNothing();
    }

    @Test
    void aGuardThatHasRunOutIsNotArmedAgain() {
        PlainClient client = logOnWithOrder(Site.WEST);
        client.cancelOnDisconnect(500);
        run(200);
        cutOffWest();
        run(100);
        client.close();
        run(3000);

        assertHealingJournalsNothing();
    }

    @Test
    void aLaterShorterGraceReplacesOneFromEarlierInTheCut() {
        logOnWithOrder(Site.NORTH).close();
        run(500);
        PlainClient earlier = logOn(Site.NORTH);
        PlainClient later = logOn(Site.WEST);
        cutOffWest();
        leaveWithGrace(earlier, 60_000);
        leaveWithGrace(later, 500);
        PlainClient watcher = logOn(Site.SOUTH);

        heal(false);

        assertThat(watcher.heard).containsExactly("order DISCONNECT");
    }

    @Test
    void aSuccessorKeepsAGraceThatTheSessionAlreadyHad() {
        leaveWithGrace(logOnWithOrder(Site.NORTH), 60_000);
        PlainClient left = logOn(Site.WEST);
        cutOffWest();
        leaveWithGrace(left, 500);
        leaveWithGrace(logOn(Site.NORTH), 60_000);

        assertHealingJournalsNothing();
    }

    @Test
    @KnownBug("option-at-logon-never-armed")
    void itOutlivesItsGatewayToo() {
        askInACut(0);
        venue.gateway(Site.WEST).loop().kill();
        PlainClient watcher = logOn(Site.SOUTH);

        heal(false);

        assertThat(watcher.heard).containsExactly("order DISCONNECT");
    }

    @Test
    void itCountsThoughFastClocksAreSetRightInTheCut() {
        venue.replicas.forEach(replica -> replica.loop().jumpWallClock(10_000_000));
        run(1000);
        askInACut(1000);
        PlainClient watcher = logOn(Site.SOUTH);
        venue.replicas.forEach(replica -> replica.loop().jumpWallClock(-10_000_000));
        run(10_000);

        heal(false);

        assertThat(watcher.heard).containsExactly("order DISCONNECT");
    }

    @Test
    void heartbeatsSayWhetherTheShardHasIt() {
        PlainClient client = logOn(Site.WEST);
        cutOffWest();
        client.cancelOnDisconnect(60_000);
        run(150);
        assertThat(client.guarded).as("while it is owed").isFalse();

        heal(false);
        assertThat(client.guarded).isTrue();

        cutOffWest();
        run(1000);
        assertThat(client.guarded).as("while the shard is out of reach").isFalse();
    }

    /** The gateway never hears that the request was taken, and sends it again. */
    @Test
    void norIsOneWhoseConfirmationWasLost() {
        PlainClient client = logOnWithOrder(Site.WEST);
        network.block(NORTH, WEST);
        network.block(Site.SOUTH.ordinal(), WEST);
        leaveWithGrace(client, 500);
        PlainClient watcher = share(Site.SOUTH);
        buyOverHttp("later");
        run(200);

        heal(false);

        assertThat(watcher.heard).containsExactly("later RESTED");
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void oneThatHadNoRankCountsUnlessAnotherConnectionHasActedSince(boolean anotherActs) {
        logOnWithOrder(Site.NORTH).close();
        run(500);
        cutOffWest();
        leaveWithGrace(logOnWithNoRank(), 500);
        PlainClient watcher = logOn(Site.SOUTH);
        if (anotherActs) {
            watcher.buy("new");
            watcher.awaitAnswer("new");
        }

        heal(false);

        assertThat(watcher.heard).containsExactly(anotherActs ? "new RESTED" : "order DISCONNECT");
    }

    @ParameterizedTest
    @CsvSource({"500, 60000, false", "60000, 500, false", "500, 60000, true", "60000, 500, true"})
    void oneThatHadNoRankFollowsAnEarlierOneAtItsGateway(int earlierMs, int laterMs, boolean earlierClosesLast) {
        PlainClient earlier = askInACutAndFallSilent(earlierMs);
        if (!earlierClosesLast) {
            earlier.close();
        }
        leaveWithGrace(logOnWithNoRank(), laterMs);
        earlier.close();
        run(50);
        PlainClient watcher = share(Site.SOUTH);

        heal(false);
        assertThat(watcher.heard).hasSize(laterMs == 500 ? 1 : 0);

        run(laterMs);
        assertThat(watcher.heard).containsExactly("order DISCONNECT");
    }

    @Test
    void andOneThatIsSilentButStillOpen() {
        askInACutAndFallSilent(500);
        leaveWithGrace(logOnWithNoRank(), 60_000);
        PlainClient watcher = share(Site.SOUTH);

        heal(false);

        assertThat(watcher.heard).isEmpty();
    }

    @Test
    void butNotAHolderThatStayedLonger() {
        logOnWithOrder(Site.NORTH).close();
        run(500);
        PlainClient holder = logOn(Site.WEST);
        PlainClient sharer = share(Site.WEST);
        cutOffWest();
        holder.cancelOnDisconnect(60_000);
        leaveWithGrace(sharer, 500);
        holder.close();
        run(50);
        PlainClient watcher = share(Site.SOUTH);

        heal(false);

        assertThat(watcher.heard).isEmpty();
    }

    @Test
    void itSparesWhatASharerHasSinceSentWithoutTheOption() {
        PlainClient asker = share(Site.WEST);
        cutOffWest();
        leaveWithGrace(asker, 500);
        PlainClient later = share(Site.NORTH);
        later.buy("new");
        later.awaitAnswer("new");

        heal(false);

        assertThat(later.heard).containsExactly("new RESTED");
    }

    private PlainClient askInACutAndFallSilent(int graceMs) {
        logOnWithOrder(Site.NORTH).close();
        run(500);
        PlainClient client = logOn(Site.WEST);
        cutOffWest();
        client.cancelOnDisconnect(graceMs);
        client.stopPinging();
        run(50);
        return client;
    }

    private PlainClient logOnWithNoRank() {
        var client =
                new PlainClient(venue, Site.WEST, Site.COUNT + 5, 1, OptionalLong.of(0), each -> each.reachable = true);
        run(1100);
        return client;
    }

    private void leaveWithGrace(PlainClient client, int graceMs) {
        client.cancelOnDisconnect(graceMs);
        run(500);
        client.close();
        run(3000);
    }

    private void assertHealingJournalsNothing() {
        long position = venue.replica(Site.NORTH, 0).replica().position();
        heal(false);
        assertThat(venue.replica(Site.NORTH, 0).replica().position()).isEqualTo(position);
    }

    private void askInACut(int afterMs) {
        logOnWithOrder(Site.NORTH).close();
        run(500);
        PlainClient client = logOn(Site.WEST);
        cutOffWest();
        run(afterMs);

        client.cancelOnDisconnect(500);
        run(50);
        client.close();
        run(3000);
    }

    private void cutOffWest() {
        network.cut(WEST, NORTH);
        network.cut(WEST, Site.SOUTH.ordinal());
    }

    private void heal(boolean withTakeover) {
        if (withTakeover) {
            venue.replica(Site.NORTH, 0).kill();
            run(100);
            venue.replica(Site.NORTH, 0).startIfDown();
            run(3000);
        }
        network.heal();
        run(6000);
    }
}
