package halyard.venue;

import halyard.orders.Site;
import halyard.runtime.Address;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A process that holds one replica of each of its shards. They listen on consecutive ports from {@code address}.
 *
 * @param archive where older history goes, if not in the data folder
 * @param journal a folder on a device for the commit log alone, if that is not to be in the data folder
 * @param tenancy tells it from the machines that it has replaced, which have lower ones
 */
public record EngineNode(
        String name,
        Site site,
        Address address,
        List<Integer> shards,
        Map<Service, Address> services,
        @Nullable Path archive,
        @Nullable Path journal,
        int tenancy) {

    public EngineNode(String name, Site site, Address address, List<Integer> shards, Map<Service, Address> services) {
        this(name, site, address, shards, services, null, null, 0);
    }

    public EngineNode(String name, Site site, Address address, List<Integer> shards) {
        this(name, site, address, shards, Map.of());
    }

    public EngineNode withStorage(@Nullable Path otherArchive, @Nullable Path otherJournal) {
        return new EngineNode(name, site, address, shards, services, otherArchive, otherJournal, tenancy);
    }

    public EngineNode asTenant(int later, Address at) {
        return new EngineNode(name, site, at, shards, services, archive, journal, later);
    }

    public Address addressOf(int shard) {
        return address.plusPorts(shards.indexOf(shard));
    }
}
