package halyard.fix;

import static halyard.fix.RawClient.order;
import static halyard.fix.TestVenue.ACME_KEY;
import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;
import static halyard.orders.Site.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.session.FormerNotes;
import halyard.venue.Step;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Marks and claims, through listings, changes of accounts and resumes. */
class NotesTest {
    /** Its symbol picks the first shard. */
    private static final String LATER = "ZETA";

    @Test
    void aNameKeepsItsNumberAndACopyItsFillsWhenTheFirstShardGetsItsFirstInstrument(@TempDir Path folder) {
        try (var venue = TestVenue.withAnEmptyFirstShard(folder);
                var seller = venue.rival(SOUTH);
                var buyer = venue.trader(SOUTH)) {
            String number = numberOf(venue, "DESK");
            RawClient copy = client(venue, "99", "HALYARD-COPY");
            copy.logOn(ACME_KEY, "141=Y").has("35=A|20033=Y");
            copy.logOut();

            list(venue, seller);
            buyer.ask(order("b", 1, LATER, "buy", "1", "5")).has("150=0");
            buyer.next().has("150=F");

            assertThat(numberOf(venue, "DESK")).isEqualTo(number);
            try (var again = client(venue, "99", "HALYARD-COPY")) {
                again.logOn(ACME_KEY, "141=Y").has("35=A|20033=|20031=");
                again.next().has("150=0|11=b");
                again.next().has("150=F|11=b");
            }
        }
    }

    @Test
    void aClaimThatAnEarlierReleaseMadeAfterSuchAListingStands(@TempDir Path folder) {
        try (var venue = TestVenue.withAnEmptyFirstShard(folder);
                var seller = venue.rival(SOUTH)) {
            int first = LogonTest.homeOf("DESK");
            venue.keepNote(FormerNotes.ACCOUNT, 2, "~fix.1.n" + first, "~n.DESK");
            int instrument = list(venue, seller);
            venue.keepNote(FormerNotes.ACCOUNT, instrument, "~fix.1.n" + first, "~n." + first);
            venue.keepNote(FormerNotes.ACCOUNT, instrument, "~fix.1.n" + (first + 1), "~n.DESK");
            venue.copyNotes();

            assertThat(numberOf(venue, "DESK")).isEqualTo(Integer.toString(first + 1));
        }
    }

    @Test
    void notesAreFoundOnEitherAccountOnceTheLastHasAnOwner(@TempDir Path folder) {
        try (var venue = TestVenue.withEveryAccountOwned(folder)) {
            venue.rival(NORTH).close();
            int first = LogonTest.homeOf("DESK");
            venue.keepNote(FormerNotes.ACCOUNT, 1, "~fix.1.n" + first, "~n.OTHER");
            venue.keepNote(1, 1, "~fix.1.n" + (first + 1), "~n.THIRD");
            venue.keepNote(FormerNotes.ACCOUNT, 1, "~fix.1.71.1", "~1.0.0.5");
            venue.keepNote(1, 1, "~fix.1.71.1", "~1.0.0.7");
            venue.keepNote(1, 1, "~fix.1.72.1", "~1.0.0.5");
            venue.keepNote(FormerNotes.ACCOUNT, 1, "~fix.1.72.1", "~1.0.0.7");
            venue.copyNotes();

            assertThat(numberOf(venue, "DESK")).isEqualTo(Integer.toString(first + 2));
            for (String session : new String[] {"71", "72"}) {
                try (var client = client(venue, session, "HALYARD")) {
                    client.number = 9;
                    client.logOn(ACME_KEY, "789=1").has("35=A|20033=|789=7");
                }
            }
        }
    }

    @Test
    void aLogonThatMayNeedANoteIsRefusedUntilTheNotesAreCopied(@TempDir Path folder) {
        try (var venue = new TestVenue(folder)) {
            RawClient known = venue.trader(SOUTH);
            known.ask(order("a", 1, "S1", "buy", "1", "5")).has("150=0");
            known.ask(order("a", 1, "S2", "buy", "1", "5")).has("150=0");
            known.logOut();
            venue.keepNote(FormerNotes.ACCOUNT, 1, "~fix.1." + known.session + ".1", "~1.0.0.1");
            venue.keepNote(FormerNotes.ACCOUNT, 1, "~fix.1.71.1", "~1.0.0.5");
            venue.keepNote(FormerNotes.ACCOUNT, 1, "~fix.1.71.2", "~1.0.0.7");

            for (String sender : List.of("71", "DESK")) {
                try (var early = client(venue, sender, "HALYARD")) {
                    early.logOn(ACME_KEY, "141=Y").has("35=5").says("upgrade --finish");
                }
            }
            RawClient.loggedOn(venue.address(SOUTH), ACME_KEY, known.session).logOut();
            venue.copyNotes();
            venue.copyNotes();

            try (var old = client(venue, "71", "HALYARD");
                    var again = RawClient.loggedOn(venue.address(SOUTH), ACME_KEY, known.session)) {
                old.number = 9;
                old.logOn(ACME_KEY, "789=1").has("35=A|20033=|789=7");
                again.ask(order("b", 1, "S1", "buy", "1", "5")).has("11=b");
            }
        }
    }

    @Test
    void theOwnerOfTheLastAccountCanNeitherForgeNorReadANote(@TempDir Path folder) {
        try (var venue = TestVenue.withEveryAccountOwned(folder);
                var owner = venue.rival(NORTH);
                var other = venue.trader(NORTH)) {
            String mark = "~fix.1." + other.session + ".";
            String cancel = "35=F|55=S1|1=" + FormerNotes.ACCOUNT;

            owner.ask(cancel + "|41=x|11=" + mark + 2).has("35=j|380=0").says("the venue's");
            owner.ask(cancel + "|11=x|41=" + mark + 1).has("35=j|380=0").says("the venue's");
            owner.ask(order("a", FormerNotes.ACCOUNT, "S1", "buy", "1", "5")).has("150=0");
        }
    }

    @Test
    void afterAResetAShardThatWasAwayDoesNotHideUnansweredRequests(@TempDir Path folder) {
        try (var venue = new TestVenue(folder)) {
            venue.rival(NORTH).close();
            venue.keepNote(FormerNotes.ACCOUNT, 2, "~fix.1.71.1", "~1.0.0.8");
            venue.keepNote(FormerNotes.ACCOUNT, 1, "~fix.1.71.1", "~1.0.0.3");
            venue.copyNotes();

            try (var client = client(venue, "71", "HALYARD")) {
                client.number = 9;
                client.logOn(ACME_KEY, "789=1").has("35=A|789=3");
            }
        }
    }

    @Test
    void aShardWithoutAMarkIsReplayedIfAnotherHasOne(@TempDir Path folder) {
        try (var venue = new TestVenue(folder);
                var trader = venue.trader(NORTH);
                var copy = client(venue, "99", "HALYARD-COPY")) {
            venue.keepNote(FormerNotes.ACCOUNT, 1, "~fix.1.c99.1", "~1.0.0.1");
            venue.copyNotes();
            trader.ask(order("a", 1, "S2", "buy", "1", "5")).has("150=0");

            copy.logOn(ACME_KEY, "141=Y").has("35=A|20033=");
            copy.next().has("150=0|11=a");
        }
    }

    @Test
    void aSessionThatHasHadNoReportsOnAShardWithoutAMarkSkipsItsHistory(@TempDir Path folder) {
        try (var venue = new TestVenue(folder);
                var trader = venue.trader(NORTH);
                var client = client(venue, "71", "HALYARD")) {
            venue.keepNote(FormerNotes.ACCOUNT, 1, "~fix.1.71.1", "~1.0.0.1");
            venue.copyNotes();
            long earlier = Long.parseLong(
                    trader.ask(order("a", 1, "S2", "buy", "1", "5")).get(20003));

            client.logOn(ACME_KEY, "141=Y").has("35=A|20033=");

            assertThat(venue.markOf(71, 1).position()).isGreaterThanOrEqualTo(earlier);
            client.ask(order("b", 1, "S2", "buy", "1", "5")).has("150=0|20004=1");
        }
    }

    @Test
    void oneThatHasHadSomeOverAnotherInterfaceGetsThem(@TempDir Path folder) {
        try (var venue = new TestVenue(folder);
                var client = client(venue, "71", "HALYARD")) {
            venue.rival(NORTH).close();
            venue.keepNote(FormerNotes.ACCOUNT, 2, "~fix.1.71.1", "~1.0.0.1");
            venue.copyNotes();
            assertThat(venue.sendOrderOutsideFix(71)).isEqualTo("acked");

            client.logOn(ACME_KEY, "141=Y").has("35=A|20033=");
            client.next().has("150=0|55=S1|20004=1");
        }
    }

    @Test
    void aMarkTakesNoInstrumentsSequenceNumber(@TempDir Path folder) {
        try (var venue = new TestVenue(folder);
                var trader = venue.trader(NORTH)) {
            numberOf(venue, "DESK");

            trader.ask(order("a", 1, "S1", "buy", "1", "5")).has("150=0|20002=1");
        }
    }

    @Test
    void aShardThatWasAwayForAReplayAllIsReplayedAtTheNextLogon(@TempDir Path folder) {
        try (var venue = new TestVenue(folder)) {
            RawClient first = RawClient.loggedOn(venue.address(SOUTH), ACME_KEY, 71);
            first.ask(order("a", 1, "S2", "buy", "1", "5")).has("150=0");
            first.logOut();
            venue.restartEnginesWith(List.of(0));
            venue.trader(SOUTH).close();
            try (var replaying = client(venue, "71", "HALYARD")) {
                replaying.logOn(ACME_KEY, "141=Y|20030=Y").has("35=A");
            }
            venue.restartEnginesWith(List.of(0, 1));
            try (var other = venue.trader(SOUTH)) {
                other.ask(order("b", 1, "S1", "buy", "1", "5")).has("150=0");
                other.ask(order("b", 1, "S2", "buy", "1", "5")).has("150=0");
            }

            try (var again = RawClient.loggedOn(venue.address(SOUTH), ACME_KEY, 71)) {
                again.ask(order("c", 1, "S2", "buy", "1", "5")).has("150=0|11=a|97=Y");
            }
        }
    }

    @Test
    void aNameLogsOnAgainWhileTheFirstShardIsAway(@TempDir Path folder) {
        try (var venue = new TestVenue(folder)) {
            try (var other = venue.trader(SOUTH)) {
                other.ask(order("a", 1, "S1", "buy", "1", "5")).has("150=0");
                other.ask(order("a", 1, "S2", "buy", "1", "5")).has("150=0");
            }
            String number = numberOf(venue, "DESK");
            venue.restartEnginesWith(List.of(1));
            venue.trader(SOUTH).close();

            assertThat(numberOf(venue, "DESK")).isEqualTo(number);
        }
    }

    @Test
    void aResumeIsToldAtEveryLogonUntilOneIsConfirmed(@TempDir Path folder) {
        try (var venue = new TestVenue(folder)) {
            RawClient.loggedOn(venue.address(SOUTH), ACME_KEY, 71).logOut();
            venue.resumeWithoutNorth();
            venue.trader(SOUTH).close();

            try (var broken = client(venue, "71", "HALYARD")) {
                broken.logOn(ACME_KEY, "141=Y").has("35=A|20031=Y");
            }
            RawClient told = client(venue, "71", "HALYARD");
            told.logOn(ACME_KEY, "141=Y|20037=Y").has("35=A|20031=Y");
            told.next().has("35=B|148=HistoryChanged|20034=0|20035=1|20036=0");
            told.next().has("35=B|20034=1");
            told.logOut();
            try (var later = client(venue, "71", "HALYARD");
                    var lostItsMarks = client(venue, "72", "HALYARD");
                    var fresh = client(venue, "73", "HALYARD")) {
                later.logOn(ACME_KEY, "141=Y").has("35=A|20031=");
                lostItsMarks.number = 9;
                lostItsMarks.logOn(ACME_KEY, "789=9").has("35=A|20031=Y|20033=");
                fresh.logOn(ACME_KEY, "141=Y").has("35=A|20031=|20033=Y");
            }
        }
    }

    @Test
    void aNameThatAResumeGaveUpIsForgottenThoughNoSessionSawTheResume(@TempDir Path folder) {
        try (var venue = new TestVenue(folder)) {
            RawClient before = venue.trader(SOUTH);
            before.ask(order("a", 1, "S1", "buy", "1", "5")).has("150=0");
            venue.stopEngine(WEST);
            before.ask("35=G|11=r|41=a|1=1|55=S1|54=1|38=2|40=2|44=5").has("150=5");
            before.logOut();
            venue.resumeFromWest();

            try (var after = sessionKnownToBeNew(venue);
                    var other = sessionKnownToBeNew(venue)) {
                after.ask(order("r", 1, "S1", "buy", "3", "4")).has("150=0");
                other.ask("35=F|11=c|41=r|1=1|55=S1").has("150=4|20010=r");
            }
        }
    }

    /** While a shard is late, a session may have been there before the resume, and so is told of the cut. */
    private static RawClient sessionKnownToBeNew(TestVenue venue) {
        for (int tries = 0; tries < 30; tries++) {
            venue.trader(SOUTH).close(); // The port is open again.
            var client = new RawClient(venue.address(SOUTH), venue.newSession());
            if (client.logOn(ACME_KEY, "141=Y|20037=Y").get(20033).equals("Y")) {
                return client;
            }
            client.close();
        }
        throw new AssertionError("no logon reached every shard");
    }

    @Test
    void aClaimThatIsThereIsReadWithoutAPrimary(@TempDir Path folder) {
        try (var venue = new TestVenue(folder)) {
            venue.rival(NORTH).close();
            int first = LogonTest.homeOf("DESK");
            venue.keepNote(FormerNotes.ACCOUNT, 1, "~fix.1.n" + first, "~n.DESK");
            venue.copyNotes();
            try (var beside = venue.trader(SOUTH)) {
                beside.ask(order("a", 1, "S1", "buy", "1", "5")).has("150=0");
                venue.stopEngine(NORTH);
                venue.stopEngine(WEST);
                RawClient.pause(1500);

                try (var numbered = client(venue, Integer.toString(first), "HALYARD")) {
                    numbered.logOn(ACME_KEY, "141=Y").has("35=5").says("was given to a name");
                }
            }
        }
    }

    /** Returns the new instrument's ID once an offer rests on it. */
    private static int list(TestVenue venue, RawClient seller) {
        int id = venue.operator().list(LATER, Step.parse("1"), Step.parse("1")).id();
        assertThat(id).as("on the first shard").isOdd();
        for (int tries = 0;
                !seller.ask(order("s", 200, LATER, "sell", "1", "5")).get(150).equals("0");
                tries++) {
            assertThat(tries).isLessThan(100);
            RawClient.pause(50);
        }
        return id;
    }

    private static String numberOf(TestVenue venue, String name) {
        RawClient client = client(venue, name, "HALYARD");
        String number = client.logOn(ACME_KEY, "141=Y").has("35=A").get(20011);
        client.logOut();
        return number;
    }

    private static RawClient client(TestVenue venue, String sender, String target) {
        var client = new RawClient(venue.address(SOUTH), 0);
        client.sender = sender;
        client.target = target;
        return client;
    }
}
