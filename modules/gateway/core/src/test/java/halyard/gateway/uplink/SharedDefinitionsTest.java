package halyard.gateway.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Setting;
import halyard.venue.Instrument;
import java.util.Arrays;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class SharedDefinitionsTest {
    private final SharedDefinitions shared = new SharedDefinitions();

    @Test
    void equalMessagesAndEntriesAreKeptOnce() {
        List<Setting> first = decode(1, 2);

        assertThat(decode(1, 2)).isSameAs(first);
        assertThat(decode(1, 3)).containsExactly(listing(1), listing(3)).first().isSameAs(first.get(0));
    }

    private List<Setting> decode(int... ids) {
        byte[] bytes = Setting.encode(
                Arrays.stream(ids).mapToObj(SharedDefinitionsTest::listing).toList());
        return shared.decode(new UnsafeBuffer(bytes), 0, bytes.length);
    }

    private static Setting listing(int id) {
        return new Instrument(id, "I" + id).toListing();
    }
}
