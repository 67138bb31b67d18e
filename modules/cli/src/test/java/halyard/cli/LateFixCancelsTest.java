package halyard.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.testbed.ClusterFolder;
import halyard.testbed.ClusterPlan;
import halyard.venue.Service;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Objects;
import java.util.Scanner;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** On a local cluster, since it takes West's round trip. */
@Timeout(180)
class LateFixCancelsTest {
    private static final int CANCELS = 12_000;
    private static final int UNHURRIED_BATCH = 400;
    private static final long SLOWEST_STORM_NS = 1_700_000_000;

    @TempDir
    Path folder = Path.of("");

    @AfterEach
    void stop() {
        Run.of("down", "--dir", folder);
    }

    @Test
    void cancelsOfAnEndedOrderAreAnsweredInTime() throws Exception {
        ClusterFolder cluster = ClusterFolder.openOrCreate(folder, new ClusterPlan(1, null, null, null).onFreePorts());
        Run.of("up", "--dir", folder).succeeds();
        try (var owner = new FixSocket(cluster, Site.NORTH, 1)) {
            owner.send("D", "11=gone|1=17|55=I0001|54=1|38=1|40=2|44=1|59=3");
            owner.next("|39=4|");
        }

        try (var late = new FixSocket(cluster, Site.WEST, 2)) {
            compileThePath(late);
            var storm = new FutureTask<>(() -> {
                long startNs = System.nanoTime();
                for (int i = 0; i < CANCELS; i++) {
                    cancel(late, "c" + i);
                    Thread.sleep(i % 20 == 0 ? 1 : 0);
                }
                return System.nanoTime() - startNs;
            });
            new Thread(storm, "storm").start();

            // A client that doesn't read has its reports paused, so this one reads meanwhile.
            Set<String> answered = new HashSet<>();
            while (answered.size() < CANCELS) {
                String answer = late.next("|11=c", "|379=c");
                assertThat(answer).contains("|35=9|", "|39=4|");
                answered.add(answer.replaceAll(".*\\|11=(\\w+).*", "$1"));
            }
            assumeTrue(storm.get() < SLOWEST_STORM_NS, "the host sent too slowly for a pass to mean anything");
        }
    }

    /** A node's warm-up leaves FIX out. Until that code is compiled, a slow host alone can make a storm's answers late. */
    private static void compileThePath(FixSocket socket) throws IOException {
        for (int i = 1; i <= CANCELS; i++) {
            cancel(socket, "w" + i);
            if (i % UNHURRIED_BATCH == 0) {
                socket.next("|11=w" + i + "|", "|379=w" + i + "|");
            }
        }
    }

    private static void cancel(FixSocket socket, String id) throws IOException {
        socket.send("F", "11=" + id + "|41=gone|1=17|55=I0001|54=1");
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
            input = new Scanner(socket.getInputStream(), ISO_8859_1).useDelimiter("\u000110=");
            send(
                    "A",
                    "98=0|108=30|141=Y|554="
                            + cluster.keyOf(cluster.venue().firms().get(0)));
            next("|35=A|");
        }

        void send(String type, String fields) throws IOException {
            String body =
                    "35=%s|49=%d|56=HALYARD|34=%d|52=20270101-00:00:00|%s|".formatted(type, session, ++sent, fields);
            String message = ("8=FIX.4.4|9=" + body.length() + "|" + body).replace('|', '\u0001');
            socket.getOutputStream()
                    .write((message + "10=%03d\u0001".formatted(message.chars().sum() % 256)).getBytes(ISO_8859_1));
        }

        /** The next message that has one of these fields. It throws if none comes. */
        String next(String... fields) {
            while (true) {
                String message = input.next().replace('\u0001', '|') + "|";
                if (Stream.of(fields).anyMatch(message::contains)) {
                    return message;
                }
            }
        }

        @Override
        public void close() throws IOException {
            socket.close();
        }
    }
}
