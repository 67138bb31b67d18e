package halyard.fix.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.paritytrading.philadelphia.FIXConfig;
import com.paritytrading.philadelphia.FIXConnection;
import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXTimestamp;
import com.paritytrading.philadelphia.FIXVersion;
import com.sun.management.ThreadMXBean;
import halyard.orders.ClientId;
import halyard.venue.Step;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.channels.Pipe;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WireTest {
    /** Data fields aside, and from each part of {@link Tag#slotOf}. */
    private static final int[] TAGS = {1, 11, 151, 1023, 1024, 19_999, 20_000, 20_127, 20_128, 99_999};

    private final Draft draft = new Draft();
    private final MessageReader reader = new MessageReader();
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void aMessageInsideADataFieldIsNeverReadWhereverTheBytesAreSplit() {
        for (int padding : new int[] {0, 4040, 5000}) {
            String data = "x".repeat(padding) + frame("35=0|") + frame("35=D|");
            byte[] bytes =
                    (frame("35=B|354=" + data.length() + "|355=" + data + "|") + frame("35=1|")).getBytes(ISO_8859_1);
            ByteBuf input = Unpooled.buffer();
            var types = new StringBuilder();
            FieldWalk rest = null;
            for (byte next : bytes) {
                input.writeByte(next);
                if (rest == null || rest.passOver(input)) {
                    Message message = reader.next(input);
                    rest = message == null ? null : reader.rest();
                    types.append(message == null ? "" : message.valueAt(0));
                    assertThat(reader.garbledBytes()).isZero();
                }
            }
            assertThat(types).hasToString("B1");
        }
    }

    private static String frame(String body) {
        String text = ("8=FIX.4.4|9=" + body.length() + "|" + body).replace('|', '\u0001');
        return text + String.format(Locale.ROOT, "10=%03d\u0001", text.chars().sum() % 256);
    }

    /** Releases up to 0.4.0 sent what Philadelphia encoded. */
    @Test
    void writesWhatPhiladelphiaDoesAndReadsItBack() throws IOException {
        Pipe pipe = Pipe.open();
        var config = FIXConfig.newBuilder()
                .setVersion(FIXVersion.FIX_4_4)
                .setTxBufferCapacity(8192)
                .build();
        try (var philadelphia = new FIXConnection(pipe.source(), pipe.sink(), config, message -> {}, 0)) {
            for (int round = 0; round < 2000; round++) {
                var theirs = new FIXMessage(64, 64);
                theirs.addField(Tag.MSG_TYPE).setChar('8');
                draft.begin().putType(Tag.MSG_TYPE, '8');
                for (int left = random.nextInt(50); left > 0; left--) {
                    addToBoth(TAGS[random.nextInt(TAGS.length)], theirs);
                }
                philadelphia.send(theirs);
                var sent = ByteBuffer.allocate(8192);
                int length = pipe.source().read(sent);
                int start = draft.finish();

                assertThat(new String(draft.bytes, start, draft.end() - start, ISO_8859_1))
                        .isEqualTo(new String(sent.array(), 0, length, ISO_8859_1));
                Message read = Objects.requireNonNull(reader.next(Unpooled.wrappedBuffer(sent.flip())));
                assertThat(read.fieldCount()).isEqualTo(theirs.getFieldCount());
                for (int tag : TAGS) {
                    assertThat(read.indexOf(tag)).isEqualTo(theirs.indexOf(tag));
                    assertThat(String.valueOf(read.valueOf(tag))).isEqualTo(String.valueOf(theirs.valueOf(tag)));
                }
            }
        }
    }

    @Test
    void writingAndReadingAllocateNothing() {
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        ClientId id = ClientId.of("order-1");
        Step tick = Step.parse("0.05");
        ByteBuf wire = Unpooled.buffer(256);
        int allocating = 0;
        for (int count = 1; count <= 1000; count++) {
            long before = threads.getCurrentThreadAllocatedBytes();
            draft.begin()
                    .putType(Tag.MSG_TYPE, MsgType.NEW_ORDER)
                    .put(Tag.CL_ORD_ID, id)
                    .put(Tag.SYMBOL, "I1")
                    .put(Tag.ACCOUNT, count)
                    .put(Tag.PRICE, tick, count)
                    .putTime(Tag.TRANSACT_TIME, 1000L * count);
            int start = draft.finish();
            Message read = Objects.requireNonNull(
                    reader.next(wire.clear().writeBytes(draft.bytes, start, draft.end() - start)));
            long sum = tick.count(Fields.required(read, Tag.PRICE)) + Fields.number(read, Tag.ACCOUNT);
            Fields.readId(read, Tag.CL_ORD_ID, id);
            allocating += threads.getCurrentThreadAllocatedBytes() == before ? 0 : 1;

            assertThat(sum).isEqualTo(2L * count);
        }
        assertThat(allocating)
                .as("messages that allocated, as loading a class does")
                .isLessThan(20);
    }

    private void addToBoth(int tag, FIXMessage theirs) {
        long number = random.nextLong() >> random.nextInt(1, Long.SIZE);
        switch (random.nextInt(3)) {
            case 0 -> {
                theirs.addField(tag).setInt(number);
                draft.put(tag, number);
            }
            case 1 -> {
                var time = new FIXTimestamp();
                time.setEpochMilli(Math.abs(number) / 1000);
                theirs.addField(tag).setTimestampMillis(time);
                draft.putTime(tag, Math.abs(number));
            }
            default -> {
                var text = new StringBuilder();
                random.ints(random.nextInt(40), 2, 256).forEach(next -> text.append((char) next));
                theirs.addField(tag).setString(text);
                draft.put(tag, random.nextBoolean() ? text : text.toString());
            }
        }
    }
}
