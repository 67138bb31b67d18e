package halyard.testbed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.node.Machine;
import halyard.orders.Site;
import halyard.venue.Firm;
import halyard.venue.GatewayNode;
import halyard.venue.Instrument;
import halyard.venue.Step;
import halyard.venue.Venue;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFolderTest {
    @TempDir
    Path path = Path.of("");

    @Test
    void aTinyMachineGetsOneGatewayInEachSite() {
        ClusterFolder folder = ClusterFolder.openOrCreate(path, shards(2).withGatewaysFitting(new Machine(2, 24_576)));

        assertThat(folder.venue().gateways())
                .extracting(GatewayNode::name)
                .containsExactly("north-gateway-1", "south-gateway-1", "west-gateway-1");
        assertThat(ClusterPlan.DEFAULT.withGatewaysFitting(new Machine(4, 24_576)))
                .isEqualTo(ClusterPlan.DEFAULT);
    }

    @Test
    void theDefaultVenueHasEveryInstrumentAndAccountAndNoSharedPort() {
        ClusterFolder folder = ClusterFolder.openOrCreate(path, shards(4));
        Venue venue = folder.venue();

        assertThat(venue.instruments())
                .hasSize(2400)
                .endsWith(new Instrument(2400, "I2400", Step.parse("0.01"), Step.ONE));
        assertThat(venue.firms().stream()
                        .mapToInt(firm -> firm.lastAccount() - firm.firstAccount() + 1)
                        .sum())
                .isEqualTo(1_800_000);
        assertThat(Node.all(venue, folder.links()))
                .hasSize(12)
                .flatMap(Node::addresses)
                .hasSize(45)
                .doesNotHaveDuplicates();
        assertThat(folder.links()).extracting(SiteLink::roundTripMs).containsExactly(2.0, 70.0, 70.0);
    }

    @Test
    void keysArePrivateAndTheVenueFileHasOnlyTheirDigests() throws IOException {
        ClusterFolder folder = ClusterFolder.openOrCreate(path, shards(1));
        Firm firm = folder.venue().firms().get(3);
        String key = folder.keyOf(firm);

        assertThat(firm.keyDigests()).containsExactly(Firm.digestOf(key));
        assertThat(folder.paths().venueFile()).content().doesNotContain(key);
        assertThat(PosixFilePermissions.toString(
                        Files.getPosixFilePermissions(folder.paths().secrets().firmKeys())))
                .isEqualTo("rw-------");
    }

    @Test
    void anExistingClusterKeepsItsIdentityAndRefusesAnotherShape() {
        Venue first = ClusterFolder.openOrCreate(path, shards(2)).venue();

        assertThat(ClusterFolder.openOrCreate(path, ClusterPlan.DEFAULT).venue())
                .isEqualTo(first);
        assertThatThrownBy(() -> ClusterFolder.openOrCreate(path, shards(3)))
                .hasMessageContaining("was made with --shards 2");
    }

    @Test
    void aPortInUseIsNamedAndLeavesNoCluster() throws IOException {
        ClusterPlan plan = shards(1);
        int port = plan.ports(Machine.here()).gateway(Site.SOUTH, 0).port();
        try (ServerSocket taken = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            assertThatThrownBy(() -> ClusterFolder.openOrCreate(path, plan))
                    .hasMessageContaining(
                            "south-gateway-1 needs 127.0.0.1:" + taken.getLocalPort() + ", which is in use");
        }
        assertThat(path).isEmptyDirectory();
    }

    private static ClusterPlan shards(int count) {
        return new ClusterPlan(count, null, null, null).onFreePorts();
    }
}
