package halyard.engine.matcher;

import static org.assertj.core.api.Assertions.assertThat;

import halyard.book.memory.BookMemory;
import halyard.orders.Cut;
import halyard.orders.Fill;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HeldPartsTest {
    @Test
    void fillsAndCutsComeBackInOrderWhateverTheirNumber() {
        assertKeepsOrder(new HeldParts(BookMemory.UNBOUNDED));
    }

    @Test
    void thoseBeyondTheBudgetLeaveTheHeap() {
        var slabs = new ArrayList<Integer>();

        assertKeepsOrder(new HeldParts(new BookMemory(100, bytes -> {
            slabs.add(bytes);
            return ByteBuffer.allocateDirect(bytes);
        })));

        assertThat(slabs).isNotEmpty();
    }

    private static void assertKeepsOrder(HeldParts held) {
        var random = new SplittableRandom(1);
        var fill = new Fill();
        fill.price = 1;
        fill.makerId.setText("maker");
        var cut = new Cut();
        cut.order.clientId.setText("cut");
        for (int step = 0; step < 200; step++) {
            var added = new ArrayList<Long>();
            for (long quantity = 1 + random.nextLong(1L << random.nextInt(15)); quantity > 0; quantity--) {
                fill.quantity = quantity;
                fill.makerFilledQuantity = quantity;
                cut.quantity = quantity;
                if (random.nextInt(20) == 0) {
                    held.add(cut);
                    added.add(-quantity);
                } else {
                    held.add(fill);
                    added.add(quantity);
                }
            }

            var taken = new ArrayList<Long>();
            while (!held.isEmpty()) {
                Fill next = held.takeFill();
                taken.add(next == null ? -held.cut.quantity : next.quantity);
            }
            assertThat(taken).isEqualTo(added);
        }
    }
}
