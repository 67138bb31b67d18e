package halyard.venue;

import halyard.orders.Site;
import halyard.runtime.Address;
import java.util.List;
import java.util.Map;

/** A process that holds one replica of each of its shards. They listen on consecutive ports from {@code address}. */
public record EngineNode(
        String name, Site site, Address address, List<Integer> shards, Map<Service, Address> services) {
    public EngineNode(String name, Site site, Address address, List<Integer> shards) {
        this(name, site, address, shards, Map.of());
    }

    public Address addressOf(int shard) {
        return address.plusPorts(shards.indexOf(shard));
    }
}
