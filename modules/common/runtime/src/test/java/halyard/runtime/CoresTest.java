package halyard.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class CoresTest {
    @Test
    void dividesALargeMachineIntoThirds() {
        var cores = range(0, 32);
        cores.clear(3);

        assertThat(Zone.ANYWHERE.among(cores, 1, false)).isEqualTo(cores);
        assertThat(Zone.FIRST_TWO_THIRDS.among(cores, 1, false)).isEqualTo(cores.get(0, 21));
        assertThat(Zone.LAST_THIRD.among(cores, 1, false)).isEqualTo(range(21, 32));
        assertThat(Zone.OWN_THIRD.among(cores, 1, false)).isEqualTo(range(11, 21));
    }

    @Test
    void aSiteThatKeepsApartDividesItsOwnThird() {
        var cores = range(0, 31);

        assertThat(Zone.ANYWHERE.among(cores, 1, true)).isEqualTo(range(10, 20));
        assertThat(Zone.FIRST_TWO_THIRDS.among(cores, 1, true)).isEqualTo(range(10, 16));
        assertThat(Zone.LAST_THIRD.among(cores, 1, true)).isEqualTo(range(16, 20));
        assertThat(Zone.OWN_THIRD.among(cores, 1, true)).isEqualTo(range(10, 20));
    }

    @Test
    void leavesASmallMachineWhole() {
        for (Zone zone : Zone.values()) {
            assertThat(zone.among(range(4, 20), 1, false)).isEqualTo(range(4, 20));
            assertThat(zone.among(range(4, 20), 1, true)).isEqualTo(range(4, 20));
        }
    }

    @Test
    void namesACoreOnlyIfItTakesMostOfTheDisksInterrupts() {
        assertThat(Cores.takingDiskInterrupts(List.of("  NET_RX:  900  1  1", "   BLOCK:   3   0   800")))
                .isEqualTo(2);
        assertThat(Cores.takingDiskInterrupts(List.of("   BLOCK:   300   250   400")))
                .isEqualTo(-1);
        assertThat(Cores.takingDiskInterrupts(List.of("   BLOCK:   0   0"))).isEqualTo(-1);
    }

    private static BitSet range(int from, int to) {
        var cores = new BitSet();
        cores.set(from, to);
        return cores;
    }
}
