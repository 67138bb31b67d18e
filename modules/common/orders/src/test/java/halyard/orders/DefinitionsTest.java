package halyard.orders;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class DefinitionsTest {
    @Test
    void aRangeIsAdmittedUnlessItIsCoveredOrHasARival() {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 300; round++) {
            var definitions = new Definitions();
            for (int i = 0; i < 60; i++) {
                int firm = 1 + random.nextInt(5);
                int first = 1 + random.nextInt(200);
                String name = "firm-" + (random.nextInt(20) == 0 ? 1 + random.nextInt(6) : firm);
                var range = new Setting.Accounts(firm, name, first, first + random.nextInt(30));
                List<Setting.Accounts> earlier = List.copyOf(definitions.accounts());
                boolean hasRival = earlier.stream().anyMatch(each -> areRivals(each, range));
                boolean isCovered = earlier.stream()
                        .anyMatch(each -> each.firm() == firm && each.first() <= first && each.last() >= range.last());

                assertThat(definitions.rivalOf(range) != null).isEqualTo(hasRival);
                assertThat(definitions.add(range)).isEqualTo(!hasRival && !isCovered);
            }
        }
    }

    /** It takes under a second. Scanning all firms for each took minutes. */
    @Test
    @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void theMostFirmsThatAVenueMayHaveAreCheckedQuickly() {
        var definitions = new Definitions();
        for (int offer = 0; offer < 10; offer++) {
            for (int firm = 1; firm <= SessionKey.MAX_FIRM; firm++) {
                var range = new Setting.Accounts(firm, "firm-" + firm, 10 * firm, 10 * firm + 9);
                assertThat(definitions.rivalOf(range)).isNull();
                assertThat(definitions.add(range)).isEqualTo(offer == 0);
            }
        }
    }

    private static boolean areRivals(Setting.Accounts one, Setting.Accounts other) {
        boolean sameName = one.name().equals(other.name());
        boolean overlap = one.first() <= other.last() && other.first() <= one.last();
        return one.firm() == other.firm() ? !sameName : sameName || overlap;
    }
}
