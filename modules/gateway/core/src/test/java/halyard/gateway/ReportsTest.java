package halyard.gateway;

import static halyard.gateway.TestVenue.buy;
import static halyard.gateway.TestVenue.sell;
import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.reports.Cursor;
import halyard.orders.Action;
import halyard.orders.Era;
import halyard.orders.Site;
import halyard.shardprotocol.sbe.Phase;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReportsTest {
    private static final Cursor START = new Cursor(0, 0, 0);

    private final TestVenue venue = new TestVenue(SOUTH);
    private final ScriptedReplica local = venue.shard.in(SOUTH);

    static List<Long> numbers(long first, long last) {
        return LongStream.rangeClosed(first, last).boxed().toList();
    }

    @Test
    void aResumeFromFarBackJoinsTheLiveStreamWithNoGapOrRepeat() {
        venue.restElsewhere(1, "old", 5000);
        venue.run(50);
        local.failures = 2;
        RawClient client = venue.logOn(1, new Cursor(0, 11, 10));
        for (int i = 0; i < 200; i++) {
            venue.restElsewhere(1, "new" + i + "-", 10);
            venue.run(1);
        }
        venue.run(200);

        assertThat(client.reportNumbers).isEqualTo(numbers(11, 7000));
        assertThat(client.reportCursor).isEqualTo(new Cursor(0, 7001, 7000));
    }

    @Test
    void eachConnectionOfASessionGetsItsReportsAndPastTheLimitTheOldestGivesWay() {
        List<RawClient> all = Stream.generate(() -> venue.logOn(1)).limit(33).toList();

        venue.restElsewhere(1, "a", 1);
        venue.run(20);

        assertThat(all.get(0).answers).containsExactly("close UNAVAILABLE");
        assertThat(all)
                .filteredOn(client -> client.reportNumbers.equals(List.of(1L)))
                .hasSize(32);
    }

    @Test
    void aReportNumberResumesInsideAGroup() {
        RawClient first = venue.logOn(1);
        venue.restElsewhere(2, "m", 3);
        first.submit(buy("b", 3, 100));
        venue.run(5);
        RawClient second = venue.logOn(1, new Cursor(0, 4, 2));
        venue.run(5);

        assertThat(second.answers).containsExactly("b took BUY 1@100 left 1 fill 1", "b took BUY 1@100 left 0 fill 2");
    }

    @Test
    void aCursorAheadOfTheGatewayWaits() {
        local.confirmsAhead = 4;
        RawClient client = venue.logOn(1, new Cursor(0, 3, 2));
        client.resubmit(sell("seen", 1, 100));
        venue.run(5);
        venue.restElsewhere(1, "m", 3);
        venue.run(5);

        assertThat(client.answers).containsExactly("repeat seen RESTED #1", "m2 RESTED #3", "m3 RESTED #4");
    }

    @Test
    void cutsThatNoReplicaHasRecordedAreFoundInTheHistory() {
        long[] kept = new long[2];
        for (int era = 0; era < kept.length; era++) {
            venue.restElsewhere(1, "era-" + era + "-", 500);
            kept[era] = venue.shard.position;
            venue.shard.epoch = Era.firstEpochAfter(venue.shard.epoch);
            venue.shard.lead(Site.NORTH);
        }
        venue.restElsewhere(1, "later", 500);
        venue.restartGateway();
        venue.run(100);

        for (int era = 0; era < kept.length; era++) {
            RawClient client = venue.logOn(1, new Cursor(0, kept[era] + 5, 0, era, kept[era] + 5));
            venue.run(1000);
            assertThat(client.answers).containsExactly("cut", "close BAD_CURSOR");
            assertThat(client.closeReason).contains("all after position " + kept[era] + " is void", "in era 2");
        }
    }

    @Test
    void aRepeatThatIsAheadOfTheStreamGivesNoProgramItsSuccessorsAck() {
        RawClient client = venue.logOn(1);
        venue.run(20);
        for (ScriptedReplica replica : venue.shard.replicas) {
            replica.holdingEvents = true;
            replica.holder = 1L << 60;
        }
        venue.restElsewhere(1, "both-", 1);

        client.submit(TestVenue.sell("both-1", 1, 100));
        venue.run(20);

        assertThat(client.answers).containsExactly("close SUPERSEDED");
    }

    /** Its client would undo such an ack with all else after the cut. */
    @Test
    void noAckOfANewEraComesAheadOfTheCut() {
        venue.restElsewhere(1, "kept", 500);
        long kept = venue.shard.position;
        venue.shard.epoch = Era.firstEpochAfter(venue.shard.epoch);
        venue.shard.lead(Site.NORTH);
        venue.restElsewhere(1, "later", 500);
        venue.restartGateway();
        venue.run(100);
        venue.shard.replicas.forEach(replica -> replica.failures = 3); // The cursor's check takes a while.
        RawClient client = venue.logOn(1, new Cursor(0, kept + 5, 0, 0, kept + 5));

        client.submit(TestVenue.sell("new", 1, 100));
        venue.run(1000);

        assertThat(client.answers).containsExactly("unknown 1", "cut", "close BAD_CURSOR");
    }

    @Test
    void aCursorThatNoReplicaReachesIsRefused() {
        RawClient trader = venue.logOn(1, new Cursor(0, 500, 0));
        RawClient ofALaterEra = venue.logOn(2, new Cursor(0, 1, 0, 1, 1));
        RawClient watcher = venue.logOn(0);
        watcher.subscribe(true, List.of(), new Cursor(0, 500, 0));
        venue.run(2100);

        assertThat(trader.answers).containsExactly("close BAD_CURSOR");
        assertThat(trader.closeReason).contains("shard 0 lies ahead");
        assertThat(ofALaterEra.answers).containsExactly("close BAD_CURSOR");
        assertThat(watcher.answers).last().asString().startsWith("invalid");
        assertThat(watcher.closed).isFalse();
    }

    @Test
    void aCursorWaitsWhileNoSecondSiteSaysHowFarTheShardHasCome() {
        venue.shard.in(NORTH).loop.pause();
        local.isAlone = true;
        RawClient client = venue.logOn(1, new Cursor(0, 500, 0));
        venue.run(5000);

        assertThat(client.closed).isFalse();
    }

    @Test
    void aCrowdSharesItsCatchUp() {
        for (int round = 0; round < 100; round++) {
            for (int session = 1; session <= 60; session++) {
                venue.restElsewhere(session, session + "-" + round + "-", 1);
            }
        }
        venue.run(50);
        var clients = new ArrayList<RawClient>();
        for (int session = 1; session <= 60; session++) {
            clients.add(venue.connect());
            clients.get(session - 1).logOn(TestVenue.KEY, session, new Cursor(0, session, 0));
            venue.world.runFor(1000);
        }
        venue.run(200);

        clients.forEach(client -> assertThat(client.reportNumbers).isEqualTo(numbers(1, 100)));
        int pagesInHistory = venue.shard.length / (16 << 10);
        assertThat(local.pagesRead).isLessThan(10 * pagesInHistory);
    }

    @Test
    void aClientThatIsFarBackStillGetsAnswers() {
        venue.restElsewhere(1, "old", 1000);
        venue.run(50);
        local.failures = Integer.MAX_VALUE;
        RawClient client = venue.logOn(1, START);
        client.submit(sell("now", 1, 100));
        venue.run(5);
        assertThat(client.answers).containsExactly("repeat now RESTED #1001");
        assertThat(client.originals).isOne();
        client.submit(sell("now", 1, 100));
        venue.run(5);
        assertThat(client.answers).hasSize(2);
        assertThat(client.originals).isOne();

        local.failures = 0;
        venue.run(200);
        assertThat(client.reportNumbers).isEqualTo(numbers(1, 1001));
    }

    @Test
    void anAttemptWhoseReportIsOutOfReachEndsAsUnknown() {
        RawClient client = venue.logOn(1);
        local.failures = Integer.MAX_VALUE;
        venue.shard.in(NORTH).swallowing = true;
        Action mine = sell("mine", 1, 100);
        client.submit(mine);
        venue.run(5);

        // The ack comes while the client is backed up, and leaves the gateway's memory before it has drained.
        venue.restElsewhere(1, "before", 150);
        venue.shard.sequence(venue.shard.in(NORTH).swallowed.get(0));
        venue.restElsewhere(2, "after", 2000);
        venue.run(1600);
        assertThat(client.answers).endsWith("unknown 1");
    }

    @Test
    void aReportThatComesLateIsItsAttemptsOnlyAnswer() {
        RawClient client = venue.logOn(1);
        venue.shard.in(NORTH).swallowing = true;
        Action mine = sell("mine", 1, 100);
        client.submit(mine);
        venue.run(5);

        venue.restElsewhere(1, "before", 150);
        venue.shard.sequence(venue.shard.in(NORTH).swallowed.get(0));
        venue.shard.lead(SOUTH);
        venue.run(1600);
        assertThat(client.answers).hasSize(151).endsWith("mine RESTED #151");
    }

    @Test
    void aSweepFarLargerThanAnyBacklogDropsNoHealthyReader() {
        int fills = 100_000;
        venue.world.network().setWindow(64 << 10);
        RawClient watcher = venue.logOn(0);
        watcher.subscribe(false, List.of());
        RawClient maker = venue.logOn(1);
        RawClient taker = venue.logOn(2);
        venue.restElsewhere(1, "m", fills);
        taker.submit(buy("b", fills, 100));
        venue.world.runUntil(
                () -> maker.answers.size() == 2 * fills
                        && taker.reportNumbers.size() > fills
                        && watcher.sequences.size() > fills,
                20_000 * TestVenue.MS);

        assertThat(maker.reportNumbers).isEqualTo(numbers(1, 2L * fills));
        assertThat(taker.reportNumbers).isEqualTo(numbers(1, fills + 1));
        assertThat(taker.answers).endsWith("b took BUY 1@100 left 0 fill 99999");
        assertThat(watcher.sequences).isEqualTo(numbers(1, fills + 1));
        assertThat(watcher.book).isEmpty();
    }

    @Test
    void aReaderThatStopsIsDroppedAndLosesNothing() {
        venue.world.network().setWindow(16 << 10);
        RawClient stuck = venue.logOn(1);
        RawClient healthy = venue.logOn(2);
        stuck.loop.pause();
        venue.restElsewhere(1, "m", 2000);
        venue.run(50);
        healthy.submit(sell("h", 1, 100));
        venue.run(5);
        assertThat(healthy.answers).containsExactly("h RESTED #2001");
        venue.run(5500);
        stuck.loop.resume();
        venue.run(100);
        assertThat(stuck.closed).isTrue();

        int received = stuck.reportNumbers.size();
        RawClient again = venue.logOn(1, new Cursor(0, stuck.reportCursor.position(), received));
        venue.run(200);
        assertThat(stuck.reportNumbers).isEqualTo(numbers(1, received));
        assertThat(again.reportNumbers).isNotEmpty().isEqualTo(numbers(received + 1, 2000));
    }

    @Test
    void theGatewayLeavesItsLocalReplicaOnlyWhileThatIsUnwell() {
        RawClient client = venue.logOn(1);
        ScriptedReplica north = venue.shard.in(NORTH);
        List<List<Runnable>> troubles = List.of(
                List.of(() -> local.stalled = true, () -> local.stalled = false),
                List.of(local.loop::pause, local.loop::resume),
                List.of(() -> local.become(Phase.RECOVERING, 3), () -> local.become(Phase.BACKUP, 3)));
        for (List<Runnable> trouble : troubles) {
            trouble.get(0).run();
            trade(client, 400);
            assertThat(north.isFollowed()).isTrue();
            trouble.get(1).run();
            trade(client, 400);
            assertThat(north.isFollowed()).isFalse();
            assertThat(local.isFollowed()).isTrue();
        }
        venue.run(10);

        assertThat(client.reportNumbers).isEqualTo(numbers(1, 240));
        assertThat(client.answers).hasSize(240);
    }

    @Test
    void westKeepsToItsOwnReplica() {
        var west = new TestVenue(Site.WEST);
        for (int i = 0; i < 1000; i++) {
            west.restElsewhere(1, i + "-", 1);
            west.run(1);
        }

        assertThat(west.world.logs().toString())
                .contains("following west")
                .doesNotContain("following north", "following south");
    }

    private void trade(RawClient client, int ms) {
        for (int i = 0; i < ms / 10; i++) {
            client.submit(sell("t" + venue.world.nowNs(), 1, 100));
            venue.run(10);
        }
    }
}
