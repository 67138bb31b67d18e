package halyard.cli;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.admin.ReplicaLink;
import halyard.admin.VenueOperator;
import halyard.admin.Wait;
import halyard.orders.KeyRole;
import halyard.orders.Site;
import halyard.testbed.ClusterFolder;
import halyard.testbed.ClusterPlan;
import halyard.venue.Venue;
import halyard.venue.VenueFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An operator's command acts on what it names, and says truly what it did. Real processes. */
@Timeout(120)
@SuppressWarnings("NullAway.Init") // JUnit sets the field.
class OperatorCommandsTest {
    private static final String NEWCO = "\n[[instrument]]\nid = 2401\nsymbol = \"NEWCO\"\n";

    @TempDir
    static Path folder;

    /** The long timeout keeps a replica that is cut off from knowing it, as if it only lagged. */
    @BeforeAll
    static void start() throws IOException {
        ClusterFolder.openOrCreate(folder, new ClusterPlan(2, null, null, null).onFreePorts());
        Files.writeString(
                venueFile(),
                Files.readString(venueFile())
                        .replaceFirst("warm_up_seconds = .*", "warm_up_seconds = 0")
                        .replaceFirst("takeover_timeout_ms = .*", "takeover_timeout_ms = 4000")
                        .replace("\"firm-7\"", "\"acme\"")
                        .replace("\"firm-8\"", "\"ACME\""));
        Run.of("up", "--dir", folder).succeeds();
    }

    @AfterAll
    static void stop() {
        Run.of("down", "--dir", folder);
    }

    @Test
    void aFirmIsFoundByItsExactNameFirst() {
        run("firm block ACME", venueFile()).succeeds();
        run("firm block Acme", venueFile()).failsWith("it has acme; it has ACME; nothing was changed");

        assertThat(run("firm show", venueFile()).succeeds())
                .containsPattern("acme .* open")
                .containsPattern("ACME .* blocked");
    }

    @Test
    void theShardsInReachObeyThoughAnotherIsDown() throws IOException {
        Path file = copyOfVenueFile("shard 1 down.toml", OperatorCommandsTest::withShardOneOutOfReach);

        run("auction corridors --all --seconds 60", file).failsWith("1 of 2 shards failed, and the others obey");
        run("auction call --all --kind reopening --seconds 600", file)
                .failsWith("1 of 2 shards failed, and the others obey");
        run("auction uncross --all", file).failsWith("1 of 2 shards failed, and the others obey");
        run("instrument halt --all", file).failsWith("1 of 2 shards failed, and the others obey");
        run("instrument cancel-only I0003 I0004", file).failsWith("1 of 2 shards failed, and the others obey");
        run("instrument limits ELSEWHERE I0007 --max-quantity 77", file).failsWith("the instruments shown obey");
        run("firm rate FIRM-3 77", file).failsWith("1 of 2 shards failed, and the others obey");
        assertThat(run("instrument show I0007", venueFile()).succeeds()).containsPattern("I0007 .* 77 ");
        assertThat(run("firm show", venueFile()).succeeds()).containsPattern("firm-3 .* 77/s,none");
        run("end-of-day", file).failsWith("run: halyard end-of-day --venue '" + file + "' --shard 1");

        assertThat(run("instrument show I0001 I0003", venueFile()).succeeds())
                .containsPattern("I0001 .* halted")
                .containsPattern("I0003 .* cancel-only");
    }

    @Test
    void anOldRevocationDoesNotMakeAnApplyNeedEveryShard() throws IOException {
        String digest = VenueFile.read(venueFile()).firms().get(5).keyDigests().get(0);
        run("key revoke firm-6 " + digest, venueFile()).succeeds();
        Path file = copyOfVenueFile(
                "more accounts.toml",
                text -> withShardOneOutOfReach(text)
                        .replace(
                                "first_account = 1\nlast_account = 225000",
                                "accounts = ['1-225000', '2000001-2000500']"));

        Run.of("venue", "apply", file).succeeds();

        assertThat(run("firm show", venueFile()).succeeds()).contains("1-225000,2000001-2000500");
    }

    @Test
    void onlyACommandThatChangedNothingExitsWithOne() throws IOException {
        Path file = copyOfVenueFile("half.toml", OperatorCommandsTest::withShardOneOutOfReach);

        assertThat(run("instrument halt I0022", file).status()).isEqualTo(1);
        assertThat(run("end-of-day --shard 1", file).status()).isEqualTo(1);
        assertThat(run("instrument halt I0021 I0022", file).status()).isEqualTo(5);
        assertThat(run("firm rate firm-4 9", file).status()).isEqualTo(5);
        assertThat(run("end-of-day", file).status()).isEqualTo(5);
        run("firm rate firm-4 none", file).failsWith("'halyard firm show' tells");
    }

    @Test
    void closingAndOpeningTheVenueLeavesAHaltedInstrumentHalted() {
        run("instrument halt I0031", venueFile()).succeeds();

        run("instrument cancel-only --all", venueFile()).succeeds();
        String said = run("instrument open --all", venueFile()).succeeds();

        assertThat(run("instrument show I0031 I0033", venueFile()).succeeds())
                .containsPattern("I0031 .* halted")
                .containsPattern("I0033 .* open");
        assertThat(said).contains("I0031 stays halted");
    }

    @Test
    void anInstrumentThatOnlyTheFileHasGetsNoSettingUnlessItIsListed() throws IOException {
        Path file = copyOfVenueFile(
                "draft.toml",
                text -> text + NEWCO + NEWCO.replace("2401", "2402").replace("CO", "ER"));

        int listed =
                new VenueOperator(VenueFile.read(venueFile())).instruments().size();

        assertThat(run("instrument cancel-only --all", file).succeeds())
                .contains("Instruments changed: " + listed + ".", "only the venue file has them: 2.");
        assertThat(run("instrument show NEWCO", file).succeeds()).containsPattern("NEWCO .* unlisted");
        run("instrument halt NEWCO", file).succeeds();
        run("instrument list NEWER --tick 1 --lot 1", file).succeeds();

        assertThat(run("instrument show NEWCO NEWER", venueFile()).succeeds())
                .containsPattern("NEWCO +2401 .* halted")
                .containsPattern("NEWER +2402 .* open");
    }

    @Test
    void norAnyAuctionOrRiskLimit() throws IOException {
        Path file = copyOfVenueFile(
                "plan.toml",
                text -> text
                        + NEWCO.replace("2401", "2411").replace("NEWCO", "PLAN")
                        + NEWCO.replace("2401", "2412").replace("NEWCO", "RISKY"));

        run("auction corridors --all --seconds 77", file).succeeds();
        run("auction corridors PLAN --reference 500", file).succeeds();
        run("risk remove-limit firm-1 --symbol RISKY", file).succeeds();

        assertThat(run("auction show PLAN RISKY", venueFile()).succeeds())
                .contains("500")
                .doesNotContain("77");
    }

    @Test
    void aKeyIsRevokedThoughTheFileCannotBeEdited() throws IOException {
        String digest = VenueFile.read(venueFile())
                .firms()
                .get(4)
                .keys()
                .getOrDefault(KeyRole.TRADING, List.of())
                .get(0);
        Path noRoomForADraft = copyOfVenueFile("v".repeat(255), text -> text);

        assertThat(run("key revoke firm-5 " + digest, noRoomForADraft).status()).isNotZero();

        assertThat(new VenueOperator(VenueFile.read(venueFile()))
                        .directory()
                        .glance()
                        .isRevoked(digest))
                .isTrue();
    }

    @Test
    void aLevelIsInForceThoughOneEngineIsDown() throws IOException {
        Venue venue = VenueFile.read(venueFile());
        Path file = copyOfVenueFile("no west.toml", text -> outOfReach(text, venue, Site.WEST));

        assertThat(run("upgrade", file).succeeds()).contains("is in force");
    }

    @Test
    void aReplicaThatLagsWithoutKnowingItGivesNoRulesAndDoesNotPassForCurrent() throws IOException {
        Venue venue = VenueFile.read(venueFile());
        Path onlyWest = copyOfVenueFile(
                "west.toml", text -> outOfReach(outOfReach(text, venue, Site.NORTH), venue, Site.SOUTH));
        Run.of("fault", "isolate", "west", "--dir", folder).succeeds();
        try {
            run("instrument limits I0005 --max-quantity 10", venueFile()).succeeds();

            Run export =
                    JournalCommandTest.journal("controls", folder.resolve("data/west-engine"), "--venue", onlyWest);
            assertThat(export.status()).as(export.err()).isEqualTo(4);
            assertThat(ReplicaLink.rules(venue, 0, Site.WEST)).isNull();
        } finally {
            Run.of("fault", "heal", "--dir", folder).succeeds();
        }
        assertThat(Wait.until(Duration.ofSeconds(60), () -> ReplicaLink.rules(venue, 0, Site.WEST) != null))
                .isTrue();
    }

    private static String outOfReach(String text, Venue venue, Site site) {
        return text.replace(
                "address = \"" + venue.replicaAddress(0, site) + "\"",
                "address = \"" + unusedAddress(venue, site) + "\"");
    }

    private static String withShardOneOutOfReach(String text) {
        Venue venue = VenueFile.read(venueFile());
        var changed = new StringBuilder(text.replace("shards = [0, 1]", "shards = [0]"));
        for (Site site : Site.values()) {
            changed.append("\n[[engine]]\nname = \"%s-2\"\nsite = \"%s\"\naddress = \"%s\"\nshards = [1]\n"
                    .formatted(site, site, unusedAddress(venue, site)));
        }
        return changed.toString();
    }

    /** The replica's own port, on a loopback address where it doesn't listen. */
    private static String unusedAddress(Venue venue, Site site) {
        return "127.0.0.2:" + venue.replicaAddress(0, site).port();
    }

    private static Path copyOfVenueFile(String name, UnaryOperator<String> change) throws IOException {
        String withoutRoutes = Files.readString(venueFile()).replaceAll("(?m)^\\[routes\\.[^\\[]*", "");
        return Files.writeString(folder.resolve(name), change.apply(withoutRoutes));
    }

    private static Path venueFile() {
        return folder.resolve("venue.toml");
    }

    private static Run run(String words, Path file) {
        return Run.of(Stream.concat(Stream.of(words.split(" ")), Stream.of("--venue", file))
                .toArray());
    }

    @Test
    void limitsThatAreSetAtTheSameMomentAllHold() {
        for (String symbol : List.of("I0011", "I0012", "I0013", "I0014")) {
            List<CompletableFuture<Run>> runs = Stream.of("--max-quantity 10", "--min-price 90", "--max-price 110")
                    .map(limit -> CompletableFuture.supplyAsync(
                            () -> run("instrument limits " + symbol + " " + limit, venueFile()),
                            task -> new Thread(task).start()))
                    .toList();
            runs.forEach(run -> run.join().succeeds());

            assertThat(run("instrument show " + symbol, venueFile()).succeeds()).containsPattern("10 +90.00 +110.00");
        }
    }
}
