package halyard.venue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.orders.Site;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VenueFileTest {
    private static final String DIGEST = Firm.digestOf("secret");
    private static final String TEXT = """
            id = "f00000000000002a"
            shards = 2

            [tuning]
            takeover_timeout_ms = 250

            [[engine]]
            name = "n"
            site = "north"
            address = "north.test:7000"
            shards = [0, 1]

            [[engine]]
            name = "s"
            site = "south"
            address = "south.test:7000"
            shards = [1, 0]

            [[engine]]
            name = "w0"
            site = "west"
            address = "west.test:7000"
            shards = [0]

            [[engine]]
            name = "w1"
            site = "west"
            address = "west.test:7001"
            shards = [1]

            [[gateway]]
            name = "g"
            site = "north"
            address = "north.test:8000"

            [[instrument]]
            id = 1
            symbol = "I08"
            count = 100

            [[instrument]]
            id = 500
            symbol = 'A"B'

            [[firm]]
            id = 1
            name = "alpha"
            first_account = 1
            last_account = 10
            key_digests = ["DIGEST"]

            [[firm]]
            id = 2
            name = "beta"
            first_account = 11
            last_account = 20
            key_digests = []

            [routes.north]
            "south.test:7001" = "relay.test:9000"
            """;

    @TempDir
    Path folder = Path.of("");

    @Test
    void readsEveryPart() throws IOException {
        Venue venue = read(TEXT);

        assertThat(venue.id()).isEqualTo(0xf00000000000002aL);
        assertThat(venue.replicaAddress(1, Site.WEST)).hasToString("west.test:7001");
        assertThat(venue.route(Site.NORTH, venue.replicaAddress(0, Site.SOUTH))).hasToString("relay.test:9000");
        assertThat(venue.instruments())
                .hasSize(101)
                .contains(new Instrument(2, "I09"), new Instrument(93, "I100"), new Instrument(500, "A\"B"));
        assertThat(venue.firms().get(0)).isEqualTo(new Firm(1, "alpha", 1, 10, List.of(DIGEST)));
        assertThat(venue.tuning().takeoverTimeoutMs()).isEqualTo(250);
        assertThat(venue.tuning().idMemoryMb()).isEqualTo(Tuning.DEFAULT.idMemoryMb());
    }

    @Test
    void whatIsWrittenReadsBackTheSameAndKeepsRangesShort() throws IOException {
        Venue venue = read(TEXT);
        Path copy = folder.resolve("copy.toml");

        VenueFile.write(venue, copy);

        assertThat(VenueFile.read(copy)).isEqualTo(venue);
        assertThat(Files.readAllLines(copy))
                .filteredOn("[[instrument]]"::equals)
                .hasSize(2);
    }

    @Test
    void aByteOrderMarkCrlfAndOtherLetterCaseChangeNothing() throws IOException {
        String saved =
                "\uFEFF" + TEXT.replace("\n", "\r\n").replace("south", "South").replace("name", "Name");

        assertThat(read(saved)).isEqualTo(read(TEXT));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            shards = 2          | shards = = 2          | line 2: not valid TOML
            shards = 2          | shards = 0            | 'shards' must be a whole number from 1 to 256, not 0
            shards = 2          | shards = 3            | no [[engine]] in north has shard 2
            shards = 2          | ``                    | 'shards' is missing
            f00000000000002a    | 2a                    | 'id' is wrong: it must be 16 hexadecimal digits
            takeover_timeout_ms = 250 | recent_history_mb = 15 | 'recent_history_mb' must be a whole number from 16
            takeover_timeout_ms | takeover_timeout      | [tuning]: 'takeover_timeout' is not a known key
            250                 | "250"                 | 'takeover_timeout_ms' must be a whole number
            site = "south"      | site = "east"         | [[engine]] number 2: 'site' is wrong: the site must be
            shards = [1]        | shards = [0]          | shard 0 already has a replica in west, on w0
            north.test:8000     | north.test:7001       | [[gateway]] number 1: n already listens on north.test:7001
            north.test:8000     | north.test            | 'address' is wrong: an address is host:port
            north.test:7000     | north.test:65535      | leaves no room for a port for each shard
            name = "g"          | name = "s"            | another node is already named s
            name = "g"          | name = "../g"         | 'name' is wrong
            id = 500            | id = 100              | another instrument already has the id 100
            'A"B'               | "i10"                 | another instrument already has the symbol i10
            I08                 | IBM                   | 'symbol' must end in a number
            first_account = 11  | first_account = 10    | [[firm]] number 2: its accounts overlap those of alpha
            last_account = 20   | last_account = 5      | 'last_account' must be a whole number from 11
            key_digests = []    | key_digests = ["key"] | not the key
            key_digests = []    | key_digests = ["DIGEST"] | has a digest that was already given
            south.test:7001     | south.test:7002       | [routes.north]: no node listens on south.test:7002
            """)
    void aMistakeIsNamedWithItsPlaceAndCause(String right, String wrong, String message) {
        assertThatThrownBy(() -> read(TEXT.replace(right, wrong)))
                .isInstanceOf(InvalidVenueException.class)
                .hasMessageContaining("venue.toml")
                .hasMessageContaining(message);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            shards = 2          | shards = 0          | 'shards' must be
            site = "south"      | SITE = "east"       | 'site' is wrong
            takeover_timeout_ms | takeover_timeout    | not a known key
            last_account = 20   | last_account = 5    | 'last_account' must be
            [tuning]            | [tunning]           | 'tunning' is not a known key
            name = "g"          | name = \u201Cg\u201D | LEFT DOUBLE QUOTATION MARK
            """)
    void aMistakeIsNamedWithItsLine(String right, String wrong, String cause) {
        long line = TEXT.substring(0, TEXT.indexOf(right) + 1).lines().count();

        assertThatThrownBy(() -> read(TEXT.replace(right, wrong).replace("\n", "\r")))
                .hasMessageContainingAll("venue.toml, line " + line + ": ", cause);
    }

    @Test
    void aLaterReleasesKeyIsIgnoredOnlyIfTheFileCallsItOptional() throws IOException {
        String text = TEXT.replace("[tuning]", "[tuning]\nlater_ms = 5");

        assertThat(read("optional_keys = [\"Later_ms\"]\n" + text).tuning())
                .isEqualTo(read(TEXT).tuning());
        assertThatThrownBy(() -> read("optional_keys = [\"other\"]\n" + text))
                .hasMessageContaining("'later_ms' is not a known key");
    }

    @Test
    void anEnginesArchiveIsAWholePathAndSurvivesRewriting() throws IOException {
        String text = TEXT.replace("name = \"s\"", "name = \"s\"\narchive = \"/mnt/slow\"");

        Venue venue = read(VenueText.of(read(text)));

        assertThat(venue.engines())
                .extracting(EngineNode::archive)
                .containsExactly(null, Path.of("/mnt/slow"), null, null);
        assertThatThrownBy(() -> read(text.replace("/mnt/slow", "slow")))
                .hasMessageContaining("'slow' must start with /");
    }

    @Test
    void anEnginesJournalIsAWholePathAndSurvivesRewriting() throws IOException {
        String text = TEXT.replace("name = \"s\"", "name = \"s\"\njournal = \"/mnt/quick\"");

        Venue venue = read(VenueText.of(read(text)));

        assertThat(venue.engines())
                .extracting(EngineNode::journal)
                .containsExactly(null, Path.of("/mnt/quick"), null, null);
        assertThatThrownBy(() -> read(text.replace("/mnt/quick", "quick")))
                .hasMessageContaining("'quick' must start with /");
    }

    @Test
    void aMissingFileIsNamed() {
        assertThatThrownBy(() -> VenueFile.read(folder.resolve("absent.toml")))
                .hasMessageEndingWith("absent.toml: there is no such venue file");
    }

    private Venue read(String text) throws IOException {
        return VenueFile.read(Files.writeString(folder.resolve("venue.toml"), text.replace("DIGEST", DIGEST)));
    }
}
