package halyard.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fakeruntime.KnownBug;
import halyard.orders.Site;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A request for cancel-on-disconnect covers what it has seen, and only a client's own message renews it. */
final class SeenGuardTest extends PlainScenario {
    @ParameterizedTest
    @CsvSource({"true, false", "false, true", "true, true"})
    void aDeadClientTakesNothingFromItsSuccessor(boolean deadOneShares, boolean successorShares) {
        PlainClient dead = guarded(deadOneShares ? share(Site.NORTH) : logOn(Site.NORTH));
        order(dead, "old");
        dead.stopPinging();

        PlainClient successor = successorShares ? share(Site.SOUTH) : logOn(Site.SOUTH);
        order(successor, "new");
        run(4000);

        assertThat(cancelsHeardBy(successor)).isEmpty();
    }

    @Test
    void oneThatLivesTakesItsOwnBackHoweverBusyTheOtherIs() {
        PlainClient living = guarded(share(Site.NORTH));
        order(living, "own");
        PlainClient busy = share(Site.SOUTH);
        for (int i = 0; i < 60; i++) {
            order(busy, "other" + i);
            if (i == 40) {
                living.close();
            }
            run(50);
        }

        assertThat(cancelsHeardBy(busy)).containsExactly("own");
    }

    @Test
    void norDoAnothersLaterOrdersOutdateARequestFromACut() {
        PlainClient busy = share(Site.SOUTH);
        order(busy, "first");
        overHttp("http");
        PlainClient asker = share(Site.WEST);
        cutOffWest();
        guarded(asker).close();
        order(busy, "second");

        heal();

        assertThat(cancelsHeardBy(busy)).containsExactly("http");
    }

    @Test
    void askingAgainCoversWhatHasComeSince() {
        PlainClient asker = guarded(share(Site.NORTH));
        PlainClient other = share(Site.SOUTH);
        order(other, "later");
        run(100);

        guarded(asker).close();
        run(1000);

        assertThat(cancelsHeardBy(other)).containsExactly("later");
    }

    /** Its gateway hears nothing of what the first has done. */
    @Test
    void aSecondRequestFromOneCoreFollowsItsFirst() {
        PlainClient watcher = share(Site.SOUTH);
        overHttp("http");
        PlainClient asker = share(Site.WEST);
        asker.cancelOnDisconnect(60_000);
        run(5);

        asker.cancelOnDisconnect(500);
        asker.close();
        run(2000);

        assertThat(cancelsHeardBy(watcher)).containsExactly("http");
    }

    @Test
    void aLogonThatAwaitsItsRankTakesNothingFromALaterHolder() {
        cutOffWest();
        var unranked =
                new PlainClient(venue, Site.WEST, Site.COUNT + 5, 1, OptionalLong.of(0), each -> each.reachable = true);
        run(1100);
        guarded(unranked);
        PlainClient holder = logOn(Site.NORTH);
        order(holder, "new");
        overHttp("http");

        heal();

        assertThat(unranked.isOpen()).isFalse();
        assertThat(cancelsHeardBy(holder)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSharerThatAsksAndLeavesAtOnceCoversTheLastHoldersOrders(boolean inACut) {
        logOnWithOrder(Site.WEST).close();
        PlainClient watcher = share(Site.SOUTH);
        PlainClient sharer = share(Site.WEST);
        if (inACut) {
            cutOffWest();
        }

        sharer.cancelOnDisconnect(500);
        sharer.close();
        run(3000);
        heal();

        assertThat(cancelsHeardBy(watcher)).containsExactly("order");
    }

    /** The gateway may read of the order before it reads the request. */
    @Test
    void aRequestThatWaitedInAFrozenGatewayHasNotSeenWhatCameMeanwhile() {
        PlainClient asker = share(Site.WEST);
        PlainClient later = share(Site.NORTH);
        SimulatedGateway west = venue.gateway(Site.WEST);
        west.loop().pause();
        run(100);
        order(later, "first");
        asker.cancelOnDisconnect(500);
        asker.close();
        run(50);
        order(later, "second");

        west.loop().resume();
        run(3000);

        assertThat(cancelsHeardBy(later)).isEmpty();
    }

    /** It waits in a frozen gateway, or on its way there. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClosedSharersOrderInDoubtLeavesAGuardThatWasConfirmedSince(boolean waitsInTheGateway) {
        PlainClient sharer = share(Site.WEST);
        PlainClient next = share(Site.NORTH);
        PlainClient watcher = share(Site.SOUTH);
        if (waitsInTheGateway) {
            venue.gateway(Site.WEST).loop().pause();
        } else {
            network.setDelay(sharer.zone, WEST, 300 * SimulatedVenue.MS, 0);
        }
        sharer.buy("late");
        sharer.close();
        order(guarded(next), "own");
        assertThat(next.guarded).isTrue();
        next.close();
        run(20);

        if (waitsInTheGateway) {
            venue.gateway(Site.WEST).loop().resume();
        }
        run(3000);

        assertThat(watcher.heard).containsExactly("own RESTED", "late RESTED", "own DISCONNECT");
    }

    @Test
    void anAmendmentWithTheOptionTiesItsOrder() {
        PlainClient asker = guarded(share(Site.NORTH));
        PlainClient other = share(Site.SOUTH);
        order(other, "amended");
        order(other, "untouched");

        asker.replace("amendment", "amended");
        asker.awaitAnswer("amendment");
        asker.close();
        run(1000);

        assertThat(cancelsHeardBy(other)).containsExactly("amended");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theSidesThatAQuoteKeepsBecomeItsOwn(boolean lastHasOption) {
        PlainClient other = share(Site.SOUTH);
        PlainClient asker = guarded(share(Site.NORTH));
        order(other, "unseen");
        run(1000);
        (lastHasOption ? other : asker).quote("first");
        run(100);
        (lastHasOption ? asker : other).quote("last");
        run(100);

        asker.close();
        run(1000);

        assertThat(cancelsHeardBy(other)).hasSize(lastHasOption ? 2 : 0).doesNotContain("unseen");
    }

    @Test
    void aStaleRequestStillCoversTheUntiedOrdersThatItHadSeen() {
        PlainClient watcher = share(Site.SOUTH);
        PlainClient other = guarded(share(Site.NORTH));
        order(watcher, "seen");
        run(1000);
        PlainClient stale = share(Site.WEST);
        cutOffWest();
        guarded(stale).close();
        other.close();
        run(2000);
        overHttp("later");

        heal();

        assertThat(cancelsHeardBy(watcher)).containsExactly("seen");
    }

    @ParameterizedTest
    @ValueSource(strings = {"set", "released", "run out"})
    void aNewHoldersLateRequestOverrulesNothingThatSharersDidAfterIt(String decision) {
        PlainClient watcher = share(Site.SOUTH);
        PlainClient late = logOn(Site.WEST);
        cutOffWest();
        guarded(late).close();
        run(2000);
        PlainClient sharer = share(Site.NORTH);
        switch (decision) {
            case "set" -> sharer.cancelOnDisconnect(600_000);
            case "released" -> order(sharer, "untied");
            default -> guarded(sharer);
        }
        run(150);
        sharer.close();
        run(1000);
        overHttp("http");

        heal();

        assertThat(watcher.heard).contains("http RESTED");
        assertThat(cancelsHeardBy(watcher)).isEmpty();
    }

    @Test
    void norAnEarlierHoldersGuardThatRanOutOverItsOrders() {
        PlainClient watcher = share(Site.SOUTH);
        PlainClient earlier = logOn(Site.NORTH);
        PlainClient late = logOn(Site.WEST);
        cutOffWest();
        guarded(late).close();
        order(guarded(earlier), "tied");
        earlier.close();
        run(2000);
        overHttp("http");

        heal();

        assertThat(cancelsHeardBy(watcher)).containsExactly("tied");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewHoldersLateRequestOverrulesAnEarlierHolder(boolean hasReleased) {
        PlainClient watcher = share(Site.SOUTH);
        PlainClient earlier = logOn(Site.NORTH);
        PlainClient late = logOn(Site.WEST);
        cutOffWest();
        guarded(late).close();
        if (!hasReleased) {
            earlier.cancelOnDisconnect(600_000);
        }
        order(earlier, "old");
        overHttp("http");

        heal();

        assertThat(cancelsHeardBy(watcher)).containsExactlyInAnyOrder("old", "http");
    }

    @ParameterizedTest
    @ValueSource(strings = {"asks", "releases", "asks in the same message"})
    void butNotWhatASharerDidBeforeThatHolder(String deed) {
        PlainClient watcher = share(Site.SOUTH);
        PlainClient earlier = logOn(Site.NORTH);
        PlainClient late = logOn(Site.WEST);
        cutOffWest();
        guarded(late).close();
        run(2000);
        PlainClient sharer = share(Site.NORTH);
        if (deed.equals("asks in the same message")) {
            earlier.cancelOnDisconnect(600_000);
        }
        sharer.cancelOnDisconnect(600_000);
        order(sharer, "sharers");
        sharer.close();
        if (deed.equals("asks")) {
            earlier.cancelOnDisconnect(600_000);
        } else if (deed.equals("releases")) {
            order(earlier, "untied");
        }
        run(500);

        heal();

        assertThat(cancelsHeardBy(watcher)).allMatch("untied"::equals);
    }

    @Test
    void aCoresOwnRequestDoesNotPutItsNextSharerBehindAHolder() {
        PlainClient watcher = share(Site.SOUTH);
        PlainClient sharer = share(Site.WEST);
        sharer.cancelOnDisconnect(600_000);
        run(200);
        cutOffWest();
        guarded(sharer).close();
        run(2000);
        logOn(Site.NORTH).barrier("barrier", 0);
        overHttp("http");

        heal();

        assertThat(watcher.heard).containsExactly("http RESTED");
    }

    @Test
    void anEarlierSharerReleasesNothingAfterAHoldersBarrier() {
        PlainClient earlier = share(Site.SOUTH);
        PlainClient client = guarded(share(Site.NORTH));
        logOn(Site.NORTH).barrier("barrier", 0);
        run(100);
        order(client, "own");
        client.close();

        order(earlier, "untied");
        run(1000);

        assertThat(cancelsHeardBy(earlier)).containsExactly("own");
    }

    @Test
    void norOnceAnOrderHasTakenTheGuardBack() {
        PlainClient earlier = share(Site.SOUTH);
        PlainClient client = guarded(logOn(Site.NORTH));
        client.stopPinging();
        order(share(Site.NORTH), "release");
        order(client, "own");
        run(300);
        assertThat(client.guarded).isTrue();
        client.close();

        order(earlier, "untied");
        run(1000);

        assertThat(cancelsHeardBy(earlier)).containsExactly("own");
    }

    @Test
    void butAnEarlierLogonWithANewGenerationDoes() {
        PlainClient holder = logOn(Site.SOUTH);
        PlainClient client = guarded(share(Site.NORTH));
        order(client, "own");
        client.close();

        order(holder, "untied");
        run(1000);

        assertThat(cancelsHeardBy(holder)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSuccessorThatLogsOnAtALaggingGatewayReleases(boolean isFrozen) {
        PlainClient watcher = share(Site.SOUTH);
        PlainClient client = share(Site.NORTH);
        if (isFrozen) {
            venue.gateway(Site.WEST).loop().pause();
        } else {
            cutOffWest();
        }
        run(100);
        client.cancelOnDisconnect(10_000);
        order(client, "own");
        client.close();
        run(1000);
        var successor = new PlainClient(
                venue, Site.WEST, Site.COUNT + 5, 1, OptionalLong.of(0), true, each -> each.reachable = true);
        run(500);
        if (isFrozen) {
            venue.gateway(Site.WEST).loop().resume();
        }
        heal();

        order(successor, "new");
        run(6000);

        assertThat(cancelsHeardBy(watcher)).isEmpty();
    }

    /** Its first order follows its logon into the silence, as a closed sharer's might. It sends that again if it is rejected. */
    @ParameterizedTest
    @CsvSource({"true, 300", "true, 1000", "false, 200", "false, 1000"})
    void evenIfItsFirstOrderIsReadInTheSilence(boolean isFrozen, int restOfSilenceMs) {
        PlainClient watcher = share(Site.SOUTH);
        PlainClient client = share(Site.NORTH);
        if (isFrozen) {
            venue.gateway(Site.WEST).loop().pause();
        } else {
            cutOffWest();
        }
        client.cancelOnDisconnect(5000);
        order(client, "own");
        client.close();
        run(50);
        var successor = new PlainClient(venue, Site.WEST, Site.COUNT + 5, 1, OptionalLong.of(0), true, each -> {
            each.reachable = true;
            each.buy("new");
        });
        run(restOfSilenceMs);
        if (isFrozen) {
            venue.gateway(Site.WEST).loop().resume();
        }
        network.heal();

        run(2500);
        if (!watcher.heard.contains("new RESTED")) {
            successor.buy("new");
        }
        run(6000);

        assertThat(watcher.heard).containsExactly("own RESTED", "new RESTED");
    }

    @Test
    @KnownBug("successor-at-lagging-gateway-releases-nothing")
    void orIfTheGatewayIsOnlyAMomentBehind() {
        PlainClient client = share(Site.NORTH);
        network.setDelay(NORTH, WEST, 80 * SimulatedVenue.MS, 0);
        network.setDelay(Site.SOUTH.ordinal(), WEST, 80 * SimulatedVenue.MS, 0);
        run(1000);
        client.cancelOnDisconnect(3000);
        order(client, "own");
        client.close();

        PlainClient successor = share(Site.WEST);
        order(successor, "new");
        run(6000);

        assertThat(cancelsHeardBy(successor)).isEmpty();
    }

    @Test
    void oneThatLoggedOnThereBeforeTheCutDoesNot() {
        PlainClient earlier = share(Site.WEST);
        PlainClient client = share(Site.NORTH);
        run(200);
        cutOffWest();
        client.cancelOnDisconnect(10_000);
        order(client, "own");
        client.close();
        run(1000);
        heal();

        order(earlier, "new");
        run(6000);

        assertThat(cancelsHeardBy(earlier)).containsExactly("own");
    }

    private PlainClient guarded(PlainClient client) {
        client.cancelOnDisconnect(500);
        run(150);
        return client;
    }

    private void overHttp(String id) {
        buyOverHttp(id);
        run(200);
    }

    private static void order(PlainClient client, String id) {
        client.buy(id);
        assertThat(client.awaitAnswer(id)).endsWith("RESTED");
    }

    private static List<String> cancelsHeardBy(PlainClient client) {
        return client.heard.stream()
                .filter(line -> line.endsWith(" DISCONNECT"))
                .map(line -> line.substring(0, line.indexOf(' ')))
                .toList();
    }

    private void cutOffWest() {
        network.cut(WEST, NORTH);
        network.cut(WEST, Site.SOUTH.ordinal());
    }

    private void heal() {
        network.heal();
        run(6000);
    }
}
