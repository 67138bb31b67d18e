package halyard.relay;

import static halyard.orders.Site.NORTH;
import static halyard.orders.Site.SOUTH;
import static halyard.orders.Site.WEST;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.fakeruntime.FreePorts;
import halyard.runtime.Address;
import halyard.runtime.Security;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class RelayTest {
    private static final int PATIENCE_MS = 20_000;
    private static final int SILENCE_MS = 200;

    private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final Address entrance = FreePorts.one();
    private final RelaySettings settings = RelaySettings.between(NORTH, SOUTH, FreePorts.one());
    private final RelayControl control = new RelayControl(settings.control(), Security.NONE);
    private final List<AutoCloseable> resources = new ArrayList<>(List.of(server));
    private final List<Throwable> failures = new CopyOnWriteArrayList<>();

    RelayTest() throws IOException {}

    @AfterEach
    void stop() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
        assertThat(failures).isEmpty();
    }

    @Test
    void noRoundTripIsShorterThanTheSettingOfTheMoment() throws Exception {
        start(settings);
        Socket north = dial();
        Socket south = accept();
        for (int i = 0; i < 200; i++) {
            assertThat(roundTrip(north, south)).isGreaterThanOrEqualTo(ofMillis(2));
        }
        control.setDelay(ofMillis(70), ofMillis(5));
        assertThat(roundTrip(south, north)).isGreaterThanOrEqualTo(ofMillis(70));
        assertThat(control.conditions()).isEqualTo(new LinkConditions(ofMillis(70), ofMillis(5), Set.of()));
    }

    @Test
    void connectingTakesARoundTripAndACloseFollowsItsData() throws Exception {
        start(settings.withDelay(ofMillis(100), Duration.ZERO));
        long startNs = System.nanoTime();
        Socket north = dial();
        north.getOutputStream().write(7);
        Socket south = accept();
        assertThat(south.getInputStream().read()).isEqualTo(7);
        assertThat(since(startNs)).isGreaterThanOrEqualTo(ofMillis(150));

        south.getOutputStream().write(8);
        startNs = System.nanoTime();
        south.close();
        assertThat(north.getInputStream().readAllBytes()).containsExactly(8);
        assertThat(since(startNs)).isGreaterThanOrEqualTo(ofMillis(50));
    }

    @Test
    void aTargetThatIsDownClosesTheConnectionAfterARoundTrip() throws Exception {
        start(settings.withDelay(ofMillis(100), Duration.ZERO));
        server.close();
        long startNs = System.nanoTime();
        Socket north = dial();
        north.getOutputStream().write(1);
        assertThat(north.getInputStream().read()).isEqualTo(-1);
        assertThat(since(startNs)).isGreaterThanOrEqualTo(ofMillis(100));
    }

    @Test
    void aStreamArrivesIntactThroughJitterAtOneWindowARoundTrip() throws Exception {
        start(settings.withDelay(ofMillis(20), ofMillis(10)).withInFlightBytes(100_000));
        byte[] bytes = new byte[3_000_000];
        new Random(1).nextBytes(bytes);
        Socket north = dial();
        Socket south = accept();
        long startNs = System.nanoTime();
        var sent = CompletableFuture.runAsync(() -> write(north, bytes));
        assertThat(south.getInputStream().readNBytes(bytes.length)).isEqualTo(bytes);
        assertThat(since(startNs)).isGreaterThanOrEqualTo(ofMillis(29 * 20));
        sent.join();
    }

    @Test
    void twoStreamsShareTheBandwidth() throws Exception {
        start(settings);
        control.setBandwidth(2_000_000);
        byte[] bytes = new byte[200_000];
        new Random(1).nextBytes(bytes);
        List<Socket> ends = List.of(dial(), accept(), dial(), accept());
        long startNs = System.nanoTime();
        var sent = CompletableFuture.runAsync(() -> write(ends.get(0), bytes));
        var sentToo = CompletableFuture.runAsync(() -> write(ends.get(2), bytes));

        assertThat(ends.get(1).getInputStream().readNBytes(bytes.length)).isEqualTo(bytes);
        assertThat(ends.get(3).getInputStream().readNBytes(bytes.length)).isEqualTo(bytes);
        assertThat(since(startNs)).isGreaterThanOrEqualTo(ofMillis(200));
        CompletableFuture.allOf(sent, sentToo).join();
    }

    @Test
    void aReaderThatStopsHoldsTheSenderBackAndLosesNothing() throws Exception {
        start(settings.withInFlightBytes(100_000));
        try (SocketChannel north = SocketChannel.open(new InetSocketAddress(entrance.host(), entrance.port()))) {
            Socket south = accept();
            north.configureBlocking(false);
            int sent = 0;
            for (long lastNs = System.nanoTime(); since(lastNs).toMillis() < SILENCE_MS; ) {
                int count = north.write(ByteBuffer.allocate(65_536));
                sent += count;
                lastNs = count > 0 ? System.nanoTime() : lastNs;
                assertThat(sent).isLessThan(100_000_000);
            }
            north.shutdownOutput();
            assertThat(south.getInputStream().readAllBytes()).hasSize(sent);
        }
    }

    @Test
    void aOneWayBlockHoldsWhatWasInFlightAndWhatFollowsUntilTheHeal() throws Exception {
        start(settings);
        Socket north = dial();
        Socket south = accept();
        roundTrip(north, south);
        control.setDelay(Duration.ofSeconds(2), Duration.ZERO);
        north.getOutputStream().write(1);
        control.block(NORTH);
        north.getOutputStream().write(2);
        south.getOutputStream().write(3);

        assertThat(north.getInputStream().read()).isEqualTo(3);
        assertSilent(south);
        assertThat(control.conditions().blockedFrom()).containsExactly(NORTH);
        control.setDelay(ofMillis(2), Duration.ZERO);
        control.heal();
        assertThat(south.getInputStream().readNBytes(2)).containsExactly(1, 2);
    }

    @Test
    void aBlockedRouteHoldsItsOwnBytesAndNoOthers() throws Exception {
        Address otherEntrance = FreePorts.one();
        Address target = new Address("127.0.0.1", server.getLocalPort());
        Relay relay = new Relay(settings, failures::add);
        resources.add(relay);
        relay.start(List.of(new Route(NORTH, entrance, target), new Route(NORTH, otherEntrance, target)));
        Socket north = dial();
        Socket south = accept();
        control.blockRoute(entrance);
        north.getOutputStream().write(1);

        roundTrip(track(new Socket(otherEntrance.host(), otherEntrance.port())), accept());
        assertSilent(south);
        assertThat(control.conditions().blockedPorts()).containsExactly(entrance.port());
        assertThatThrownBy(() -> control.blockRoute(target)).hasMessageContaining("no route begins");
        control.healRoute(entrance);
        assertThat(south.getInputStream().read()).isEqualTo(1);
    }

    @Test
    void aSenderThatClosesBehindABlockIsSilentAndThenDeliversItsBytes() throws Exception {
        start(settings);
        Socket north = dial();
        Socket south = accept();
        roundTrip(north, south);
        control.blockBoth();
        north.getOutputStream().write(1);
        north.close();
        south.getOutputStream().write(2);

        assertSilent(south);
        control.heal();
        assertThat(south.getInputStream().readAllBytes()).containsExactly(1);
    }

    @Test
    void newConnectionsHangBehindABlockAndOnlyThePatientOnesGetThrough() throws Exception {
        start(settings);
        control.block(SOUTH);
        Socket impatient = dial();
        impatient.getOutputStream().write(1);
        impatient.close();
        Socket patient = dial();
        patient.getOutputStream().write(2);
        assertSilent(patient);
        assertNobodyConnects();

        control.heal();
        assertThat(accept().getInputStream().read()).isEqualTo(2);
        assertNobodyConnects();
    }

    @Test
    void badCommandsAreRefusedAndChangeNothing() {
        assertThatThrownBy(control::heal).hasMessageContaining(settings.control() + " does not answer");
        start(settings);
        assertThatThrownBy(() -> control.block(WEST)).hasMessageContaining("joins north and south, not west");
        assertThatThrownBy(() -> control.setDelay(ofMillis(-1), Duration.ZERO)).hasMessageContaining("0 to 60");
        assertThatThrownBy(() -> control.ask("delay soon later")).hasMessageContaining("refused");
        assertThatThrownBy(() -> control.ask("")).hasMessageContaining("the commands are");
        assertThat(control.conditions()).isEqualTo(new LinkConditions(ofMillis(2), Duration.ZERO, Set.of()));
    }

    private void start(RelaySettings chosen) {
        Relay relay = new Relay(chosen, failures::add);
        resources.add(relay);
        relay.start(List.of(new Route(NORTH, entrance, new Address("127.0.0.1", server.getLocalPort()))));
    }

    private Socket dial() throws IOException {
        return track(new Socket(entrance.host(), entrance.port()));
    }

    private Socket accept() throws IOException {
        server.setSoTimeout(PATIENCE_MS);
        return track(server.accept());
    }

    private Socket track(Socket socket) throws IOException {
        resources.add(socket);
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(PATIENCE_MS);
        return socket;
    }

    private void assertNobodyConnects() throws IOException {
        server.setSoTimeout(SILENCE_MS);
        assertThatThrownBy(server::accept).isInstanceOf(SocketTimeoutException.class);
    }

    private static void assertSilent(Socket socket) throws IOException {
        socket.setSoTimeout(SILENCE_MS);
        assertThatThrownBy(socket.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
        socket.setSoTimeout(PATIENCE_MS);
    }

    private static Duration roundTrip(Socket from, Socket to) throws IOException {
        long startNs = System.nanoTime();
        from.getOutputStream().write(9);
        to.getOutputStream().write(to.getInputStream().read());
        assertThat(from.getInputStream().read()).isEqualTo(9);
        return since(startNs);
    }

    private static void write(Socket socket, byte[] bytes) {
        try {
            socket.getOutputStream().write(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Duration since(long startNs) {
        return Duration.ofNanos(System.nanoTime() - startNs);
    }
}
