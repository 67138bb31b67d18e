package halyard.testbed;

import static halyard.testbed.Trial.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class AckStopsTest {
    private final AckStops stops = new AckStops();

    @Test
    void aGapOfOverTwoSecondsInAnyLoadFails() {
        endLoadWithGap(2_001, 10);
        endLoadWithGap(5, 10);

        assertThat(failures()).containsExactly("longest ack gap with two sound sites, ms: 2,001, over 2,000");
    }

    @Test
    void aHaltWithOneSoundSiteMayOutlastThatByTwoSeconds() {
        stops.excuse(10 * SECOND_NS, 20 * SECOND_NS);
        endLoadWithGap(11_000, 21);
        assertThat(failures()).isEmpty();

        stops.excuse(10 * SECOND_NS, 20 * SECOND_NS);
        endLoadWithGap(13_000, 23);
        assertThat(failures()).hasSize(1);
    }

    @Test
    void aHaltExcusesNothingBeforeItOrInTheNextLoad() {
        stops.excuse(10 * SECOND_NS, 20 * SECOND_NS);
        endLoadWithGap(3_000, 9);
        assertThat(failures()).singleElement().asString().contains("3,000");

        endLoadWithGap(4_000, 15);
        assertThat(failures()).singleElement().asString().contains("4,000");
    }

    @Test
    void onlyALinkThatNeedsLongerRaisesTheLimit() {
        double limitOfFarLinkMs = LaggingStandby.limitMs(2_000_000, 100_000_000 / Byte.SIZE);
        stops.allow(limitOfFarLinkMs);
        endLoadWithGap(4_000, 10);

        assertThat(failures()).isEmpty();
        assertThat(LaggingStandby.limitMs(2_000_000, 1_250_000_000)).isEqualTo(800);
        assertThat(LaggingStandby.limitMs(50_000_000, 1_250_000_000)).isEqualTo(2_000);
        assertThat(LaggingStandby.limitMs(8_000_000, 125_000_000)).isEqualTo(2_000);
    }

    private void endLoadWithGap(double ms, int endedAtSecond) {
        long endedNs = endedAtSecond * SECOND_NS;
        stops.onLoadEnded((fromNs, toNs) -> fromNs <= endedNs && endedNs < toNs ? ms : 0);
    }

    private List<String> failures() {
        var card = new Scorecard();
        stops.judge(card);
        return card.failures();
    }
}
