package halyard.engine.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.events.EventWriter;
import halyard.fakeruntime.FakeLoop;
import halyard.fakeruntime.FakeWorld;
import halyard.history.History;
import halyard.history.HistorySettings;
import halyard.history.IdState;
import halyard.orders.Action;
import halyard.orders.ActionKind;
import halyard.orders.Result;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KnownIdsTest {
    private static final int ORDERS = 1500;

    private final FakeWorld world = new FakeWorld(1);
    private final FakeLoop loop = world.newLoop("replica", 0);

    /** With 16 places the sequencer seldom has all of the history's recent part, and with 1,024 always. */
    @ParameterizedTest
    @ValueSource(ints = {16, 128, 1024})
    void aCancelsTargetIsNeverTakenForUnusedAtAnyAge(int places) {
        var history = new History(loop, world.newDisk(), HistorySettings.tiny(), 1, 1, 0);
        loop.start(unused -> history::work);
        var events = new EventWriter((block, length) -> history.append(block, 0, length));
        var ids = new KnownIds(new SequencedIds(places, 7), history);
        ids.restart(0);
        int provedUnused = 0;

        for (int number = 1; number <= ORDERS; number++) {
            Action order = attemptFor("order-" + 2 * number).action;
            ids.add(order);
            events.begin(number, 1, 0);
            events.action(order, new Result(), number);
            events.flush();
            ids.onMatched(ids.nextNumber(), history.end());
            loop.wake();
            world.runFor(100_000);
            assertThat(world.runUntil(() -> !history.isBackedUp(), TimeUnit.MINUTES.toNanos(1)))
                    .isTrue();

            for (int age = 1; age < number; age += 1 + age / 4) {
                assertThat(stateOfTarget(ids, 2 * (number - age))).isNotEqualTo(IdState.ABSENT);
            }
            provedUnused += stateOfTarget(ids, 2 * number - 1) == IdState.ABSENT ? 1 : 0;
        }

        assertThat(provedUnused).isGreaterThan(ORDERS * 99 / 100);
    }

    private static IdState stateOfTarget(KnownIds ids, int counter) {
        Attempt cancel = attemptFor("cancel");
        cancel.action.kind = ActionKind.CANCEL;
        cancel.action.refId.setText("order-" + counter);
        ids.prepare(new Attempt[] {cancel}, 1);
        ids.ofOwnId(cancel);
        return ids.ofRef(cancel);
    }

    @SuppressWarnings("NullAway") // Nobody is answered.
    private static Attempt attemptFor(String clientId) {
        var attempt = new Attempt(null);
        attempt.action.account = 1;
        attempt.action.instrument = 1;
        attempt.action.quantity = 1;
        attempt.action.clientId.setText(clientId);
        return attempt;
    }
}
