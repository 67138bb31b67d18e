package halyard.gateway.feed;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.gateway.queries.Sequences;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class FeedLogTest {
    private static final long POSITION = 5;

    @Test
    void aQuietWeekKeepsToTheBudgetAndLosesNoPlace() {
        FeedSettings settings = FeedSettings.ofGateway(256 << 20, 4);
        var log = new FeedLog(settings, 4, 0, POSITION, 0);
        var idle = new Sequences();
        for (int instrument = 1; instrument <= 600; instrument++) {
            idle.add(instrument, 1);
        }

        for (long second = 0; second < TimeUnit.DAYS.toSeconds(7); second++) {
            log.appendIdle(idle);
            log.publish(POSITION + second, 0);
            // Gives each chunk a start of its own, by which it can be found.
            log.append(1, POSITION + second + 1, "status");
        }

        assertThat(listsHeldIn(log) * idle.size() * (Integer.BYTES + Long.BYTES))
                .isBetween(1L, settings.logBytes());
        assertThat(log.reaches(log.position())).isTrue();
    }

    private static long listsHeldIn(FeedLog log) {
        long oldest = 0;
        while (!log.reaches(oldest)) {
            oldest++;
        }
        long lists = 0;
        for (LogChunk chunk = log.chunkAfter(oldest); chunk != null; chunk = chunk.next) {
            for (int entry = 0; entry < chunk.count; entry++) {
                lists += chunk.news(entry) instanceof Sequences ? 1 : 0;
            }
        }
        return lists;
    }
}
