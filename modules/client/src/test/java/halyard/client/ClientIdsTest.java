package halyard.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClientIdsTest {
    private static final Instant START = Instant.ofEpochMilli(1_800_000_000_000L);

    @Test
    void idsRiseWithTheTime() {
        List<String> ids = LongStream.range(0, 3000)
                .mapToObj(micros -> ClientIds.at(START.plusNanos(micros * 1000)))
                .toList();

        assertThat(ids).isSorted().map(UUID::fromString).allMatch(id -> id.version() == 7 && id.variant() == 2);
        assertThat(UUID.fromString(ids.get(0)).getMostSignificantBits() >>> 16).isEqualTo(START.toEpochMilli());
    }

    @Test
    void idsOfOneInstantDiffer() {
        assertThat(Stream.generate(() -> ClientIds.at(START)).limit(1000)).doesNotHaveDuplicates();
    }
}
