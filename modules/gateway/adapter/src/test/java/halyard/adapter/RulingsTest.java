package halyard.adapter;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.runtime.NodeMemory;
import halyard.shardprotocol.KeeperNonce;
import halyard.shardprotocol.sbe.Ruling;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class RulingsTest {
    private static final long PLEDGE = 5;
    private static final long GIVER = 11;
    private static final long HEIR = 13;
    private static final long LATER_HEIR = 15;

    private final SplittableRandom random = new SplittableRandom(1);
    private final ByteBuffer memory = ByteBuffer.allocate(NodeMemory.SIZE);
    private final Rulings first = new Rulings(memory, random);
    private final long nonce = first.nonce();

    @Test
    void theNextProcessOnItsMachineBreaksAPledgeButSealsNone() {
        var next = new Rulings(memory, random);

        assertThat(next.rule(nonce, PLEDGE, Ruling.SEALED, HEIR)).isEqualTo(Ruling.NONE);
        assertThat(next.rule(nonce, PLEDGE, Ruling.BROKEN, GIVER)).isEqualTo(Ruling.BROKEN);
    }

    @Test
    void oneOnAnotherMachineRulesOnNothing() {
        var namesake = new Rulings(ByteBuffer.allocate(NodeMemory.SIZE), random);

        assertThat(namesake.rule(nonce, PLEDGE, Ruling.BROKEN, GIVER)).isEqualTo(Ruling.NONE);
    }

    @Test
    void aSealedPledgeIsBrokenOnlyForTheLifeThatAskedForTheSeal() {
        first.rule(nonce, PLEDGE, Ruling.SEALED, HEIR);
        first.rule(nonce, PLEDGE, Ruling.SEALED, HEIR);
        var next = new Rulings(memory, random);

        assertThat(next.rule(nonce, PLEDGE, Ruling.BROKEN, GIVER)).isEqualTo(Ruling.SEALED);
        assertThat(next.rule(nonce, PLEDGE, Ruling.BROKEN, HEIR)).isEqualTo(Ruling.BROKEN);
    }

    @Test
    void anAskerThatHasForgottenItsLifeIsRefusedOnlyAfterTwoSeals() {
        first.rule(nonce, PLEDGE, Ruling.SEALED, HEIR);
        first.rule(nonce, PLEDGE + 1, Ruling.SEALED, HEIR);
        first.rule(nonce, PLEDGE + 1, Ruling.SEALED, LATER_HEIR);

        assertThat(first.rule(nonce, PLEDGE, Ruling.BROKEN, KeeperNonce.ANY_ONE_LIFE))
                .isEqualTo(Ruling.BROKEN);
        assertThat(first.rule(nonce, PLEDGE + 1, Ruling.BROKEN, KeeperNonce.ANY_ONE_LIFE))
                .isEqualTo(Ruling.SEALED);
    }

    @Test
    void oneThatWasSealedForTwoLivesIsBrokenForNone() {
        first.rule(nonce, PLEDGE, Ruling.SEALED, HEIR);
        first.rule(nonce, PLEDGE, Ruling.SEALED, LATER_HEIR);
        first.rule(nonce, PLEDGE, Ruling.SEALED, HEIR);
        var next = new Rulings(memory, random);

        assertThat(next.rule(nonce, PLEDGE, Ruling.BROKEN, GIVER)).isEqualTo(Ruling.SEALED);
        assertThat(next.rule(nonce, PLEDGE, Ruling.BROKEN, HEIR)).isEqualTo(Ruling.SEALED);
        assertThat(next.rule(nonce, PLEDGE, Ruling.BROKEN, LATER_HEIR)).isEqualTo(Ruling.SEALED);
    }

    @Test
    void askersThatNameNoLifeAreNotTakenForOne() {
        first.rule(nonce, PLEDGE, Ruling.SEALED, Rulings.NO_LIFE);

        assertThat(first.rule(nonce, PLEDGE, Ruling.BROKEN, Rulings.NO_LIFE)).isEqualTo(Ruling.SEALED);
    }

    @Test
    void aKeeperThatRunsOutOfRoomRulesOnNoneOfItsPledges() {
        for (long pledge = 1; first.nonce() == nonce; pledge++) {
            first.rule(nonce, pledge, Ruling.SEALED, HEIR);
        }

        assertThat(first.rule(nonce, PLEDGE, Ruling.BROKEN, GIVER)).isEqualTo(Ruling.NONE);
        assertThat(first.rule(first.nonce(), PLEDGE, Ruling.SEALED, HEIR)).isEqualTo(Ruling.SEALED);
    }
}
