package halyard.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class UpgradeSurveyTest {
    @Test
    void theFirstLookThatHearsEveryNodeCountsThoughALinkClosesAfterIt() {
        UpgradeSurvey whole = withSilent();
        Iterator<UpgradeSurvey> looks =
                List.of(withSilent("west"), whole, withSilent("west")).iterator();

        assertThat(UpgradeSurvey.onceLinked(looks::next)).isSameAs(whole);
    }

    private static UpgradeSurvey withSilent(String... nodes) {
        return new UpgradeSurvey(List.of(), Set.of(0), Set.of(), new UnheardNodes(List.of(), List.of(nodes)));
    }
}
