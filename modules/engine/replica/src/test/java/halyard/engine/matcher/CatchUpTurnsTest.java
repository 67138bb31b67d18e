package halyard.engine.matcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatchUpTurnsTest {
    private static final long FAR = 1000;

    private final CatchUpTurns<String> turns = new CatchUpTurns<>(FAR);

    @Test
    void streamsThatAreFarBehindShareOneMessageATurnInRotation() {
        var served = new ArrayList<List<String>>();
        for (int turn = 0; turn < 4; turn++) {
            served.add(servedInATurn("a", "b", "c"));
        }

        assertThat(served).containsExactly(List.of("a"), List.of("b"), List.of("c"), List.of("a"));
    }

    @Test
    void aLiveStreamNeverWaits() {
        assertThat(turns.admits("behind", FAR + 1)).isTrue();

        assertThat(turns.admits("live", FAR)).isTrue();
        assertThat(turns.admits("live", FAR)).isTrue();
    }

    @Test
    void oneThatStopsAskingHoldsTheOthersUpForOneTurn() {
        servedInATurn("a", "b", "c");

        assertThat(servedInATurn("a", "c")).isEmpty();
        assertThat(servedInATurn("a", "c")).containsExactly("c");
    }

    /** Each asks after every slice of matching. */
    private List<String> servedInATurn(String... streams) {
        var served = new ArrayList<String>();
        for (int slice = 0; slice < 3; slice++) {
            List.of(streams).stream()
                    .filter(stream -> turns.admits(stream, FAR + 1))
                    .forEach(served::add);
        }
        turns.onTurnEnded();
        return served;
    }
}
