package halyard.gateway.binary;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NewListingsTest {
    private static final int CONNECTIONS = 5000;

    private final NewListings listings = new NewListings();
    private final List<Integer> told = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"1200, 5", "1, 100"})
    void thousandsOfConnectionsAreEachToldOnceAndOnlyAFewInATurn(int instruments, int mostInATurn) {
        List<Integer> connections = IntStream.range(0, CONNECTIONS).boxed().toList();
        connections.forEach(connection -> listings.add(() -> {
            told.add(connection);
            return instruments;
        }));

        for (boolean moreWait = true; moreWait; ) {
            int before = told.size();
            moreWait = listings.work();
            assertThat(told.size() - before).isBetween(1, mostInATurn);
        }

        assertThat(told).isEqualTo(connections);
    }
}
