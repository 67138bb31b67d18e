package halyard.venue;

import static halyard.venue.EchoNode.ask;
import static halyard.venue.EchoNode.dial;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.fakeruntime.FreePorts;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.BlockingLink;
import halyard.runtime.Identity;
import halyard.runtime.Link;
import halyard.runtime.NettyLoop;
import halyard.runtime.Role;
import halyard.runtime.Roster;
import halyard.runtime.Roster.Callee;
import halyard.runtime.Security;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real loops with a real venue's credentials. Each test of members runs with and without encryption. */
class SecureLinksTest {
    private final Path root;
    private final TestVenue files;
    private final Credentials credentials;
    private final Address north;
    private final Address gateway;
    private final List<AutoCloseable> resources = new ArrayList<>();

    SecureLinksTest(@TempDir Path root) {
        this.root = root;
        files = new TestVenue(root.resolve("ours"));
        Venue venue = files.read();
        credentials = venue.credentials();
        north = venue.replicaAddress(0, Site.NORTH);
        gateway = venue.gateways().get(0).address();
    }

    @AfterEach
    void stop() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachMemberIsKnownByItsRole(boolean tls) throws IOException {
        keep(new EchoNode("north", with(tls, credentials.ofNode("north")), north, false));
        String large = "0123456789".repeat(100_000);

        assertThat(ask(with(tls, credentials.ofNode("south")), north, large)).isEqualTo("north [ENGINE] " + large);
        assertThat(ask(with(tls, credentials.ofNode("gateway")), north, "a")).isEqualTo("north [GATEWAY] a");
        assertThat(ask(with(tls, credentials.ofOperator()), north, "b")).isEqualTo("north [OPERATOR] b");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nobodyElseGetsALink(boolean tls) throws IOException {
        var node = keep(new EchoNode("north", with(tls, credentials.ofNode("north")), north, false));
        // It trusts this venue's engine, so only the engine can refuse.
        var other = new TestVenue(root.resolve("theirs"));
        Identity outsider = Identity.parse(Files.readString(other.folder.credentialsOf("south")));
        String engine = credentials.digests().getOrDefault("north", "");
        var roster = new Roster(
                Map.of(engine, Set.of(Role.ENGINE), outsider.digest(), Set.of(Role.ENGINE)),
                Map.of(north, new Callee(north, engine, true)));

        assertThatIOException().isThrownBy(() -> ask(Security.NONE, north, "a-secret-key"));
        assertThatIOException().isThrownBy(() -> ask(credentials.ofClient().encryptingLoopback(), north, "a"));
        assertThatIOException().isThrownBy(() -> ask(with(tls, Security.ofMember(outsider, roster)), north, "a"));

        assertThat(node.accepted).hasValue(0);
        assertThat(node.notices).first().asString().endsWith("it does not speak TLS");
        assertThat(ask(with(tls, credentials.ofOperator()), north, "b")).isEqualTo("north [OPERATOR] b");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anotherMemberCannotAnswerForAReplica(boolean tls) {
        keep(new EchoNode("west", with(tls, credentials.ofNode("west")), north, false));

        assertThatIOException()
                .isThrownBy(() -> ask(with(tls, credentials.ofNode("gateway")), north, "a"))
                .withMessageContaining("its credentials are not those in the venue file");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReplacementTakesTheDialsAndTheOldMachineIsShutOut(boolean tls) throws IOException {
        var watch = new VenueWatch(files.file);
        Security south = with(tls, watch.securityOf("south"));
        Address southAddress = watch.current().replicaAddress(0, Site.SOUTH);
        Security old = with(tls, credentials.ofNode("north"));
        keep(new EchoNode("south", south, southAddress, false));
        keep(new EchoNode("old", old, north, false));
        BlockingLink fromOld = keep(dial(old, southAddress));
        assertThat(ask(fromOld, "a")).isEqualTo("south [ENGINE] a");
        assertThat(ask(south, north, "b")).isEqualTo("old [ENGINE] b");

        Address moved = FreePorts.one();
        files.edit(text -> text.replace(north.toString(), moved.toString()));
        assertThatThrownBy(() -> files.read().credentials().ofNode("north")).hasMessageContaining("north has moved");
        Authority.renew(files.file, List.of("north"));
        Security replacement = with(tls, files.read().credentials().ofNode("north"));
        keep(new EchoNode("new", replacement, moved, false));
        assertThatIOException().isThrownBy(() -> ask(replacement, southAddress, "too soon"));
        files.show(watch);

        assertThat(ask(replacement, southAddress, "c")).isEqualTo("south [ENGINE] c");
        assertThatIOException().isThrownBy(() -> ask(fromOld, "d")).withMessage("closed the connection");
        assertThatIOException().isThrownBy(() -> ask(old, southAddress, "e"));
        assertThat(ask(south, north, "f")).isEqualTo("new [ENGINE] f");
        assertThat(watch.forDialling().replicaAddress(0, Site.NORTH)).isEqualTo(north);
    }

    @Test
    void aFeedNodeIsNoGateway() throws IOException {
        files.edit(text -> text
                + "\n[[feed]]\nname = \"feed\"\nsite = \"north\"\naddress = \"%s\"\nhttp = \"%s\"\n"
                        .formatted(FreePorts.one(), FreePorts.one()));
        Authority.renew(files.file, List.of("feed"));
        Credentials all = files.read().credentials();
        keep(new EchoNode("north", all.ofNode("north"), north, false));

        assertThat(ask(all.ofNode("feed"), north, "a")).isEqualTo("north [FEED] a");
    }

    @Test
    void aClientTalksOnlyToAHostThatItsAuthorityCertified() throws IOException {
        var node = keep(new EchoNode("gateway", credentials.ofNode("gateway").encryptingLoopback(), gateway, true));
        Security client = credentials.ofClient().encryptingLoopback();
        Security foreign =
                new TestVenue(root.resolve("theirs")).read().credentials().ofClient();

        assertThatIOException().isThrownBy(() -> ask(foreign.encryptingLoopback(), gateway, "key"));
        assertThatIOException().isThrownBy(() -> ask(Security.NONE.encryptingLoopback(), gateway, "key"));
        assertThatIOException().isThrownBy(() -> ask(client, new Address("localhost", gateway.port()), "key"));
        assertThatIOException().isThrownBy(() -> ask(Security.NONE, gateway, "key in the clear"));
        assertThat(node.accepted).hasValue(0);

        assertThat(ask(client, gateway, "key")).isEqualTo("gateway [] key");
    }

    @Test
    void aDialThatIsGivenUpInMidHandshakeIsNoFailure() throws Exception {
        var node = keep(new EchoNode("gateway", credentials.ofNode("gateway").encryptingLoopback(), gateway, true));
        List<String> notices = new CopyOnWriteArrayList<>();
        var done = new CompletableFuture<Boolean>();
        NettyLoop loop = keep(new NettyLoop("client", 0, done::completeExceptionally));
        loop.secureWith(credentials.ofClient().encryptingLoopback(), notices::add);
        List<Link> dials = new ArrayList<>();
        // Each turn gives up one of the latest dials, so some end at each stage.
        loop.start(started -> nowNs -> {
            if (dials.size() == 300) {
                done.complete(true);
                return Long.MAX_VALUE;
            }
            dials.add(started.connect(gateway, 100, node));
            if (dials.size() > 3) {
                dials.get(dials.size() - 1 - started.random().nextInt(4)).close();
            }
            return nowNs + 200_000;
        });
        done.get();

        assertThat(ask(credentials.ofClient().encryptingLoopback(), gateway, "a"))
                .isEqualTo("gateway [] a");
        assertThat(notices).isEmpty();
        assertThat(node.notices).isEmpty();
    }

    @Test
    void onLoopbackAClientNeedsNoTls() throws IOException {
        keep(new EchoNode("gateway", credentials.ofNode("gateway"), gateway, true));

        assertThat(ask(Security.NONE, gateway, "key")).isEqualTo("gateway [] key");
    }

    @Test
    void withoutCredentialsNothingListensWhereTlsIsDue() {
        assertThatThrownBy(() -> keep(new EchoNode("bare", Security.NONE.encryptingLoopback(), north, false)))
                .hasMessageContaining("without the venue's credentials");
    }

    @Test
    void onlyTheTextOfAnAddressMakesItLoopback() {
        assertThat(List.of("127.0.0.1", "127.8.9.1", "[::1]", "::1", "LocalHost"))
                .allMatch(host -> new Address(host, 1).isLoopback());
        assertThat(List.of("10.0.0.1", "0.0.0.0", "[2001:db8::1]", "127.0.0.1.example.com", "engine-1"))
                .noneMatch(host -> new Address(host, 1).isLoopback());
    }

    @Test
    void silentCallersAreLimitedInNumberAndTimeAndLockNobodyOut() throws IOException {
        keep(new EchoNode("north", credentials.ofNode("north"), north, false));
        Security operator = credentials.ofOperator();
        List<Socket> silent = new ArrayList<>();
        for (int i = 0; i < 300; i++) {
            silent.add(keep(new Socket(north.host(), north.port())));
        }

        assertThat(ask(operator, north, "a")).isEqualTo("north [OPERATOR] a");
        // They were all accepted before that call, so the oldest are gone already.
        silent.get(0).setSoTimeout(1);
        assertThat(silent.get(0).getInputStream().read()).isEqualTo(-1);
        Socket newest = silent.get(silent.size() - 1);
        newest.setSoTimeout((int) EchoNode.LIMIT.toMillis());
        assertThat(newest.getInputStream().readAllBytes()).hasSizeLessThan(32);
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aNodeThatWasFrozenIsReachedAtOnceBehindAbandonedDials() throws IOException {
        var node = keep(new EchoNode("north", credentials.ofNode("north"), north, false));
        Security operator = credentials.ofOperator();
        assertThat(ask(operator, north, "a")).isEqualTo("north [OPERATOR] a");
        node.freezer.acquireUninterruptibly();
        try {
            for (int i = 0; i < 3000; i++) {
                try (var dial = new Socket(north.host(), north.port())) {
                    dial.getOutputStream().write(22); // The first byte of a handshake.
                }
            }
        } finally {
            node.freezer.release();
        }
        long wokeNs = System.nanoTime();

        assertThat(ask(operator, north, "b")).isEqualTo("north [OPERATOR] b");

        // At the pace of handshakes they would take 3 s.
        assertThat(Duration.ofNanos(System.nanoTime() - wokeNs)).isLessThan(Duration.ofMillis(1500));
    }

    private static Security with(boolean tls, Security security) {
        return tls ? security.encryptingLoopback() : security;
    }

    private <T extends AutoCloseable> T keep(T resource) {
        resources.add(resource);
        return resource;
    }
}
