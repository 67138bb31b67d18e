package halyard.orders;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Locale;
import java.util.UUID;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class ClientIdTest {
    /** Stored marks depend on them. The sum is that of release 0.2.0. */
    @Test
    void stemsOfEveryLengthKeepTheirHashes() {
        long sum = 0;
        for (int length = 0; length <= 30; length++) {
            sum += ClientId.of("abcdefghijklmnopqrstuvwxyz-ABC".substring(0, length) + "123456")
                    .stemHash(7);
        }

        assertThat(sum).isEqualTo(3496521153587268878L);
    }

    @Provide
    Arbitrary<String> ids() {
        var uuids = Arbitraries.randomValue(random -> new UUID(random.nextLong(), random.nextLong()).toString());
        return Arbitraries.oneOf(
                Arbitraries.strings().withCharRange(' ', '~').ofMinLength(1).ofMaxLength(36),
                Arbitraries.strings().withChars("00019a-").ofMinLength(1).ofMaxLength(36),
                Arbitraries.strings().numeric().ofMinLength(1).ofMaxLength(36),
                uuids,
                uuids.map(id -> id.toUpperCase(Locale.ROOT)),
                uuids.map(id -> id.replace('a', 'A')));
    }

    @Property(tries = 20_000)
    void keepsItsTextThroughEncoding(@ForAll("ids") String text) {
        var buffer = new UnsafeBuffer(new byte[ClientId.MAX_ENCODED_LENGTH]);
        var out = new ByteWriter().wrap(buffer, 0);
        ClientId.of(text).write(out);

        var read = ClientId.of("something longer that was here first");
        read.read(new ByteReader().wrap(new UnsafeBuffer(buffer, 0, out.offset()), 0, out.offset()));

        assertThat(read).hasToString(text).isEqualTo(ClientId.of(text));
    }

    @Test
    void splitsACounterFromItsStem() {
        assertThat(ClientId.of("desk-1200").counter()).isEqualTo(1200);
        assertThat(ClientId.of("desk-1200").stemHash(1))
                .isEqualTo(ClientId.of("desk-7").stemHash(1));
        assertThat(ClientId.of("desk").isCounter()).isFalse();
    }

    @Test
    void refusesWhatIsNoId() {
        for (String text : List.of("", "x".repeat(37), "tab\t1", "é")) {
            assertThat(new ClientId().setText(text)).as(text).isFalse();
        }
    }
}
