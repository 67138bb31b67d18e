package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.fix.TestVenue.ACME_KEY;
import static halyard.orders.Site.SOUTH;
import static halyard.orders.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A session logs on between two shards' overrides. */
class ShardsResumedApartTest {
    @TempDir
    Path folder = Path.of("");

    @Test
    void itIsLoggedOutToBeToldOfTheSecondCut() {
        try (var venue = new TestVenue(folder);
                RawClient between = logOnAfterTheFirstCut(venue, false)) {
            resumeTheSecondShard(venue);

            between.next().has("35=5").says("resumed a shard");
            try (RawClient after = logOn(venue)) {
                after.next().has("35=B|20034=0");
                after.next().has("35=B|20034=1");
            }
        }
    }

    @Test
    void itIsNotToldAgainOfTheCutThatItHasConfirmed() {
        try (var venue = new TestVenue(folder)) {
            logOnAfterTheFirstCut(venue, true).logOut();
            resumeTheSecondShard(venue);

            try (RawClient after = logOn(venue)) {
                after.next().has("35=B|20034=1");
                after.expectNothingMore();
            }
            try (var lostItsMarks = new RawClient(venue.address(SOUTH), 72)) {
                lostItsMarks.number = 9;
                lostItsMarks.logOn(ACME_KEY, "789=9|20037=Y").has("35=A|20031=Y");
                lostItsMarks
                        .next()
                        .has("35=B|20034=0|20003=" + venue.markOf(72, 0).position());
            }
        }
    }

    /** Era 1 is lost whole, as when a backup from before it is restored. Its News may have voided the first order. */
    @Test
    void afterALostEraAllIsVoidedAndAllThatStandsComesAgain() {
        try (var venue = new TestVenue(folder)) {
            RawClient before = logOn(venue);
            before.ask(order("a", 1, "S1", "buy", "1", "5")).has("150=0");
            before.logOut();
            venue.haltWithoutNorth();
            venue.stopEngine(WEST);
            venue.startEngine(WEST);
            venue.resumeShard(0, "--era", "2");
            venue.restartGateway(SOUTH);

            try (RawClient after = logOn(venue)) {
                after.next().has("35=B|20034=0|20035=2|20003=0");
                after.next().has("150=0|11=a");
            }
        }
    }

    private static RawClient logOnAfterTheFirstCut(TestVenue venue, boolean confirms) {
        RawClient before = logOn(venue);
        before.ask(order("a", 1, "S1", "buy", "1", "5")).has("150=0");
        before.ask(order("b", 1, "S2", "buy", "1", "5")).has("150=0");
        before.logOut();
        venue.haltWithoutNorth();
        venue.stopEngine(WEST);
        venue.startEngine(WEST);
        venue.resumeShard(0);
        venue.restartGateway(SOUTH); // One that knew the second shard's old era would end its sessions anyway.
        RawClient between = logOn(venue);
        between.confirms = confirms;
        between.next().has("35=B|20034=0");
        between.ask(order("d", 1, "S1", "buy", "1", "5")).has("150=0");
        return between;
    }

    /** A Logon has FirstLogon only once every shard answers the gateway. */
    private static void resumeTheSecondShard(TestVenue venue) {
        venue.resumeShard(1);
        for (int tries = 0; ; tries++) {
            assertThat(tries).isLessThan(30);
            try (var probe = new RawClient(venue.address(SOUTH), venue.newSession())) {
                if (probe.logOn(ACME_KEY, "141=Y").get(20033).equals("Y")) {
                    probe.ask(order("c", 2, "S2", "buy", "1", "5")).has("150=0");
                    return;
                }
            }
        }
    }

    private static RawClient logOn(TestVenue venue) {
        return RawClient.loggedOn(venue.address(SOUTH), ACME_KEY, 71);
    }
}
