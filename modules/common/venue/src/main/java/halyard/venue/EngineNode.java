package halyard.venue;

import halyard.orders.Site;
import halyard.runtime.Address;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A process that holds one replica of each of its shards. They listen on consecutive ports from {@code address}.
 *
 * @param archive where older history goes, if not in the data folder
 */
public record EngineNode(
        String name,
        Site site,
        Address address,
        List<Integer> shards,
        Map<Service, Address> services,
        @Nullable Path archive) {
    /** One sequencer keeps up with about so many matchers. */
    private static final int MAX_CREW = 4;

    public EngineNode(String name, Site site, Address address, List<Integer> shards, Map<Service, Address> services) {
        this(name, site, address, shards, services, null);
    }

    public EngineNode(String name, Site site, Address address, List<Integer> shards) {
        this(name, site, address, shards, Map.of());
    }

    /** The shards that share each sequencer thread. */
    public List<List<Integer>> crews() {
        int count = (shards.size() + MAX_CREW - 1) / MAX_CREW;
        return IntStream.range(0, count)
                .mapToObj(crew -> shards.subList(crew * shards.size() / count, (crew + 1) * shards.size() / count))
                .toList();
    }

    public Address addressOf(int shard) {
        return address.plusPorts(shards.indexOf(shard));
    }
}
