package halyard.gateway.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CreditSharesTest {
    private static final int WINDOW = 900;

    private final CreditShares shares = new CreditShares(2, 3);
    private final CreditShares.Share first = shares.newShare();
    private final CreditShares.Share second = shares.newShare();

    @Test
    void aCoreMayHaveAllThatTheOthersAreNotUsing() {
        assertThat(first.renew(0, false, 100, 0, WINDOW)).isEqualTo(WINDOW);
        assertThat(second.renew(0, false, 0, 0, WINDOW)).isEqualTo(800);
    }

    @Test
    void oneThatStallsWithTheWholeWindowLeavesTheOthersTheirShares() {
        first.renew(0, false, WINDOW, 0, WINDOW);

        assertThat(second.renew(0, false, 0, 0, WINDOW)).isEqualTo(300);
    }

    @Test
    void aGreedyCoreMustMakeRoomForWhatAnotherTakes() {
        first.renew(0, false, WINDOW, 0, WINDOW);
        second.renew(0, false, 300, 0, WINDOW);

        assertThat(first.renew(0, false, WINDOW, 0, WINDOW)).isEqualTo(600);
    }

    @Test
    void eachFirmThatWaitsIsSureOfTheSameWhicheverCoreItIsIn() {
        CreditShares.Share third = shares.newShare();
        first.renew(0, false, 300, 6, WINDOW);
        second.renew(0, false, 300, 2, WINDOW);
        third.renew(0, false, 300, 0, WINDOW);

        assertThat(first.renew(0, false, 600, 6, WINDOW)).isEqualTo(600);
        assertThat(second.renew(0, false, 300, 2, WINDOW)).isEqualTo(200);
        assertThat(third.renew(0, false, 300, 0, WINDOW)).isEqualTo(100);
    }

    @Test
    void shardsAndKindsAreApartAndALostPrimaryFreesItsOwn() {
        first.renew(0, false, WINDOW, 0, WINDOW);

        assertThat(second.renew(0, true, 0, 0, WINDOW)).isEqualTo(WINDOW);
        assertThat(second.renew(1, false, 0, 0, WINDOW)).isEqualTo(WINDOW);
        first.giveBack(0);
        assertThat(second.renew(0, false, 0, 0, WINDOW)).isEqualTo(WINDOW);
    }
}
