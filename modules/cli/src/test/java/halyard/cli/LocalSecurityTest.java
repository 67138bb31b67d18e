package halyard.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.client.HalyardClient;
import halyard.client.HalyardException;
import halyard.client.Request;
import halyard.orders.Side;
import halyard.orders.Site;
import halyard.relay.RelayControl;
import halyard.replication.sbe.PeerHelloEncoder;
import halyard.runtime.Address;
import halyard.runtime.BlockingLink;
import halyard.runtime.Security;
import halyard.shardprotocol.sbe.CopyCheckpointEncoder;
import halyard.shardprotocol.sbe.CopyHistoryEncoder;
import halyard.shardprotocol.sbe.CopyIndexEncoder;
import halyard.shardprotocol.sbe.HandoverEncoder;
import halyard.shardprotocol.sbe.HelloEncoder;
import halyard.shardprotocol.sbe.MessageHeaderDecoder;
import halyard.shardprotocol.sbe.MessageHeaderEncoder;
import halyard.shardprotocol.sbe.RefusalDecoder;
import halyard.shardprotocol.sbe.ResumeEncoder;
import halyard.testbed.ClusterFolder;
import halyard.testbed.ClusterPaths;
import halyard.testbed.ClusterPlan;
import halyard.venue.Firm;
import halyard.venue.Venue;
import halyard.venue.VenueFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.IoUtil;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Who may do what to a running local cluster. Its folder starts as one from before there were credentials. */
@Timeout(120)
@SuppressWarnings("NullAway.Init") // JUnit sets the fields.
class LocalSecurityTest {
    private static final Duration LIMIT = Duration.ofSeconds(20);

    @TempDir
    static Path folder;

    private static Venue venue;

    private final UnsafeBuffer frame = new UnsafeBuffer(new byte[64]);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();

    @BeforeAll
    static void start() throws IOException {
        ClusterFolder.openOrCreate(folder, new ClusterPlan(1, null, null, null).onFreePorts());
        var files = new VenueFolder(folder);
        Files.delete(files.authorityKey());
        Files.delete(files.authorityCertificate());
        IoUtil.delete(folder.resolve("credentials").toFile(), false);
        Files.writeString(
                files.venueFile(),
                Files.readString(files.venueFile())
                        .replaceFirst("(?s)\\[credentials].*?\n\n", "")
                        .replaceFirst("warm_up_seconds = .*", "warm_up_seconds = 0"));
        Run.of("node", "--venue", files.venueFile(), "--name", "west-engine").failsWith("lists no credentials");

        Run.of("up", "--dir", folder).succeeds();
        venue = new ClusterFolder(folder).venue();
    }

    @AfterAll
    static void stop() {
        Run.of("down", "--dir", folder);
    }

    @Test
    void withoutCredentialsAReplicaSaysNothingAndARelayDoesNothing() {
        Address control = new ClusterPaths(folder).readLinks().get(0).control();

        assertThatIOException().isThrownBy(() -> {
            try (BlockingLink link = greet(Security.NONE)) {
                link.receive(LIMIT);
            }
        });
        for (Security security : List.of(Security.NONE, venue.credentials().ofNode("north-gateway-1"))) {
            assertThatThrownBy(new RelayControl(control, security)::blockBoth).isInstanceOf(UncheckedIOException.class);
        }
        assertThat(new RelayControl(control, venue.credentials().ofOperator())
                        .conditions()
                        .blockedFrom())
                .isEmpty();
    }

    @Test
    void otherUsersOfTheMachineCannotReadAJournal() throws IOException {
        assertThat(Files.getPosixFilePermissions(new ClusterPaths(folder).data("north-engine")))
                .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    }

    @Test
    void onlyAnOperatorCommands() throws IOException {
        for (String node : List.of("north-gateway-1", "west-engine")) {
            Security security = venue.credentials().ofNode(node);
            BlockingLink link = greet(security);
            assertRefused(
                    link,
                    new HandoverEncoder()
                            .wrapAndApplyHeader(frame, 0, header)
                            .site((short) 0)
                            .limit(),
                    "OPERATOR");
            link = greet(security);
            assertRefused(
                    link,
                    new ResumeEncoder()
                            .wrapAndApplyHeader(frame, 0, header)
                            .missingSite((short) 0)
                            .limit(),
                    "OPERATOR");
        }
    }

    @Test
    void onlyAnEngineReplicatesOrCopies() throws IOException {
        for (Security security : List.of(
                venue.credentials().ofNode("north-gateway-1"),
                venue.credentials().ofOperator())) {
            BlockingLink link = dial(security);
            var hello = new PeerHelloEncoder()
                    .wrapAndApplyHeader(frame, 0, new halyard.replication.sbe.MessageHeaderEncoder())
                    .venueId(venue.id())
                    .shardCount(1)
                    .shard(0)
                    .site((short) Site.NORTH.ordinal());
            assertRefused(link, hello.limit(), "ENGINE");
            link = greet(security);
            assertRefused(
                    link,
                    new CopyIndexEncoder()
                            .wrapAndApplyHeader(frame, 0, header)
                            .kind((short) 0)
                            .upTo(1)
                            .limit(),
                    "ENGINE");
            link = greet(security);
            assertRefused(
                    link,
                    new CopyCheckpointEncoder()
                            .wrapAndApplyHeader(frame, 0, header)
                            .upTo(1)
                            .limit(),
                    "ENGINE");
            link = greet(security);
            assertRefused(
                    link,
                    new CopyHistoryEncoder()
                            .wrapAndApplyHeader(frame, 0, header)
                            .historyOffset(0)
                            .upTo(1)
                            .limit(),
                    "ENGINE");
        }
    }

    @Test
    void aKeyIsAddedAndAnotherRevokedWhileTheGatewaysRun() throws Exception {
        String oldKey = new ClusterFolder(folder).keyOf(venue.firms().get(0));
        Path keyFile = folder.resolve("new.key");
        String said = Run.of("key", "add", "firm-1", "--dir", folder, "--out", keyFile)
                .succeeds();
        String newKey = Files.readString(keyFile).strip();
        assertThat(said).doesNotContain(newKey);
        assertThat(Run.of("key", "list", "--dir", folder).succeeds()).contains("firm-1 " + Firm.digestOf(newKey));
        while (!Files.readString(folder.resolve("logs/north-gateway-1.log")).contains("has read a change")) {
            Thread.sleep(50);
        }

        var revoked = new CompletableFuture<String>();
        try (HalyardClient old = connect(oldKey, 1, revoked);
                HalyardClient fresh = connect(newKey, 2, new CompletableFuture<>())) {
            assertThat(old.submit(order("a")).get().sequence()).isEqualTo(1);
            Run.of("key", "revoke", "firm-1", Firm.digestOf(oldKey), "--dir", folder)
                    .succeeds();
            revoked.get();

            assertThatThrownBy(() -> old.submit(order("b")).get()).hasCauseInstanceOf(HalyardException.class);
            assertThat(fresh.submit(order("c")).get().sequence()).isEqualTo(2);
            assertThatThrownBy(() -> connect(oldKey, 3, revoked)).isInstanceOf(HalyardException.class);
        }
        try (Stream<Path> logs = Files.list(folder.resolve("logs"))) {
            assertThat(logs)
                    .hasSize(12)
                    .allSatisfy(log -> assertThat(log).content().doesNotContain(oldKey, newKey, "PRIVATE"));
        }
    }

    private static Request order(String id) {
        return Request.limit(1, "I0001", id, Side.BUY, 1, 100);
    }

    private static HalyardClient connect(String key, int session, CompletableFuture<String> revoked) {
        return HalyardClient.builder()
                .gateway(Site.NORTH, venue.gateways().get(0).address().toString())
                .key(key)
                .session(session)
                .silence(LIMIT)
                .onNotice(line -> {
                    if (line.contains("revoked")) {
                        revoked.complete(line);
                    }
                })
                .connect();
    }

    private static BlockingLink dial(Security security) throws IOException {
        return BlockingLink.open(security, venue.replicaAddress(0, Site.SOUTH), 1 << 20, LIMIT);
    }

    private BlockingLink greet(Security security) throws IOException {
        BlockingLink link = dial(security);
        var hello = new HelloEncoder()
                .wrapAndApplyHeader(frame, 0, header)
                .venueId(venue.id())
                .shardCount(1)
                .shard(0);
        link.send(frame, hello.limit());
        return link;
    }

    private void assertRefused(BlockingLink link, int length, String role) throws IOException {
        try (link) {
            link.send(frame, length);
            var received = new MessageHeaderDecoder();
            DirectBuffer answer;
            do {
                answer = link.receive(LIMIT);
            } while (received.wrap(answer, 0).templateId() != RefusalDecoder.TEMPLATE_ID);
            assertThat(new RefusalDecoder()
                            .wrapAndApplyHeader(answer, 0, received)
                            .reason())
                    .endsWith("role " + role);
        }
    }
}
