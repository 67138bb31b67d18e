package halyard.fix.resume;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fix.session.Logon;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A connection that logged on at 100 s, by clocks that may have been fast then, is replaced at 200 s. */
class OriginTest {
    private static final long SECOND = 1_000_000;
    private static final Logon LOGON = new Logon("key", "1", 1, false, 30, 1, true, 0, false, 0);

    @ParameterizedTest
    @ValueSource(longs = {0, 3600})
    void aReplacedConnectionsLaterMarkIsDoubtedByTheNextLogon(long errorSeconds) {
        long replaced = (100 + errorSeconds) * SECOND;
        long successor = logOnAt(200, markOf(replaced, 150)).logonMicros();
        MarkStore.Stored late = markOf(replaced, 202);

        assertThat(logOnAt(300, markOf(successor, 204), late).doubts(late)).isTrue();
        assertThat(logOnAt(9000, markOf(successor, 204), late).doubts(late)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 3600})
    void andByItsSuccessorWhenThatReachesTheShard(long errorSeconds) {
        long replaced = (100 + errorSeconds) * SECOND;

        Origin successor = logOnAt(200, markOf(replaced, 150)).afterLogon(200 * SECOND);

        assertThat(successor.doubts(markOf(replaced, 202))).isTrue();
        assertThat(successor.doubts(markOf(replaced, 199))).isFalse();
    }

    @Test
    void aMarkFromBeforeTheTakeoverIsBelieved() {
        MarkStore.Stored early = markOf(100 * SECOND, 199);

        assertThat(logOnAt(300, markOf(200 * SECOND, 204), early).doubts(early)).isFalse();
    }

    private static Origin logOnAt(long seconds, MarkStore.Stored... found) {
        return Origin.of(LOGON, List.of(found), true, false, seconds * SECOND);
    }

    private static MarkStore.Stored markOf(long logonMicros, long writtenSeconds) {
        var writer = new Writer(logonMicros, Writer.UNKNOWN.start(), 0);
        return new MarkStore.Stored(
                new Mark(5, 1, 0, false, 0, writer, Answered.NONE, RejectedReports.NONE),
                6,
                0,
                writtenSeconds * SECOND);
    }
}
