package halyard.load;

import halyard.orders.SessionKey;
import halyard.orders.Site;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.ThreadLocalRandom;

/** Gives each run session numbers of its own, so that it gets no other run's reports. */
final class SessionNumbers {
    /** Lower numbers are left for people. */
    private static final int FIRST = 1024;

    /** A number past this would be claimed in the journal, by an action that the run didn't send. */
    private static final int END = SessionKey.FIRST_FOR_NAMES;

    private SessionNumbers() {}

    static int claim(LoadSettings settings, int count) {
        return settings.sessionFile != null && settings.part.equals(Part.WHOLE)
                ? claim(settings.sessionFile, count)
                : draw(settings.part, count);
    }

    /** Returns the first of {@code count} numbers, drawn from a range that no other part of the run has. */
    static int draw(Part part, int count) {
        Site site = part.site();
        int ofSite = (END - FIRST) / (site == null ? 1 : Site.COUNT);
        int ofPart = ofSite / part.count();
        if (count > ofPart) {
            throw new LoadException(
                    "each firm would need " + count + " session numbers here, and part " + part + " has " + ofPart,
                    null);
        }
        int first = FIRST + (site == null ? 0 : site.ordinal() * ofSite) + (part.number() - 1) * ofPart;
        return first + ThreadLocalRandom.current().nextInt(ofPart - count + 1);
    }

    /** Returns the first of {@code count} numbers. The file holds the next free one, and starts over at the end. */
    static synchronized int claim(Path file, int count) {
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
