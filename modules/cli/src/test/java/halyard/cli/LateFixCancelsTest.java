package halyard.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.testbed.ClusterFolder;
import halyard.testbed.ClusterPlan;
import halyard.venue.Service;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Scanner;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** On a local cluster, since it takes West's round trip. */
@Timeout(180)
class LateFixCancelsTest {
    private static final int CANCELS = 12_000;

    @TempDir
    Path folder = Path.of("");

    @AfterEach
    void stop() {
        Run.of("down", "--dir", folder);
    }

    @Test
    void cancelsOfAnEndedOrderAreAnsweredInTime() throws IOException, InterruptedException {
        ClusterFolder cluster = ClusterFolder.openOrCreate(folder, new ClusterPlan(1, null, null, null).onFreePorts());
        Run.of("up", "--dir", folder).succeeds();
        try (var owner = new FixSocket(cluster, Site.NORTH, 1)) {
            owner.send("D", "11=gone|1=17|55=I0001|54=1|38=1|40=2|44=1|59=3");
            assertThat(owner.next("39=4")).isNotNull();
        }

        try (var late = new FixSocket(cluster, Site.WEST, 2)) {
            for (int i = 0; i < CANCELS; i++) {
                late.send("F", "11=c" + i + "|41=gone|1=17|55=I0001|54=1");
                Thread.sleep(i % 20 == 0 ? 1 : 0);
            }

            assertThat(late.next("IN_DOUBT|11=c" + (CANCELS - 1))).isNotNull().doesNotContain("IN_DOUBT");
        }
    }

    private static final class FixSocket implements AutoCloseable {
        private final Socket socket;
        private final Scanner input;
        private final int session;
        private int sent;

        FixSocket(ClusterFolder cluster, Site site, int session) throws IOException {
            Address address = Objects.requireNonNull(cluster.venue().gateways().stream()
                    .filter(node -> node.site() == site)
                    .findFirst()
                    .orElseThrow()
                    .services()
                    .get(Service.FIX));
            this.session = session;
            socket = new Socket(address.host(), address.port());
            socket.setSoTimeout(10_000);
            input = new Scanner(socket.getInputStream(), ISO_8859_1);
            send(
                    "A",
                    "98=0|108=30|141=Y|554="
                            + cluster.keyOf(cluster.venue().firms().get(0)));
            assertThat(next("35=A")).isNotNull();
        }

        void send(String type, String fields) throws IOException {
            String body =
                    "35=%s|49=%d|56=HALYARD|34=%d|52=20270101-00:00:00|%s|".formatted(type, session, ++sent, fields);
            String message = ("8=FIX.4.4|9=" + body.length() + "|" + body).replace('|', '\u0001');
            socket.getOutputStream()
                    .write((message + "10=%03d\u0001".formatted(message.chars().sum() % 256)).getBytes(ISO_8859_1));
        }

        /** The next text that matches, or null if none comes. */
        String next(String pattern) {
            return input.findWithinHorizon(pattern, 0);
        }

        @Override
        public void close() throws IOException {
            socket.close();
        }
    }
}
