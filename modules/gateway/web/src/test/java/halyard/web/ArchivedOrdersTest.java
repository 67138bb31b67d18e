package halyard.web;

import static halyard.web.Caller.assertHas;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.engine.ReplicaSettings;
import halyard.orders.Site;
import halyard.web.net.Peers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class ArchivedOrdersTest {
    private static final int RECENT_BYTES = 4 << 10;

    @Test
    void anOpenOrderIsCancelledThoughEveryArchiveIsAway(@TempDir Path folder) throws IOException {
        ReplicaSettings settings = ReplicaSettings.tiny().keepingRecent(RECENT_BYTES);
        try (var venue = new TestVenue(folder, Peers.Limits.DEFAULT, settings)) {
            Caller north = venue.caller(Site.NORTH, 1);
            north.place(101, "I3", "old", "buy", "5", "1");
            for (int i = 0; i < 600; i++) {
                north.place(102, "I3", "a later order, number " + i, "buy", "5", "1");
            }
            List<Path> archives;
            // A walk of the whole tree fails if a replica removes a file meanwhile.
            try (Stream<Path> replicas = Files.list(folder)) {
                archives = replicas.map(replica -> replica.resolve("history/archive/files"))
                        .filter(Files::isDirectory)
                        .toList();
            }
            assertThat(archives).hasSizeGreaterThanOrEqualTo(Site.COUNT);
            for (Path archive : archives) {
                Files.move(archive, archive.resolveSibling("away"));
            }

            String cancel = "{'account':101,'instrument':'I3','client_id':'c','ref_id':'old'}";
            assertHas(
                    venue.caller(Site.SOUTH, 1)
                            .post("/v1/orders/cancel", cancel)
                            .ok(),
                    "{'outcome':'cancelled'}");
        }
    }
}
