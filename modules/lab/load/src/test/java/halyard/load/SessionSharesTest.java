package halyard.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SessionSharesTest {
    @ParameterizedTest
    @CsvSource({"0, 1", "1, 10", "2, 100"})
    void theFirstSessionHasSoManyTimesTheAccountsOfTheTenth(double skew, double ratio) {
        var shares = new SessionShares(100, skew);
        var accounts = new int[100];
        for (int account = 1; account <= 500_000; account++) {
            accounts[shares.sessionOf(account)]++;
        }

        assertThat((double) accounts[0] / accounts[9]).isCloseTo(ratio, withinPercentage(2));
        assertThat(accounts).doesNotContain(0);
    }
}
