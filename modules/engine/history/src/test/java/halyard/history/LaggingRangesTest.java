package halyard.history;

import static halyard.history.Replica.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.Action;
import halyard.orders.ClientId;
import halyard.orders.Side;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class LaggingRangesTest {
    private static final int BATCH_BYTES = 64 << 10;
    private static final int ACTIONS_A_BLOCK = 100;
    private static final int ACCOUNTS = 7;

    private int sent;

    @Test
    void inASpikeRangesAndMergesWaitWhileTheStemsStillTellNewCountersFromOld() {
        var replica = new Replica(1, Replica.tiny(BATCH_BYTES, 1 << 20, IdHasher.BITS));
        spike(replica, 1000);

        assertThat(replica.history.rangesLagBytes()).isGreaterThan(1 << 20);
        assertThat(replica.history.screen().isPlainlyRecent(idOf(sent + 1))).isTrue();
        assertThat(replica.history.screen().isPlainlyRecent(idOf(sent - 20_000)))
                .isFalse();
        assertThat(replica.files(Run.PREFIX)).hasSizeBetween(12, 24);
        replica.checkSome(100);

        replica.world.runFor(30 * SECOND);
        assertThat(replica.files(Run.PREFIX)).hasSizeLessThan(10);
        assertThat(replica.history.rangesLagBytes()).isZero();
        replica.checkSome(100);
    }

    @Test
    void aRestartWhileTheyLagChangesNoAnswer() {
        var replica = new Replica(2, Replica.tiny(BATCH_BYTES, 1 << 20, IdHasher.BITS));
        spike(replica, 1000);
        replica.sync();
        replica.restart();
        spike(replica, 700);

        replica.checkSome(300);
        replica.world.runFor(30 * SECOND);
        assertThat(replica.history.rangesLagBytes()).isZero();
    }

    @Test
    void theyLagByNoMoreThanAPeriodHoweverLongTheSpike() {
        var replica = new Replica(3, Replica.tiny(BATCH_BYTES, 64 << 10, IdHasher.BITS));
        long most = 0;
        for (int part = 0; part < 150; part++) {
            spike(replica, 10);
            most = Math.max(most, replica.history.rangesLagBytes());
        }

        long period = replica.settings.periodBytes();
        assertThat(most).isBetween(period / 2, period + 3L * BATCH_BYTES);
        replica.checkSome(100);
    }

    @Test
    void theyCatchUpInTheSpikeOnceNewIdsGoToDiskForWantOfThem() {
        int collidingHashBits = 16;
        var replica = new Replica(4, Replica.tiny(BATCH_BYTES, 1 << 20, collidingHashBits));
        spike(replica, 700);
        assertThat(replica.history.rangesLagBytes()).isGreaterThan(4L * BATCH_BYTES);

        for (int i = 0; i < 200; i++) {
            replica.tryLookUp(Market.key(1, 1, "new-" + i + "x"));
        }
        spike(replica, 700);

        assertThat(replica.history.rangesLagBytes()).isLessThan(2L * BATCH_BYTES);
    }

    private void spike(Replica replica, int millis) {
        var block = new Action[ACTIONS_A_BLOCK];
        for (int i = 0; i < millis; i++) {
            Arrays.setAll(
                    block,
                    at -> Market.order(
                            Market.key(1 + at % ACCOUNTS, 1, idOf(++sent).toString()), Side.BUY, 1, 1));
            replica.market.send(block);
            replica.catchUp();
            replica.world.runFor(SECOND / 1000);
        }
    }

    private static ClientId idOf(int number) {
        return ClientId.of("a-rather-long-stem-" + (1_000_000 + number));
    }
}
