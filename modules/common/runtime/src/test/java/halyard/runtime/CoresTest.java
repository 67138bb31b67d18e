package halyard.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class CoresTest {
    @Test
    void readsRangesAndSingleCores() {
        var status = List.of("Cpus_allowed:\t0f3", "Cpus_allowed_list:\t0-1,4,6-7");

        assertThat(Cores.allowed(status).stream()).containsExactly(0, 1, 4, 6, 7);
    }

    @Test
    void givesEachSiteAThirdOfALargeMachine() {
        var cores = listed("0-2,4-31");

        assertThat(Zone.OWN_THIRD.among(cores, 0)).isEqualTo(listed("0-2,4-10"));
        assertThat(Zone.OWN_THIRD.among(cores, 1)).isEqualTo(listed("11-20"));
        assertThat(Zone.LAST_THIRD.among(cores, 0)).isEqualTo(listed("21-31"));
    }

    @Test
    void keepsANearSiteOffTheOthersThirdAndWestOffBoth() {
        var cores = listed("0-30");

        assertThat(Zone.OWN_AND_LAST_THIRDS.among(cores, 0)).isEqualTo(listed("0-9,20-30"));
        assertThat(Zone.OWN_AND_LAST_THIRDS.among(cores, 1)).isEqualTo(listed("10-30"));
        assertThat(Zone.OWN_AND_LAST_THIRDS.among(cores, Zone.LAST)).isEqualTo(listed("20-30"));
    }

    @Test
    void leavesASmallMachineWhole() {
        for (Zone zone : Zone.values()) {
            assertThat(zone.among(listed("4-19"), 1)).isEqualTo(listed("4-19"));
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

    private static BitSet listed(String ranges) {
        return Cores.allowed(List.of("Cpus_allowed_list:\t" + ranges));
    }
}
