package halyard.venue;

import halyard.fakeruntime.FreePorts;
import halyard.orders.Site;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** A venue's folder, with one shard on free loopback ports. Its engines are named after their sites. */
final class TestVenue {
    final VenueFolder folder;
    final Path file;
    final List<String> log = new ArrayList<>();

    TestVenue(Path root) {
        folder = new VenueFolder(root);
        file = folder.venueFile();
        List<EngineNode> engines = Arrays.stream(Site.values())
                .map(site -> new EngineNode(site.toString(), site, FreePorts.one(), List.of(0)))
                .toList();
        var gateway = new GatewayNode("gateway", Site.NORTH, FreePorts.one());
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
}
