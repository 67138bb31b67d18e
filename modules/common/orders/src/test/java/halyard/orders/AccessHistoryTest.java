package halyard.orders;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test journals what a gateway of 0.2.0 did when it read a venue file. */
class AccessHistoryTest {
    private final Map<String, Integer> changes = new HashMap<>();
    private final Definitions journal = new Definitions();

    @BeforeEach
    void seed() {
        journal.add(upTo(20));
    }

    @Test
    void aGatewayThatRestartsOnAnOutdatedFileChangesNothing() {
        read("north", 10);
        read("south", 10);
        read("north", 30);

        assertThat(lastTaken(10)).isEqualTo(30);
    }

    @Test
    void aFileThatArrivesLateIsNoNews() {
        read("north", 10);
        read("north", 20);
        read("south", 10);

        assertThat(lastTaken(10)).isEqualTo(20);
    }

    @Test
    void accountsMayGoBackAndForth() {
        for (int last : new int[] {30, 20, 30, 10, 20, 10}) {
            read("north", last);
            assertThat(lastTaken(1)).isEqualTo(last);
            read("south", last);
            assertThat(lastTaken(1)).isEqualTo(last);
        }
    }

    @Test
    void aGatewayThatMissedAChangeAndItsUndoingMayBeFirstWithTheNext() {
        read("north", 30);
        read("north", 20);
        read("west", 30);
        assertThat(lastTaken(20)).isEqualTo(30);

        read("west", 20);
        assertThat(lastTaken(20)).isEqualTo(20);
    }

    @Test
    void anEditThatOnlyOneGatewayGetsAndLateTakesNothingAway() {
        read("north", 40);

        read("south", 30);
        assertThat(lastTaken(30)).isEqualTo(40);

        read("south", 40);
        read("south", 10);
        read("north", 10);
        assertThat(lastTaken(10)).isEqualTo(10);
    }

    @Test
    void anUndoingThatComesLateDoesNotUndoTheNextRaise() {
        read("north", 30);
        read("north", 20);
        read("north", 30);
        read("south", 30);
        read("south", 20);

        assertThat(lastTaken(20)).isEqualTo(30);
    }

    @Test
    void aGatewayThatStartsWithAccountsThatWereTakenAwayMayBeFirstToGiveThemBack() {
        read("north", 10);

        read("west", 20);
        assertThat(lastTaken(10)).isEqualTo(20);

        read("west", 10);
        assertThat(lastTaken(10)).isEqualTo(10);
    }

    @Test
    void aLateCopyOfAChangeHasNoEffect() {
        Setting.Access first = read("north", 10);
        read("north", 20);

        assertThat(journal.add(first)).isFalse();
        assertThat(lastTaken(10)).isEqualTo(20);
    }

    @Test
    void accountsOnWhichTheAskingGatewayStillTradesAreTaken() {
        read("north", 10);

        assertThat(lastTaken(20)).isEqualTo(20);
    }

    private Setting.Access read(String gateway, int last) {
        var change = new Setting.Access(1, gateway, changes.merge(gateway, 1, Integer::sum), 1, last);
        journal.add(change);
        journal.add(upTo(last));
        return change;
    }

    private int lastTaken(int lastInAskersFile) {
        MassCancel request = MassCancel.ofFirm(0, ClientId.of("m")).within(1, lastInAskersFile);
        return journal.access().widen(1, request).lastAccount();
    }

    private static Setting.Accounts upTo(int last) {
        return new Setting.Accounts(1, "acme", 1, last);
    }
}
