package halyard.check;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.orders.ByteReader;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PilesTest {
    private static final int DEALERS = 4;
    private static final int PILES = 5;
    private static final int FACTS = 100_000;

    @ParameterizedTest
    @ValueSource(longs = {0, 200_000, Long.MAX_VALUE})
    void everyFactComesBackWholeAndInItsDealersOrder(long memoryBytes, @TempDir Path folder) {
        try (var scratch = new Scratch(folder, memoryBytes)) {
            var piles = new Piles(scratch);
            IntStream.range(0, DEALERS).parallel().forEach(dealer -> deal(piles.new Dealer(), dealer));

            assertThat(piles.numbers()).containsExactly(0L, 1L, 2L, 3L, 4L);
            for (int pile = 0; pile < PILES; pile++) {
                DirectBuffer facts = piles.take(pile);
                int[] counts = new int[DEALERS];
                for (var in = new ByteReader().wrap(facts, 0, facts.capacity()); in.hasMore(); ) {
                    int dealer = in.readVarInt();
                    assertThat(in.readVarInt()).isEqualTo(pile + PILES * counts[dealer]++);
                }
                assertThat(counts).containsOnly(FACTS / PILES);
            }
        }
    }

    private static void deal(Piles.Dealer hand, int dealer) {
        for (int fact = 0; fact < FACTS; fact++) {
            Coder out = hand.onto(fact % PILES);
            out.integer(dealer);
            out.integer(fact);
        }
        hand.finish();
    }
}
