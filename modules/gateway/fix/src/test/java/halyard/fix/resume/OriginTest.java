package halyard.fix.resume;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.fix.session.Logon;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Each mark is one shard's. */
class OriginTest {
    private static final Logon LOGON = new Logon("key", "1", 1, false, 30, 500, false, 0, false, 0);
    private static final long UNRANKED = Turn.after(Turn.ofRank(1), new SplittableRandom(1));

    @Test
    void onlyAMarkWhoseShardHasMissedALogonIsDoubted() {
        MarkStore.Stored replaced = markOf(Turn.ofRank(1), 9, 40);
        MarkStore.Stored successors = markOf(Turn.ofRank(2), 1, 3);
        Origin origin = logOn(replaced, successors);

        assertThat(origin.doubts(replaced)).isTrue();
        assertThat(origin.doubts(successors)).isFalse();
        assertThat(origin.firstUnanswered()).isEqualTo(3);
    }

    @Test
    void aWritersLastStepCountsThoughItConfirmsLess() {
        Origin origin = logOn(markOf(Turn.ofRank(1), 7, 40), markOf(Turn.ofRank(1), 8, 20));

        assertThat(origin.firstUnanswered()).isEqualTo(20);
    }

    @Test
    void aLogonWithoutARankMayHaveFollowedAnyWhoseMarkItDidNotFind() {
        MarkStore.Stored unranked = markOf(UNRANKED, 1, 3);
        MarkStore.Stored ranked = markOf(Turn.ofRank(2), 1, 40);
        Origin origin = logOn(unranked, ranked);

        assertThat(List.of(unranked, ranked)).allMatch(origin::doubts);
        assertThat(origin.firstUnanswered()).isOne();
        assertThat(logOn(unranked, unranked).doubts(unranked)).isFalse();
    }

    @Test
    void aMarkOf040ResumesItsSessionAndIsBelowEveryTurn() {
        String time = Long.toString(1_799_424_346_102_252L, Character.MAX_RADIX);
        Mark mark = Objects.requireNonNull(Mark.parse("~1.2s.0.14.1t.%1$s.%1$s.a.14.9.k.1.0".formatted(time)));
        var stored = new MarkStore.Stored(mark, 0, 101, 0);
        Origin origin = logOn(stored, stored);

        assertThat(origin.doubts(stored)).isFalse();
        assertThat(origin.firstUnanswered()).isEqualTo(40);
        assertThat(List.of(stored.turn(), origin.replays())).allMatch(old -> old < Turn.ofRank(1));
    }

    private static Origin logOn(MarkStore.Stored... found) {
        return Origin.of(LOGON, List.of(found), true, false, Turn.ofRank(3));
    }

    private static MarkStore.Stored markOf(long turn, long step, long firstUnanswered) {
        var writer = new Writer(turn, Writer.UNKNOWN.start(), 0);
        var answered = new Answered(firstUnanswered, 1);
        return new MarkStore.Stored(
                new Mark(5, firstUnanswered, 0, false, 0, writer, answered, RejectedReports.NONE), step, 6, 0);
    }
}
