package halyard.gateway.pool;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import halyard.runtime.Address;
import halyard.venue.EngineNode;
import halyard.venue.GatewayNode;
import halyard.venue.Tuning;
import halyard.venue.Venue;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PoolSizeTest {
    @ParameterizedTest
    @CsvSource({"1, 1", "2, 1", "3, 2", "4, 3", "5, 4", "64, 4"})
    void aGatewayOnItsOwnMachineUsesAllButOneCoreUpToThreeAndASpare(int cores, int workers) {
        assertThat(sizeWith(node -> new Address("host-" + node, 1), cores)).isEqualTo(workers);
    }

    @ParameterizedTest
    @CsvSource({"2, 1", "16, 1", "18, 2", "24, 3", "32, 4"})
    void oneOfNineNodesOnAMachineCountsOnTheCoresOfALostSite(int cores, int workers) {
        assertThat(sizeWith(node -> new Address("localhost", 100 + 10 * node), cores))
                .isEqualTo(workers);
    }

    private static int sizeWith(IntFunction<Address> addresses, int cores) {
        List<EngineNode> engines = IntStream.range(0, 3)
                .mapToObj(i -> new EngineNode("engine-" + i, Site.at(i), addresses.apply(i), List.of(0)))
                .toList();
        List<GatewayNode> gateways = IntStream.range(3, 9)
                .mapToObj(i -> new GatewayNode("gateway-" + i, Site.at(i % 3), addresses.apply(i)))
                .toList();
        var venue = new Venue(1, 1, engines, gateways, List.of(), List.of(), Map.of(), Tuning.DEFAULT);
        return PoolSize.of(venue, gateways.get(0), cores);
    }
}
