package halyard.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.core.names.SpelledId;
import halyard.orders.ClientId;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SpelledIdTest {
    @Test
    @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void idsWhoseHashesCollideDoNotMakeAMapSlow() {
        // "AQ" and "B2" have one hash.
        List<SpelledId> keys = IntStream.range(1 << 18, (1 << 18) + 200_000)
                .mapToObj(
                        bits -> Integer.toBinaryString(bits).replace("0", "AQ").replace("1", "B2"))
                .map(symbol -> new SpelledId(1, symbol, ClientId.of("a")))
                .toList();

        assertThat(keys.stream().map(SpelledId::hashCode).distinct()).hasSize(1);
        assertThat(new HashSet<>(keys).size()).isEqualTo(keys.size());
    }
}
