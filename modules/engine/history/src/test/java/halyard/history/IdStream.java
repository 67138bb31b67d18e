package halyard.history;

import halyard.orders.Action;
import halyard.orders.ClientId;
import java.util.SplittableRandom;
import java.util.UUID;
import org.agrona.concurrent.UnsafeBuffer;

/** New IDs for a benchmark, from 1.8 million uneven accounts. Each account uses UUIDs, or a counter of its own. */
final class IdStream {
    private static final int ACCOUNTS = 1_800_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final int[] counters = new int[ACCOUNTS + 1];
    private final UnsafeBuffer text = new UnsafeBuffer(new byte[ClientId.MAX_TEXT_LENGTH]);
    private final int stemLength = text.putStringWithoutLengthAscii(0, "day7-");
    private final ClientId uuid = ClientId.of(new UUID(0x4000, 0).toString());
    private final int uuidPercent;

    IdStream(int uuidPercent) {
        this.uuidPercent = uuidPercent;
    }

    void next(Action action) {
        double even = random.nextDouble();
        action.account = 1 + (int) (even * even * even * ACCOUNTS);
        action.instrument = 1 + random.nextInt(600);
        action.price = 10_000L + random.nextInt(100);
        action.quantity = 1L + random.nextInt(500);
        if (action.account * 37 % 100 < uuidPercent) {
            action.clientId.set(uuid);
            action.clientId.setWord(0, uuid.word(0) | random.nextLong() >>> 12 << Byte.SIZE);
            action.clientId.setWord(1, random.nextLong());
        } else {
            int digits = text.putNaturalIntAscii(stemLength, ++counters[action.account]);
            action.clientId.setText(text, 0, stemLength + digits);
        }
    }
}
