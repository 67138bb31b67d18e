package halyard.admin;

import static halyard.orders.TradingState.CANCEL_ONLY;
import static halyard.orders.TradingState.HALTED;
import static halyard.orders.TradingState.OPEN;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Directory;
import halyard.orders.DirectoryChange;
import halyard.orders.Rules;
import halyard.orders.Setting;
import halyard.orders.TradingState;
import halyard.venue.Instrument;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VenueStateTest {
    private static final List<Instrument> ALL =
            List.of(new Instrument(1, "A"), new Instrument(2, "B"), new Instrument(3, "C"));

    private final Rules rules = new Rules();

    @Test
    void eachInstrumentGetsTheStricterOfItsOwnStateAndTheVenues() {
        byName(1, HALTED);
        byName(2, CANCEL_ONLY);

        assertThat(forAll(CANCEL_ONLY)).containsExactly(HALTED, CANCEL_ONLY, CANCEL_ONLY);
        assertThat(forAll(HALTED)).containsOnly(HALTED);
        assertThat(forAll(OPEN)).containsExactly(HALTED, CANCEL_ONLY, OPEN);
    }

    @Test
    void aHaltByNameInAHaltedVenueOutlastsThat() {
        forAll(HALTED);
        byName(2, HALTED);

        assertThat(forAll(OPEN)).containsExactly(OPEN, HALTED, OPEN);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void anEarlierReleasesHaltOutlastsACloseThatIsCutShortAnywhere(int journaled) {
        leftByEarlierRelease(OPEN, HALTED, OPEN);

        plan(CANCEL_ONLY).subList(0, journaled).forEach(rules::apply);

        assertThat(forAll(OPEN)).containsExactly(OPEN, HALTED, OPEN);
    }

    @Test
    void aVenueThatAnEarlierReleaseClosedOpens() {
        leftByEarlierRelease(CANCEL_ONLY, HALTED, CANCEL_ONLY);
        byName(3, OPEN);

        assertThat(forAll(OPEN)).containsExactly(OPEN, HALTED, OPEN);
    }

    @Test
    void aListingSinceTheUpgradeDoesNotMakeTheVenueLookOpen() {
        ALL.subList(0, 2).forEach(each -> rules.apply(each.toListing()));
        rules.apply(new Setting.Seeded(1));
        leftByEarlierRelease(CANCEL_ONLY, HALTED, OPEN);
        var directory = new Directory();
        directory.append(new DirectoryChange.Listed(ALL.get(2).toListing(), 0, false));
        directory.changesAfter(0).forEach(rules::apply);
        rules.apply(ALL.get(2).toListing());

        assertThat(forAll(OPEN)).containsExactly(OPEN, HALTED, OPEN);
    }

    @Test
    void haltsOfAllOfOneShardsInstrumentsDoNotPassForAClosedVenue() {
        leftByEarlierRelease(HALTED, HALTED, HALTED);

        VenueState.plan(OPEN, ALL, rules, () -> OPEN).forEach(rules::apply);

        assertThat(states()).containsOnly(HALTED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"OPEN", "CANCEL_ONLY"})
    void anEarlierReleasesHaltOutlastsTheNamingOfAllTheOthers(TradingState others) {
        leftByEarlierRelease(others, HALTED, others);
        byName(1, OPEN);
        byName(3, OPEN);

        assertThat(forAll(OPEN)).containsExactly(OPEN, HALTED, OPEN);
    }

    @Test
    void namingTheOnlyOpenInstrumentDoesNotMakeTheVenueLookClosed() {
        leftByEarlierRelease(OPEN, HALTED, CANCEL_ONLY);
        byName(1, HALTED);

        assertThat(forAll(OPEN)).containsExactly(HALTED, HALTED, CANCEL_ONLY);
    }

    private void leftByEarlierRelease(TradingState... states) {
        ALL.forEach(each -> rules.apply(new Setting.Trading(each.id(), states[each.id() - 1])));
    }

    private void byName(int instrument, TradingState state) {
        VenueState.beforeNaming(ALL, rules).forEach(rules::apply);
        rules.apply(new Setting.AskedState(instrument, state));
        rules.apply(new Setting.Trading(instrument, state));
    }

    private List<Setting> plan(TradingState state) {
        return VenueState.plan(state, ALL, rules, () -> VenueState.leftOnAll(ALL, rules));
    }

    private List<TradingState> forAll(TradingState state) {
        plan(state).forEach(rules::apply);
        return states();
    }

    private List<TradingState> states() {
        return ALL.stream().map(each -> rules.stateOf(each.id())).toList();
    }
}
