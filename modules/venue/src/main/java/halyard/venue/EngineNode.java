package halyard.venue;

import halyard.orders.Site;
import halyard.runtime.Address;
import java.util.List;

/** A process that holds one replica of each of its shards. They listen on consecutive ports from {@code address}. */
public record EngineNode(String name, Site site, Address address, List<Integer> shards) {
    public Address addressOf(int shard) {
        return address.plusPorts(shards.indexOf(shard));
    }
}
