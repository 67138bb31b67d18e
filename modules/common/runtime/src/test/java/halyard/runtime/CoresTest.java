package halyard.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class CoresTest {
    @Test
    void readsRangesAndSingleCores() {
        var status = List.of("Cpus_allowed:\t0f3", "Cpus_allowed_list:\t0-1,4,6-7");

        assertThat(Cores.allowed(status).stream()).containsExactly(0, 1, 4, 6, 7);
    }

    @Test
    void setsAThirdAsideOnlyOnALargeMachine() {
        assertThat(Cores.lastThirdOf(Cores.allowed(List.of("Cpus_allowed_list:\t0-27,29-31"))).stream())
                .containsExactly(20, 21, 22, 23, 24, 25, 26, 27, 29, 30, 31);
        assertThat(Cores.lastThirdOf(Cores.allowed(List.of("Cpus_allowed_list:\t4-19")))
                        .cardinality())
                .isEqualTo(16);
    }

    @Test
    void keepsACrowdOffTheLastThirdOnlyOnALargeMachine() {
        assertThat(Cores.firstTwoThirdsOf(Cores.allowed(List.of("Cpus_allowed_list:\t0-2,4-31"))))
                .isEqualTo(Cores.allowed(List.of("Cpus_allowed_list:\t0-2,4-20")));
        var small = Cores.allowed(List.of("Cpus_allowed_list:\t0-15"));
        assertThat(Cores.firstTwoThirdsOf(small)).isEqualTo(small);
    }

    @Test
    void namesACoreOnlyIfItTakesMostOfTheDisksInterrupts() {
        assertThat(Cores.takingDiskInterrupts(List.of("  NET_RX:  900  1  1", "   BLOCK:   3   0   800")))
                .isEqualTo(2);
        assertThat(Cores.takingDiskInterrupts(List.of("   BLOCK:   300   250   400")))
                .isEqualTo(-1);
        assertThat(Cores.takingDiskInterrupts(List.of("   BLOCK:   0   0"))).isEqualTo(-1);
    }
}
