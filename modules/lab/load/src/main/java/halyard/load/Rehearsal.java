package halyard.load;

import halyard.flow.FilteredFlow;
import halyard.flow.FlowScope;
import halyard.flow.Phase;
import halyard.flow.Profile;
import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.runtime.NettyLoop;
import halyard.venue.GatewayNode;
import halyard.venue.Venue;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Short runs against a stand-in in this process, so that the generator is compiled before the real clock starts. */
final class Rehearsal {
    /** The end of a run takes branches that throw compiled code away, so a second run follows. */
    private static final int RUNS = 2;

    private static final Phase BRIEF = Phase.of(40_000, 0.05);
    private static final Phase OF_A_DIALECT = Phase.of(30_000, 3);
    private static final double SECONDS = 0.8;
    private static final int RATE_PER_THREAD = 60_000;
    private static final int MAX_RATE = 300_000;
    private static final int MAX_SESSIONS_PER_SITE = 8;
    private static final long DROP_AT_NS = 200_000_000;

    private Rehearsal() {}

    /** A brief one only gets the classes loaded. One that fails costs only a warning. */
    static void play(LoadSettings real, boolean brief) {
        try {
            Path record = real.record == null ? null : Files.createTempFile("halyard-rehearsal", ".record");
            try {
                // It takes seconds, which is wasted on a venue that is cold itself.
                if (real.dialect != null && !brief && real.venue.tuning().warmUpSeconds() > 0) {
                    real.dialect.rehearse((venue, key) -> playDialect(real, venue, key));
                }
                for (int run = 0; run < (brief ? 1 : RUNS); run++) {
                    playOnce(
                            real,
                            brief ? BRIEF : Phase.of(Math.min(MAX_RATE, RATE_PER_THREAD * real.threads), SECONDS),
                            record);
                }
            } finally {
                if (record != null) {
                    Files.delete(record);
                }
            }
        } catch (IOException | UncheckedIOException | LoadException e) {
            real.warnings.accept("starting without a warm-up: " + e.getMessage());
        }
    }

    /** The same firms and instruments, behind one gateway that counts as each site's. */
    static Venue behind(Address address, Venue real) {
        List<GatewayNode> gateways = Arrays.stream(Site.values())
                .map(site -> new GatewayNode("stand-in", site, address))
                .toList();
        return new Venue(
                real.id(),
                real.shardCount(),
                List.of(),
                gateways,
                real.instruments(),
                real.firms(),
                Map.of(),
                real.tuning());
    }

    private static Address freeAddress() throws IOException {
        try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            return new Address(socket.getInetAddress().getHostAddress(), socket.getLocalPort());
        }
    }

    /** The stand-in speaks only the binary protocol. */
    private static void playDialect(LoadSettings real, Venue scratch, String key) {
        Site site = scratch.gateways().get(0).site();
        var settings = settingsLike(real, scratch, key).via(real.dialect).part(new Part(site, 1, 1));
        Profile profile = Profile.of(Profile.freshSeed(), OF_A_DIALECT).withScope(FlowScope.of(scratch));
        new LoadRun(settings, FilteredFlow.ofSite(profile.source(), site)).run(progress -> {});
    }

    private static LoadSettings settingsLike(LoadSettings real, Venue venue, String key) {
        return new LoadSettings(venue, firm -> key)
                .warmUp(false)
                .threads(real.threads)
                .sessionsPerSite(Math.min(MAX_SESSIONS_PER_SITE, real.sessionsPerSite))
                .retry(real.retry)
                .patience(Duration.ofSeconds(10))
                .silence(Duration.ofSeconds(10));
    }

    private static void playOnce(LoadSettings real, Phase phase, @Nullable Path record) throws IOException {
        Address address = freeAddress();
        var settings =
                settingsLike(real, behind(address, real.venue), "rehearsal").record(record);
        Profile profile = Profile.of(Profile.freshSeed(), phase).withScope(FlowScope.of(real.venue));
        try (var loop = new NettyLoop("stand-in", 0, cause -> real.warnings.accept("the warm-up failed: " + cause))) {
            var standIn = new StandInGateway(real.venue);
            loop.start(started -> standIn.listen(started, address));
            // Without retries, a dropped connection would leave rows in doubt for seconds.
            var dropped = new AtomicBoolean(!real.retry);
            new LoadRun(settings, profile.source()).run(progress -> {
                if (progress.elapsedNs() >= DROP_AT_NS && !dropped.getAndSet(true)) {
                    loop.execute(standIn::dropOneSession);
                }
            });
        }
    }
}
