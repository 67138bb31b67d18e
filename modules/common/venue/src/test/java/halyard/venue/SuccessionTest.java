package halyard.venue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import halyard.orders.Site;
import halyard.runtime.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SuccessionTest {
    private final VenueFolder folder;
    private final Venue first;

    SuccessionTest(@TempDir Path root) throws IOException {
        folder = new VenueFolder(root);
        Map<Site, List<String>> hosts = Map.of(
                Site.NORTH, List.of("a.test", "b.test"), Site.SOUTH, List.of("a.test"), Site.WEST, List.of("w.test"));
        HostPlan.venueOf(2, 7000, hosts, hosts).writeTo(folder);
        Files.writeString(folder.venueFile(), text().replace("[[gateway]]", "# Was on a.test:8000.\n[[gateway]]"));
        first = VenueFile.read(folder.venueFile());
    }

    @Test
    void onlyThatSitesNodesGetNewHostsCredentialsAndTenancies() throws IOException {
        Venue after = replaceNorth(List.of(), Map.of("a.test", "[fd00::1]", "b.test", "c.test"));

        assertThat(after.engines()).extracting(EngineNode::tenancy).containsExactly(1, 1, 0, 0);
        assertThat(after.nodeNames().stream()
                        .flatMap(name -> Credentials.addressesOf(after, name).stream())
                        .map(Address::host)
                        .distinct())
                .containsExactly("[fd00::1]", "c.test", "a.test", "w.test");
        assertThat(after.nodeNames())
                .filteredOn(name -> !after.credentials().agreesWith(first.credentials(), name))
                .containsExactly("north-engine-1", "north-engine-2", "north-gateway-1", "north-gateway-2");
        assertThat(after.credentials().ofNode("north-gateway-1")).isNotNull();
        assertThat(text()).contains("# Was on a.test:8000.");
    }

    @Test
    void eachTenancyIsAboveAllThatTheSiteHasHad() {
        replaceNorth(List.of("north-engine-1"), Map.of());
        replaceNorth(List.of("north-engine-1"), Map.of());

        Venue after = replaceNorth(List.of("north-engine-2"), Map.of());

        assertThat(after.engines()).extracting(EngineNode::tenancy).containsExactly(2, 3, 0, 0);
        assertThat(after.credentials().agreesWith(first.credentials(), "north-gateway-1"))
                .isTrue();
    }

    @Test
    void aWrongOneIsRefusedAndChangesNothing() throws IOException {
        String before = text() + Files.readString(folder.credentialsOf("north-engine-1"));

        assertThatThrownBy(() -> replaceNorth(List.of("south-engine-1"), Map.of()))
                .hasMessageContaining("no node named");
        assertThatThrownBy(() -> replaceNorth(List.of(), Map.of("w.test", "c.test")))
                .hasMessageContaining("is on w.test");
        assertThatThrownBy(() -> replaceNorth(List.of(), Map.of("a.test", "w.test")))
                .hasMessageContaining("already listens");
        Files.delete(folder.authorityKey());
        assertThatThrownBy(() -> replaceNorth(List.of(), Map.of())).hasMessageContaining("ca.key is missing");

        assertThat(text() + Files.readString(folder.credentialsOf("north-engine-1")))
                .isEqualTo(before);
    }

    private Venue replaceNorth(List<String> only, Map<String, String> hosts) {
        return new Succession(Set.of(Site.NORTH), only, hosts).applyTo(folder.venueFile(), venue -> {});
    }

    private String text() throws IOException {
        return Files.readString(folder.venueFile());
    }
}
