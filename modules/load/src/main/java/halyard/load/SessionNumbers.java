package halyard.load;

import halyard.orders.SessionKey;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Gives each run session numbers of its own, so that it gets no other run's reports. */
final class SessionNumbers {
    /** Lower numbers are left for people. */
    private static final int FIRST = 1024;

    private static final int END = SessionKey.MAX_NUMBER + 1;

    private SessionNumbers() {}

    /** Returns the first of {@code count} numbers. The file holds the next free one, and starts over at the end. */
    static synchronized int claim(@Nullable Path file, int count) {
        if (file == null) {
            return ThreadLocalRandom.current().nextInt(FIRST, END - count);
        }
        try (var channel =
                FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            channel.lock();
            ByteBuffer next = ByteBuffer.allocate(Integer.BYTES);
            channel.read(next, 0);
            int first = next.getInt(0) < FIRST || next.getInt(0) > END - count ? FIRST : next.getInt(0);
            channel.write(next.clear().putInt(0, first + count), 0);
            return first;
        } catch (IOException e) {
            throw new LoadException("can't claim session numbers", e);
        }
    }
}
