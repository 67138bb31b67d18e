package halyard.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FairShareTest {
    @Test
    void sevenLoudFirmsLeaveAnEighth() {
        var places = new FairShare(800);
        for (int attempt = 0; attempt < 7000; attempt++) {
            if (places.hasRoomFor(attempt % 7)) {
                places.take(attempt % 7);
            }
        }

        assertThat(places.free()).isEqualTo(100);
        assertThat(places.hasRoomFor(0)).isFalse();
        assertThat(places.hasRoomFor(7)).isTrue();
    }

    @Test
    void aFirmsQuietSessionsGoOnButLeaveAQuarter() {
        assertThat(FairShare.hasRoom(50, 50, false)).isFalse();
        assertThat(FairShare.hasRoom(74, 26, true)).isTrue();
        assertThat(FairShare.hasRoom(75, 25, true)).isFalse();
    }
}
