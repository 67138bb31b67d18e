package halyard.history;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.events.EventBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LandmarksTest {
    private record Noted(long place, long position, long firstOfBlock) {}

    private final Landmarks landmarks = new Landmarks(HistorySettings.tiny());
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Noted> actions = new ArrayList<>();
    private long end;
    private long position = (1L << Integer.SIZE) - 3000;

    @Test
    void knowsEveryActionOfTheLatestBlocks() {
        for (int block = 0; block < 500; block++) {
            actions.clear();
            append(0, true);
            append(0, true);
            assertThat(actions).allMatch(action -> positionOf(action) == action.position);
        }
    }

    @Test
    void neverGivesAWrongPositionAmidControlsBlocksWithoutNotesAndLapsOfItsRing() {
        for (int block = 0; block < 500; block++) {
            append(0.2, random.nextInt(8) > 0);
            for (Noted action : actions) {
                long found = positionOf(action);
                assertThat(found == Landmarks.NONE || found == action.position).isTrue();
            }
        }
        assertThat(actions).anyMatch(action -> positionOf(action) == action.position);
    }

    private long positionOf(Noted action) {
        return landmarks.positionOf(action.place, action.firstOfBlock);
    }

    private void append(double shareOfControls, boolean isNoted) {
        long first = position;
        int length = EventBlock.HEADER_LENGTH;
        for (int left = 1 + random.nextInt(20); left > 0; left--, position++) {
            if (isNoted && random.nextDouble() >= shareOfControls) {
                landmarks.note(length, position);
            }
            actions.add(new Noted(Place.of(end, length, Place.ACTION), position, first));
            length += 8 + random.nextInt(90);
        }
        if (isNoted) {
            landmarks.keepNoted(end, length);
        }
        landmarks.forgetNoted();
        end += length;
    }
}
