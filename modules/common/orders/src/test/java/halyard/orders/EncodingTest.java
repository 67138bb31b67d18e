package halyard.orders;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** The cursors move whole words without a check of their own, so these tests stay at the buffers' ends. */
class EncodingTest {
    @Provide
    Arbitrary<List<Long>> numbers() {
        return Arbitraries.randomValue(random -> random.nextLong() >>> (1 + random.nextInt(63)))
                .list()
                .ofMinSize(1);
    }

    @Property
    void numbersHaveSevenBitsToAByte(@ForAll("numbers") List<Long> numbers) {
        byte[] expected = plainly(numbers);
        var growing = new ExpandableArrayBuffer(1);
        var out = new ByteWriter().wrap(growing, 0);
        numbers.forEach(out::writeVarLong);
        var in = new ByteReader().wrap(new UnsafeBuffer(expected), 0, expected.length);

        assertThat(Arrays.copyOf(growing.byteArray(), out.offset())).isEqualTo(expected);
        assertThat(numbers.stream().map(unused -> in.readVarLong())).isEqualTo(numbers);
        assertThat(in.hasMore()).isFalse();
    }

    @Property
    void neitherCursorPassesTheEndOfItsBuffer(@ForAll("numbers") List<Long> numbers) {
        byte[] encoded = plainly(numbers);
        int shortLength = encoded.length - 1;
        byte[] memory = new byte[encoded.length + Long.BYTES];
        var out = new ByteWriter().wrap(new UnsafeBuffer(memory, 0, shortLength), 0);
        var in = new ByteReader().wrap(new UnsafeBuffer(encoded, 0, shortLength), 0, shortLength);

        assertThatThrownBy(() -> numbers.forEach(out::writeVarLong)).isInstanceOf(IndexOutOfBoundsException.class);
        assertThat(Arrays.copyOfRange(memory, shortLength, memory.length)).containsOnly(0);
        assertThatThrownBy(() -> numbers.forEach(unused -> in.readVarLong()))
                .isInstanceOf(MalformedDataException.class);
    }

    @Test
    void aStretchOutsideTheBufferIsRefused() {
        var buffer = new UnsafeBuffer(new byte[16]);
        for (int[] stretch : new int[][] {{-1, 4}, {0, 17}, {12, 5}, {4, -1}, {1, Integer.MAX_VALUE}}) {
            assertThatThrownBy(() -> new ByteReader().wrap(buffer, stretch[0], stretch[1]))
                    .isInstanceOf(MalformedDataException.class);
        }
    }

    @Property
    void anActionKeepsItsAttemptsTag(@ForAll @IntRange(max = Action.MAX_ATTEMPT_TAG) int tag) {
        var action = new Action();
        action.clientId.set(ClientId.of("a-1"));
        action.timeInForce = TimeInForce.DAY;
        action.attemptTag = tag;
        var buffer = new ExpandableArrayBuffer();
        var out = new ByteWriter().wrap(buffer, 0);
        action.write(out);
        var in = new ByteReader().wrap(buffer, 0, out.offset());
        var read = new Action();
        read.attemptTag = 7;

        assertThat(Control.isNext(in)).isFalse();
        read.read(in);
        assertThat(read).usingRecursiveComparison().isEqualTo(action);
        Action.skip(in.wrap(buffer, 0, out.offset()));
        assertThat(in.hasMore()).isFalse();
    }

    @Property
    void anActionKeepsItsTieBesideAnySession(
            @ForAll @IntRange int session, @ForAll boolean ties, @ForAll boolean releases) {
        var action = new Action();
        action.clientId.setText("a");
        action.session = session;
        action.ties = ties;
        action.releases = releases;
        UnsafeBuffer bytes = encoded(action);
        var read = new Action();

        read.read(new ByteReader().wrap(bytes, 0, bytes.capacity()));

        assertThat(read).usingRecursiveComparison().isEqualTo(action);
    }

    @Property
    void aSequencedActionMayDifferOnlyInWhatAPrimarySets(
            @ForAll @IntRange(min = 1, max = ClientId.MAX_TEXT_LENGTH) int idLength,
            @ForAll ActionKind kind,
            @ForAll boolean isNamed) {
        var action = new Action();
        action.kind = kind;
        action.attemptTag = 7;
        action.sender = isNamed ? 9 : Action.UNNAMED;
        action.clientId.setText("x".repeat(idLength));
        action.refId.setText("y");
        UnsafeBuffer sent = encoded(action);
        action.reservation = true;
        action.tellsOwner = true;
        action.isShared = isNamed;
        int length = sent.capacity();

        assertThat(Action.isSequencedAs(sent, 0, length, encoded(action), 0)).isTrue();
        assertThat(Action.isSequencedAs(sent, 0, length, new UnsafeBuffer(sent, 0, length - 1), 0))
                .isFalse();
        for (int at = 0; at < length; at++) {
            UnsafeBuffer other = encoded(action);
            other.putByte(at, (byte) (other.getByte(at) ^ 1));
            assertThat(Action.isSequencedAs(sent, 0, length, other, 0))
                    .as("byte %d", at)
                    .isFalse();
        }
        action.isShared = true;
        assertThat(Action.isSequencedAs(sent, 0, length, encoded(action), 0)).isEqualTo(isNamed);
    }

    private static UnsafeBuffer encoded(Action action) {
        var buffer = new ExpandableArrayBuffer();
        var out = new ByteWriter().wrap(buffer, 0);
        action.write(out);
        return new UnsafeBuffer(Arrays.copyOf(buffer.byteArray(), out.offset()));
    }

    private static byte[] plainly(List<Long> numbers) {
        var bytes = new ByteArrayOutputStream();
        for (long number : numbers) {
            long rest = number;
            for (; rest >= 0x80; rest >>>= 7) {
                bytes.write((int) rest | 0x80);
            }
            bytes.write((int) rest);
        }
        return bytes.toByteArray();
    }
}
