package halyard.venue;

import halyard.orders.Site;
import halyard.runtime.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/** A venue's folder, with one shard on free loopback ports. Its engines are named after their sites. */
final class TestVenue {
    private static final Set<Integer> GIVEN_PORTS = ConcurrentHashMap.newKeySet();

    final VenueFolder folder;
    final Path file;
    final List<String> log = new ArrayList<>();

    TestVenue(Path root) {
        folder = new VenueFolder(root);
        file = folder.venueFile();
        List<EngineNode> engines = Arrays.stream(Site.values())
                .map(site -> new EngineNode(site.toString(), site, freeAddress(), List.of(0)))
                .toList();
        var gateway = new GatewayNode("gateway", Site.NORTH, freeAddress());
        new NewVenue(1, engines, List.of(gateway), Map.of(), Tuning.DEFAULT).writeTo(folder);
    }

    Venue read() {
        return VenueFile.read(file);
    }

    void edit(UnaryOperator<String> change) {
        VenueFolder.writePublic(file, change.apply(VenueFile.text(file)));
    }

    /** Lets the watch see the file, and then see that it stands still. */
    void show(VenueWatch... watches) {
        for (VenueWatch watch : watches) {
            watch.look(log::add);
            watch.look(log::add);
        }
    }

    static Address freeAddress() {
        try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            // The system may offer a port again once it is closed.
            int port = socket.getLocalPort();
            return GIVEN_PORTS.add(port) ? new Address("127.0.0.1", port) : freeAddress();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
