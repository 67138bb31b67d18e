package halyard.load;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Site;
import org.junit.jupiter.api.Test;

class FiguresTest {
    private static final long MS = 1_000_000;

    @Test
    void anIdleShardHasNoGap() {
        var gaps = new AckGaps(2);
        gaps.onOffered(0, 0);
        gaps.onAnswered(0, 3 * MS, 1);
        gaps.onOffered(0, 900 * MS);
        gaps.onAnswered(0, 902 * MS, 2);

        assertThat(gaps.longestNs(5000 * MS)).isEqualTo(3 * MS);
    }

    @Test
    void repeatsLateAcksAndOtherShardsDoNotEndAGap() {
        var gaps = new AckGaps(2);
        for (int row = 0; row < 5; row++) {
            gaps.onOffered(0, 0);
        }
        gaps.onAnswered(0, 2 * MS, 10);
        gaps.onAnswered(0, 100 * MS, 0);
        gaps.onAnswered(0, 150 * MS, 9);
        gaps.onOffered(1, 160 * MS);
        gaps.onAnswered(1, 162 * MS, 50);
        gaps.onAnswered(0, 302 * MS, 11);

        assertThat(gaps.longestNs(302 * MS)).isEqualTo(300 * MS);
        assertThat(gaps.longestNs(1302 * MS)).as("a gap that is still open").isEqualTo(1000 * MS);
    }

    @Test
    void aWindowHasTheLongestGapThatEndedInIt() {
        var gaps = new AckGaps(1);
        var timeline = new Timeline();
        gaps.onOffered(0, 0);
        gaps.onOffered(0, 0);
        timeline.at(250 * MS).noteAckGap(gaps.onAnswered(0, 250 * MS, 1));
        timeline.at(310 * MS).noteAckGap(gaps.onAnswered(0, 310 * MS, 2));

        assertThat(timeline.window(0, 200 * MS).longestAckGapMs()).isZero();
        assertThat(timeline.window(0, 400 * MS).longestAckGapMs()).isEqualTo(250);
        assertThat(timeline.window(300 * MS, 400 * MS).longestAckGapMs()).isEqualTo(60);
    }

    @Test
    void aChangeOfPaceMovesOnlyTheRowsAfterIt() {
        Pace pace = Pace.of(2).changedAt(100 * MS, 0.1).changedAt(200 * MS, 1);

        assertThat(pace.dueNs(150 * MS)).isEqualTo(75 * MS);
        assertThat(pace.dueNs(205 * MS)).isEqualTo(150 * MS);
        assertThat(pace.dueNs(230 * MS)).isEqualTo(220 * MS);
    }

    @Test
    void aLongTimelineCoarsensAndLosesNothing() {
        var timeline = new Timeline();
        for (long second = 0; second < 1000; second++) {
            Timeline.Slice slice = timeline.at(second * 1000 * MS);
            slice.offered++;
            slice.latencyOf(Site.SOUTH.ordinal()).recordValue(second < 400 ? 100 : 200);
        }

        assertThat(timeline.slices()).hasSizeBetween(1000, 2048);
        assertThat(timeline.window(0, Long.MAX_VALUE).offered()).isEqualTo(1000);
        assertThat(timeline.window(0, 400_000 * MS).northAndSouth()).isEqualTo(new Latency(400, 0.1, 0.1, 0.1, 0.1));
    }
}
