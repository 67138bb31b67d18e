package halyard.cli;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.testbed.ClusterFolder;
import halyard.testbed.ClusterPaths;
import halyard.testbed.ClusterPlan;
import halyard.venue.Firm;
import halyard.venue.GatewayNode;
import halyard.venue.Service;
import halyard.venue.VenueFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What becomes of resting orders and past trades when the venue file changes under them, on real processes. */
@Timeout(120)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@SuppressWarnings("NullAway.Init") // JUnit sets the fields.
class ChangedVenueFileTest {
    private static final String GATEWAY = "south-gateway-1";
    private static final String INSTRUMENTS = """
            [[instrument]]
            id = 1
            symbol = "GOLD"
            tick = "0.01"
            lot = "1"

            [[instrument]]
            id = 2
            symbol = "TIN"
            tick = "0.01"
            lot = "1"

            """;
    private static final String TIN = INSTRUMENTS.substring(INSTRUMENTS.lastIndexOf("[[instrument]]"));

    @TempDir
    static Path folder;

    private static ClusterFolder cluster;
    private static Path file;
    private static String original;

    @BeforeAll
    static void start() throws IOException {
        cluster = ClusterFolder.openOrCreate(folder, new ClusterPlan(2, null, null, null).onFreePorts());
        file = new VenueFolder(folder).venueFile();
        original = Files.readString(file)
                .replaceFirst("warm_up_seconds = .*", "warm_up_seconds = 0")
                .replaceFirst("(?s)\\[\\[instrument]].*?(?=\\[\\[firm]])", INSTRUMENTS);
        Files.writeString(file, original);
        run("up").succeeds();
        order("GOLD", "rests", 1, "buy", "100.00");
        order("TIN", "rests", 1, "buy", "7.00");
        run("instrument list ZINC --tick 0.5 --lot 1").succeeds();
    }

    @AfterAll
    static void stop() {
        run("down");
    }

    @AfterEach
    void restore() throws IOException {
        Files.writeString(file, original);
        run("up").succeeds();
    }

    @Test
    @Order(1)
    void aChangedTickIsRefusedEverywhereAndTheTradeHasOnePrice() throws IOException {
        String changed = original.replaceFirst("0\\.01", "0.05");
        String cause = at(changed, "0.05") + "instrument 1 has the tick 0.05 here, but 0.01 in the journal";
        Files.writeString(file, changed);

        assertNotInForce(GATEWAY, cause);
        assertNotInForce("west-engine", cause);
        run("instrument limits GOLD --max-price 200").failsWith(cause);
        run("journal trades").failsWith(cause);
        run("journal book --instrument GOLD").failsWith(cause);

        restore();
        assertThat(order("GOLD", "takes", 2, "sell", "99.00")).contains("\"price\":\"100.00\"");
        await(() -> trades().contains(",GOLD,2,1,100.00,1,"));
    }

    @Test
    @Order(2)
    void swappedSymbolsAreRefused() throws IOException {
        String changed =
                original.replace("GOLD", "@").replace("\"TIN", "\"GOLD").replace("@", "TIN");
        Files.writeString(file, changed);

        assertNotInForce(GATEWAY, " in the journal; a listing is for good");
        run("instrument halt TIN").failsWith(at(changed, "\"TIN") + "instrument 1 has the symbol TIN here, but GOLD");
    }

    @Test
    @Order(3)
    void anIdThatCollidesWithAListedOneHaltsNothing() throws IOException {
        String id =
                run("instrument show ZINC").succeeds().lines().toList().get(1).split(" +", -1)[1];
        String changed =
                original.replace(TIN, TIN + TIN.replace("id = 2", "id = " + id).replace("TIN", "LEAD"));
        Files.writeString(file, changed);

        run("instrument halt LEAD").failsWith(at(changed, "LEAD") + "instrument " + id + " has the symbol LEAD here");

        Files.writeString(file, original);
        assertThat(run("instrument show").succeeds()).doesNotContain("halted", "LEAD");
    }

    @Test
    @Order(4)
    void anInstrumentThatLeavesTheFileKeepsItsOrdersAndItsTerms() throws IOException {
        Files.writeString(file, original.replace(TIN, ""));
        run("down").succeeds();
        run("up").succeeds();

        assertThat(run("instrument show TIN").succeeds()).containsPattern("TIN +2 +1 +0.01 +1 +open");
        assertThat(order("TIN", "takes", 2, "sell", "7.00")).contains("\"price\":\"7.00\"");
        await(() -> trades().contains(",TIN,2,1,7.00,1,"));
    }

    @Test
    @Order(5)
    void anAccountDoesNotPassToAnotherFirm() throws IOException {
        int last = cluster.venue().firms().get(0).lastAccount();
        String changed = original.replace("last_account = " + last + "\n", "last_account = " + (last - 1) + "\n")
                .replace("first_account = " + (last + 1) + "\n", "first_account = " + last + "\n");
        String cause = at(changed, "first_account = " + last + "\n") + "account " + last
                + " is firm-2's here, but firm-1's in the journal";
        Files.writeString(file, changed);

        assertNotInForce(GATEWAY, cause);
        run("firm block firm-2").failsWith(cause);
    }

    @Test
    @Order(5)
    void theOperatorCanBlockAnAccountThatItsFirmHasLost() throws IOException {
        int last = cluster.venue().firms().get(0).lastAccount();
        order("ZINC", "lost", last, "buy", "3.0");
        Files.writeString(
                file, original.replace("last_account = " + last + "\n", "last_account = " + (last - 1) + "\n"));
        assertThat(Run.of("venue", "apply", file).succeeds()).contains("accounts withdrawn");

        order("ZINC", "hits", 1, "sell", "3.0");
        run("risk block " + last).succeeds();
        assertThat(run("desk bust ZINC --sequence 2 --fill 1").succeeds())
                .contains("reported to session 65535 of firm-1, and to session 65535 of firm-1");

        Run.of("venue", "apply", Files.writeString(file, original)).succeeds();
    }

    @Test
    @Order(6)
    void anInstrumentThatIsAddedToTheFileIsListedForGood() throws IOException {
        Files.writeString(
                file,
                original.replace(TIN, TIN + TIN.replace("id = 2", "id = 9").replace("TIN", "LEAD")));
        assertThat(run("status").succeeds()).contains("not in force: 1");
        assertThat(Run.of("venue", "apply", file).succeeds()).containsPattern("listed +LEAD");
        awaitLogged(GATEWAY, "lists LEAD as instrument 9");

        Files.writeString(file, original);
        assertThat(run("instrument show LEAD").succeeds()).containsPattern("LEAD +9 +0 +0.01");
    }

    @Test
    @Order(7)
    void aKeyIsAddedAndRevokedAtAGatewayThatNeverGetsTheFile() throws IOException {
        Path own = Files.writeString(folder.resolve("operator.toml"), original);
        Run.of("key", "add", "firm-1", "--venue", own, "--out", folder.resolve("new.key"))
                .succeeds();
        String key = Files.readString(folder.resolve("new.key")).strip();
        await(() -> statusWith(key) == 200);
        assertThat(Run.of("status", "--venue", own).succeeds())
                .contains(GATEWAY + ": its venue file is out of date", "west-engine: its venue file")
                .doesNotContain("not in force");

        Files.writeString(file, Files.readString(own));
        await(() -> !Run.of("status", "--venue", own).succeeds().contains("out of date"));
        Run.of("key", "revoke", "firm-1", Firm.digestOf(key), "--venue", own).succeeds();

        await(() -> statusWith(key) == 401);
        Run.of("venue", "apply", file).failsWith("was revoked for good");
        await(() -> JournalCommandTest.journal("controls", "--dir", folder)
                .succeeds()
                .contains(",operator,key_revoked,"));
    }

    @Test
    @Order(8)
    void theConsoleNamesTheGatewaysOfTheLatestFile() throws IOException {
        var gateways = cluster.venue().gateways();
        var moved = gateways.get(1).services().get(Service.MONITOR);
        var request = HttpRequest.newBuilder(
                URI.create("http://" + gateways.get(0).services().get(Service.MONITOR) + "/api/addresses"));
        HttpClient client = HttpClient.newHttpClient();

        Files.writeString(file, original.replace(String.valueOf(moved), "127.0.0.1:9"));

        await(() -> client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .join()
                .body()
                .contains("127.0.0.1:9\""));
    }

    private static int statusWith(String key) {
        return HttpClient.newHttpClient()
                .sendAsync(request("/v1/orders", key).build(), HttpResponse.BodyHandlers.discarding())
                .join()
                .statusCode();
    }

    private static HttpRequest.Builder request(String path, String key) {
        GatewayNode node = cluster.venue().gateways().stream()
                .filter(each -> each.name().equals(GATEWAY))
                .findFirst()
                .orElseThrow();
        return HttpRequest.newBuilder(URI.create("http://" + node.services().get(Service.HTTP) + path))
                .header("Authorization", "Bearer " + key);
    }

    /** The node is started on the file, which only the commands refuse. */
    private static void assertNotInForce(String node, String cause) {
        run("fault kill " + node).succeeds();
        run("up").succeeds();
        Run.of("venue", "apply", file).failsWith(cause);
        assertThat(run("status").succeeds()).contains(cause);
    }

    private static String trades() {
        return JournalCommandTest.journal("trades", "--dir", folder).succeeds();
    }

    private static String at(String text, String part) {
        return file + ", line "
                + text.substring(0, text.indexOf(part) + 1).lines().count() + ": ";
    }

    private static void awaitLogged(String node, String line) {
        await(() -> log(node).contains(line));
    }

    private static String log(String node) {
        try {
            return Files.readString(new ClusterPaths(folder).log(node));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void await(BooleanSupplier condition) {
        long deadlineNs = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
        while (!condition.getAsBoolean()) {
            assertThat(System.nanoTime()).as("the time spent waiting").isLessThan(deadlineNs);
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
        }
    }

    /** Sends one lot over HTTP, again after a retryable reject, and returns the ack. */
    private static String order(String symbol, String id, int account, String side, String price) {
        String body = """
                {"account": %d, "instrument": "%s", "client_id": "%s", "side": "%s", "quantity": "1", "price": "%s"}
                """.formatted(account, symbol, id, side, price);
        var request = request(
                        "/v1/orders", cluster.keyOf(cluster.venue().firms().get(0)))
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        HttpClient client = HttpClient.newHttpClient();
        while (true) {
            HttpResponse<String> response = client.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                    .join();
            if (response.statusCode() != 429 && response.statusCode() < 503) {
                assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
                return response.body();
            }
        }
    }

    private static Run run(String words) {
        return Run.of(Stream.concat(Arrays.stream(words.split(" ")), Stream.of("--dir", folder))
                .toArray());
    }
}
